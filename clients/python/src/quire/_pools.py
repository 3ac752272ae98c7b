"""The connections of one process."""

import contextlib
import socket
import ssl
import threading
import time
from collections.abc import Iterator

import httpx

from quire._errors import QuireError

MIN_POOL_LIFETIME_SECONDS = 1.0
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
    def __init__(self, tls_context: ssl.SSLContext) -> None:
        # Each watch occupies a connection, so a connection limit would block commits.
        limits = httpx.Limits(max_connections=None, keepalive_expiry=30)
        options = list_socket_options()
        transport = httpx.HTTPTransport(verify=tls_context, limits=limits, trust_env=False, socket_options=options)
        self.client = httpx.Client(transport=transport, trust_env=False)
        self.creation_time = time.monotonic()
        self.request_count = 0


class ConnectionPools:
    """One pool for each address. A failure retires it, since a load balancer may give new connections another node."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._lock = threading.Lock()
        self._pools_by_address: dict[str, Pool] = {}
        self._retired_pools: set[Pool] = set()
        self._is_closed = False

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            pools = [*self._pools_by_address.values(), *self._retired_pools]
        for pool in pools:
            pool.client.close()

    @contextlib.contextmanager
    def borrow_pool(self, address: str) -> Iterator[httpx.Client]:
        with self._lock:
            if self._is_closed:
                raise QuireError("invalid_argument", "the client is closed")
            if not (pool := self._pools_by_address.get(address)):
                pool = self._pools_by_address[address] = Pool(self._tls_context)
            pool.request_count += 1
        has_failed = False
        try:
            yield pool.client
        except QuireError as error:
            has_failed = error.code == "unavailable"
            raise
        finally:
            self._return_pool(address, pool, has_failed)

    def _return_pool(self, address: str, pool: Pool, has_failed: bool) -> None:
        with self._lock:
            pool.request_count -= 1
            is_old = time.monotonic() - pool.creation_time >= MIN_POOL_LIFETIME_SECONDS
            if has_failed and is_old and self._pools_by_address.get(address) is pool:
                self._retired_pools.add(self._pools_by_address.pop(address))
            if pool.request_count or pool not in self._retired_pools:
                return
            self._retired_pools.remove(pool)
        pool.client.close()
