"""Single unary calls of the Connect protocol."""

import contextlib
import functools
import math
import os
import re
import ssl
import time
from collections.abc import Callable
from typing import TypeVar

import httpx
from google.protobuf.message import DecodeError, Message

from quire._errors import QuireError
from quire._pools import ConnectionPools
from quire.v1 import quire_pb2, search_pb2

Response = TypeVar("Response", bound=Message)

# Every node certificate has this name, so a node is reachable at any address.
NODE_SERVER_NAME = "node.quire.internal"
CONTENT_TYPE = "application/proto"
# A node counts the arrival of a request toward its deadline. Beyond the first PROMPT_BYTES, the deadline
# therefore allows for the slowest link that a node accepts.
PROMPT_BYTES = 16 << 10
MIN_BYTES_PER_SECOND = 1 << 10
# The header has at most 10 digits.
MAX_DEADLINE_MS = 10**10 - 1
HEADERS = {
    "Content-Type": CONTENT_TYPE,
    "Connect-Protocol-Version": "1",
    "Accept-Encoding": "identity",
    # The node's interim responses restart the timeout while the request is in the buffers of a slow link.
    "Quire-Report-Progress": "1",
    # An HTTP proxy drops this, and so gets no interim response.
    "Connection": "keep-alive, Quire-Report-Progress",
}
PATHS_BY_REQUEST_TYPE = {
    method.input_type.full_name: f"/{service.full_name}/{method.name}"
    for schema in (quire_pb2.DESCRIPTOR, search_pb2.DESCRIPTOR)
    for service in schema.services_by_name.values()
    for method in service.methods
}
parse_url = functools.lru_cache(maxsize=256)(httpx.URL)


class NotSentError(QuireError):
    """No connection to the node could be opened."""


class NoReplyError(QuireError):
    """A request that may have reached a node got no valid response."""


def create_tls_context(ca_certificate: str | None) -> ssl.SSLContext:
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
    if ca_certificate is not None:
        try:
            tls_context.load_verify_locations(cadata=ca_certificate)
        except (ssl.SSLError, TypeError, ValueError) as error:
            raise QuireError("invalid_argument", f"ca_certificate is not PEM text: {error}") from error
    return tls_context


class Transport:
    """Credentials, and the connection pools of each process."""

    def __init__(
        self, token: str, ca_certificate: str | None, get_traceparent: Callable[[], str | None] | None = None
    ) -> None:
        token = token.strip()
        if not re.fullmatch(r"[!-~]*", token):
            raise QuireError("invalid_argument", "token has a character outside printable ASCII")
        self._headers = HEADERS | ({"Authorization": f"Bearer {token}"} if token else {})
        self._ca_certificate = ca_certificate
        self._get_traceparent = get_traceparent
        self._scheme = "http" if ca_certificate is None else "https"
        # A forked process neither uses nor closes an inherited pool: the parent reads from its sockets, and its locks
        # may have been held at the fork. The reference prevents finalizers from closing reused file descriptors.
        self._pools_by_pid = {os.getpid(): ConnectionPools(create_tls_context(ca_certificate))}
        self.is_closed = False

    def close(self) -> None:
        self.is_closed = True
        if pools := self._pools_by_pid.get(os.getpid()):
            pools.close()

    def _get_pools(self) -> ConnectionPools:
        if self.is_closed:
            raise QuireError("invalid_argument", "the client is closed")
        pid = os.getpid()
        if pid not in self._pools_by_pid:
            # setdefault is atomic. A lock could be inherited in the locked state.
            self._pools_by_pid.setdefault(pid, ConnectionPools(create_tls_context(self._ca_certificate)))
        return self._pools_by_pid[pid]

    def _find_traceparent(self) -> str | None:
        """Ignore an exception or a malformed value, which could otherwise interrupt the resends of a commit."""
        with contextlib.suppress(Exception):
            if self._get_traceparent and (match := re.fullmatch(r"[0-9a-f-]{55}", self._get_traceparent() or "")):
                return match[0]
        return None

    def send_request(
        self, address: str, request: Message, response_type: type[Response], timeout: float, headers: dict[str, str]
    ) -> Response:
        """Fail after timeout seconds in which no byte has been sent or received."""
        if traceparent := self._find_traceparent():
            headers = headers | {"traceparent": traceparent}
        with self._get_pools().borrow_connection(address) as connection:
            return self._post_request(connection, address, request, response_type, timeout, self._headers | headers)

    def _post_request(
        self,
        connection: httpx.HTTPTransport,
        address: str,
        request: Message,
        response_type: type[Response],
        timeout: float,
        headers: dict[str, str],
    ) -> Response:
        try:
            content = request.SerializeToString()
            transfer_time = max(len(content) - PROMPT_BYTES, 0) / MIN_BYTES_PER_SECOND
            deadline_ms = math.ceil(min(1000 * (timeout + transfer_time), MAX_DEADLINE_MS))
            start_time = time.monotonic()
            http_request = httpx.Request(
                "POST",
                parse_url(f"{self._scheme}://{address}{PATHS_BY_REQUEST_TYPE[request.DESCRIPTOR.full_name]}"),
                content=content,
                headers=headers | {"Connect-Timeout-Ms": str(deadline_ms)},
                extensions={"sni_hostname": NODE_SERVER_NAME, "timeout": httpx.Timeout(timeout).as_dict()},
            )
            with contextlib.closing(connection.handle_request(http_request)) as response:
                response.read()
            if code := response.headers.get("Quire-Error-Code"):
                if time.monotonic() - start_time >= deadline_ms / 1000:
                    # The deadline has ended the call, which says nothing about the request.
                    raise NoReplyError("unavailable", f"{address}: the request timed out")
                raise QuireError(code, response.json().get("message", "").removeprefix(f"{code}: "))
            if response.status_code != httpx.codes.OK or response.headers.get("Content-Type") != CONTENT_TYPE:
                raise NoReplyError("unavailable", f"{address}: HTTP {response.status_code} is no response of a node")
            return response_type.FromString(response.content)
        except (httpx.ConnectError, httpx.ConnectTimeout, httpx.InvalidURL) as error:
            raise NotSentError("unavailable", f"{address}: {error}") from error
        except (httpx.RequestError, DecodeError, ValueError) as error:
            raise NoReplyError("unavailable", f"{address}: {error}") from error
        except (RuntimeError, OSError) as error:
            if not self.is_closed:
                raise
            raise NoReplyError("unavailable", f"{address}: the client was closed during the request") from error
