"""Tests the use of a client in a forked process and after the main thread, against a mock node."""

import multiprocessing
import subprocess
import sys
import threading
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import quire
from quire.v1 import quire_pb2 as pb

HANG_TIMEOUT_SECONDS = 60


class MockNodeHandler(BaseHTTPRequestHandler):
    """Commits every request. The size of every object is the source port of the connection that reads it.

    Its content type is the traceparent of that request.
    """

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        info = pb.ObjectInfo(size=self.client_address[1], content_type=self.headers["traceparent"])
        result = pb.GetResult(object=info)
        body = {
            "GetEndpoints": pb.GetEndpointsResponse(cluster_id="mock", lineage="mock"),
            "Read": pb.ReadResponse(snapshot=1, gets=[result]),
            "Commit": pb.CommitResponse(outcome=pb.Outcome(committed=True, version=2)),
        }[self.path.rpartition("/")[2]].SerializeToString()
        self.send_response_only(200)
        self.send_header("Content-Type", "application/proto")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def get_source_port(snapshot: quire.Snapshot) -> int:
    info = snapshot.stat_object("key")
    assert info
    return info.size


def run_in_child(function: Callable[[], object]) -> object:
    """Return the result of function in a forked process, or the code of its QuireError."""
    context = multiprocessing.get_context("fork")
    results = context.Queue()

    def send_result() -> None:
        try:
            results.put(function())
        except quire.QuireError as error:
            results.put(error.code)

    process = context.Process(target=send_result, daemon=True)
    process.start()
    result = results.get(timeout=HANG_TIMEOUT_SECONDS)
    process.join()
    return result


class ForkTest(unittest.TestCase):
    def setUp(self) -> None:
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), MockNodeHandler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        self.address = f"127.0.0.1:{server.server_port}"
        self.client = self.enterContext(quire.Client([self.address]))

    def test_thread_that_outlives_the_main_thread_connects(self) -> None:
        program = f"""
import threading, quire
def read_key():
    threading.main_thread().join()
    print(bool(quire.Client([{self.address!r}]).get_snapshot().stat_object("key")))
threading.Thread(target=read_key).start()
"""
        output = subprocess.check_output([sys.executable, "-c", program], text=True, timeout=HANG_TIMEOUT_SECONDS)
        self.assertEqual(output, "True\n")

    def test_child_opens_its_own_connection(self) -> None:
        snapshot = self.client.get_snapshot()
        parent_port = get_source_port(snapshot)

        def read_and_close() -> int:
            with self.client:
                return get_source_port(snapshot)

        child_port = run_in_child(read_and_close)
        self.assertIsInstance(child_port, int)
        self.assertNotEqual(child_port, parent_port)
        self.assertEqual(get_source_port(snapshot), parent_port)

    def test_children_generate_distinct_transaction_ids(self) -> None:
        def commit_write() -> str:
            return self.client.run_transaction(lambda transaction: transaction.delete_object("key")).transaction_id

        self.assertEqual(len({run_in_child(commit_write), run_in_child(commit_write), commit_write()}), 3)

    def test_inherited_transaction_is_refused(self) -> None:
        def use_in_children(transaction: quire.Transaction) -> None:
            get_source_port(transaction)
            self.assertEqual(run_in_child(lambda: transaction.put_object("key", b"")), "invalid_argument")
            self.assertEqual(run_in_child(lambda: get_source_port(transaction)), "invalid_argument")

        self.client.run_transaction(use_in_children)

    def test_inherited_snapshot_without_version_is_refused(self) -> None:
        snapshot = self.client.get_snapshot()
        self.assertEqual(run_in_child(lambda: get_source_port(snapshot)), "invalid_argument")
