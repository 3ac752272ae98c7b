"""The connections of one process."""

import collections
import contextlib
import socket
import ssl
import threading
import time
from collections.abc import Iterator

import httpx

from quire._errors import QuireError

MIN_POOL_LIFETIME_SECONDS = 1.0
MAX_IDLE_SECONDS = 30.0
# Without this limit, a send on a slow link blocks until a third of the socket's buffer is free.
MAX_UNSENT_BYTES = 32 << 10


def list_socket_options() -> list[tuple[int, int, int]]:
    """Return no option that the system lacks, since that would fail every connection."""
    with contextlib.suppress(AttributeError, OSError), socket.socket() as probe:
        option = (socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
        probe.setsockopt(*option)
        return [option]
    return []


class Pool:
    """Each httpx transport has one connection. A shared one would poll all its sockets twice for each request."""

    def __init__(self) -> None:
        self.creation_time = time.monotonic()
        # The connections with the times of their last use, in that order.
        self.idle_connections: collections.deque[tuple[httpx.HTTPTransport, float]] = collections.deque()


class ConnectionPools:
    """One pool for each address. A failure retires it, since a load balancer may give new connections another node."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._socket_options = list_socket_options()
        self._lock = threading.Lock()
        self._pools_by_address: dict[str, Pool] = {}
        self._open_connections: set[httpx.HTTPTransport] = set()
        self._is_closed = False

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            connections = list(self._open_connections)
        for connection in connections:
            connection.close()

    @contextlib.contextmanager
    def borrow_connection(self, address: str) -> Iterator[httpx.HTTPTransport]:
        """There is no connection limit, since each watch and each wait for a turn occupies one."""
        with self._lock:
            if self._is_closed:
                raise QuireError("invalid_argument", "the client is closed")
            if not (pool := self._pools_by_address.get(address)):
                pool = self._pools_by_address[address] = Pool()
            connection = pool.idle_connections.pop()[0] if pool.idle_connections else self._create_connection()
        has_failed = False
        try:
            yield connection
        except QuireError as error:
            has_failed = error.code == "unavailable"
            raise
        finally:
            self._return_connection(address, pool, connection, has_failed)

    def _create_connection(self) -> httpx.HTTPTransport:
        limits, options = httpx.Limits(keepalive_expiry=MAX_IDLE_SECONDS), self._socket_options
        connection = httpx.HTTPTransport(self._tls_context, limits=limits, trust_env=False, socket_options=options)
        self._open_connections.add(connection)
        return connection

    def _return_connection(self, address: str, pool: Pool, connection: httpx.HTTPTransport, has_failed: bool) -> None:
        now, idle, unused_connections = time.monotonic(), pool.idle_connections, []
        with self._lock:
            is_old = now - pool.creation_time >= MIN_POOL_LIFETIME_SECONDS
            if has_failed and is_old and self._pools_by_address.get(address) is pool:
                del self._pools_by_address[address]
            is_retired = self._is_closed or self._pools_by_address.get(address) is not pool
            idle.append((connection, now))
            while idle and (is_retired or now - idle[0][1] >= MAX_IDLE_SECONDS):
                unused_connections.append(idle.popleft()[0])
            self._open_connections.difference_update(unused_connections)
        for unused in unused_connections:
            unused.close()
