"""Tests the propagation of a trace context, against a mock node."""

import threading
import unittest
from collections.abc import Callable
from http.server import ThreadingHTTPServer

import quire
from test_fork import MockNodeHandler

TRACEPARENT = f"00-{'a' * 32}-{'b' * 16}-01"


def raise_error() -> str:
    raise LookupError("no span")


class TracingTest(unittest.TestCase):
    def test_request_carries_only_a_well_formed_traceparent(self) -> None:
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), MockNodeHandler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)

        def echo_traceparent(get_traceparent: Callable[[], str | None]) -> str:
            with quire.Client([f"127.0.0.1:{server.server_port}"], get_traceparent=get_traceparent) as client:
                info = client.get_snapshot().stat_object("key")
                assert info
                return info.content_type

        self.assertEqual(echo_traceparent(lambda: TRACEPARENT), TRACEPARENT)
        self.assertEqual(echo_traceparent(lambda: None), "")
        self.assertEqual(echo_traceparent(lambda: TRACEPARENT + "\n"), "")
        self.assertEqual(echo_traceparent(raise_error), "")
