"""Reads at one version."""

import contextlib
import hashlib
import os
import secrets
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

from quire._errors import QuireError
from quire._renewal import Renewal, attempt_renewal
from quire._router import Router
from quire.v1 import quire_pb2 as pb

PIN_DELAY_SECONDS = 5.0
PAGE_ITEM_COUNT = 1000
# The size of a response of ReadBody.
CHUNK_BYTES = 4 << 20
# The history_snapshot of a read that applies every erasure and purge before it.
FRESH_HISTORY_SNAPSHOT = 2**64 - 1


@dataclass(frozen=True)
class Listing:
    version: int
    entries: list[pb.ObjectInfo]
    prefixes: list[str]


class Pin:
    """A context that keeps a version readable during an iteration, however slow its consumer is."""

    def __init__(self, router: Router, prefix: str) -> None:
        self._router = router
        self._request = pb.PinSnapshotRequest(pin_id=secrets.token_hex(16), prefix=prefix)
        self._renewal: Renewal | None = None
        self._is_requested = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        if self._renewal:
            self._renewal.stop_renewal()

    def keep_version(self, version: int, history_snapshot: int, pin_time: float) -> None:
        """Pin version from pin_time on."""
        if not self._renewal:
            self._request.snapshot, self._request.history_snapshot = version, history_snapshot
            delay = pin_time - time.monotonic()
            self._renewal = Renewal(lambda: attempt_renewal(self._renew_pin), delay, self._release_pin)
        self._renewal.renew_without_thread()

    def _renew_pin(self) -> int:
        self._is_requested = True
        return self._router.send_request(self._request, pb.PinSnapshotResponse).lease_ms

    def _release_pin(self) -> None:
        if self._is_requested:
            with contextlib.suppress(QuireError):  # The pin then expires.
                self._router.send_request(
                    pb.UnpinSnapshotRequest(pin_id=self._request.pin_id), pb.UnpinSnapshotResponse
                )


class Snapshot:
    """Reads at `version`. If that is 0, the first read takes a fresh snapshot. Not thread-safe."""

    def __init__(self, router: Router, version: int = 0) -> None:
        self._router = router
        self._version = version
        # Erasures and purges apply through this version, which the first read fixes. 0 stands for _version.
        self._history_snapshot = FRESH_HISTORY_SNAPSHOT if version else 0
        # Proves that the snapshot was open before a later purge.
        self._read_ticket = b""
        # When an iteration needs a pin. A given version may be about to expire.
        self._pin_time = time.monotonic()
        self._creator_pid = os.getpid()

    @property
    def version(self) -> int:
        return self._version

    def get_object(self, key: str) -> pb.GetResult | None:
        """Return the attributes (`object`) and the whole `body` of key, or None if it is absent."""
        result = self._read_key(key, with_body=True)
        if result and len(result.body) != result.object.size:
            result.body = b"".join(self._read_chunks(result.object))
        return result

    def stat_object(self, key: str) -> pb.ObjectInfo | None:
        """Return the attributes of key, or None if it is absent."""
        result = self._read_key(key, with_body=False)
        return result.object if result else None

    def stream_body(self, key: str) -> Iterator[bytes]:
        """Yield the body in chunks, and verify its SHA-256 before the last one. An absent key is not_found."""
        info = self.stat_object(key)
        if info is None:
            raise QuireError("not_found", f"key {key!r} is absent at version {self._version}")
        return self._read_chunks(info)

    def list_objects(self, prefix: str, *, recursive: bool = False) -> Listing:
        """Return all entries under prefix. Unless recursive is set, keys with a further "/" become prefixes."""
        pages = list(self.list_pages(prefix, recursive=recursive))
        entries = [entry for page in pages for entry in page.entries]
        return Listing(self._version, entries, [child.prefix for page in pages for child in page.prefixes])

    def list_pages(self, prefix: str, *, recursive: bool = False) -> Iterator[pb.ListResult]:
        """Yield the pages of list_objects. A transaction depends on the whole listing, also if it stops early."""
        self._record_read(pb.ReadDependency(prefix=prefix) if recursive else pb.ReadDependency(listing=prefix))
        query = pb.List(prefix=prefix, recursive=recursive, limit=PAGE_ITEM_COUNT)
        with Pin(self._router, prefix) as pin:
            while True:
                try:
                    page = self._send_read(pb.ReadRequest(lists=[query])).lists[0]
                except QuireError as error:
                    # A node with little memory refuses a page with much metadata.
                    if error.code != "too_large" or query.limit == 1:
                        raise
                    query.limit //= 2
                    continue
                query.start = page.next_start
                if query.start:
                    pin.keep_version(self._version, self._history_snapshot, self._pin_time)
                yield page
                if not query.start:
                    return

    def _record_read(self, dependency: pb.ReadDependency) -> None:
        """Transaction overrides this hook."""

    def _fetch_response(self, request: pb.ReadRequest) -> pb.ReadResponse:
        return self._router.send_request(request, pb.ReadResponse)

    def _send_read(self, request: pb.ReadRequest) -> pb.ReadResponse:
        if not self._version and os.getpid() != self._creator_pid:
            # Each process would select a different version.
            message = "the snapshot had no version at the fork; read before the fork, or call get_snapshot after it"
            raise QuireError("invalid_argument", message)
        request.snapshot = self._version
        request.history_snapshot = self._history_snapshot or request.snapshot
        request.read_ticket = self._read_ticket
        request_time = time.monotonic()
        response = self._fetch_response(request)
        if not self._version:
            self._version = response.snapshot
            self._pin_time = request_time + min(PIN_DELAY_SECONDS, response.read_window_ms / 1000 / 6)
        if self._history_snapshot == FRESH_HISTORY_SNAPSHOT:
            self._history_snapshot = response.history_snapshot
        if not request.snapshot and response.snapshot != self._version:
            # Another thread has fixed the version meanwhile.
            return self._send_read(request)
        self._read_ticket = response.read_ticket
        return response

    def _read_key(self, key: str, *, with_body: bool) -> pb.GetResult | None:
        self._record_read(pb.ReadDependency(key=key))
        result = self._send_read(pb.ReadRequest(gets=[pb.Get(key=key, with_body=with_body)])).gets[0]
        return result if result.HasField("object") else None

    def _read_chunks(self, info: pb.ObjectInfo) -> Iterator[bytes]:
        digest, offset = hashlib.sha256(), 0
        with Pin(self._router, info.key) as pin:
            while offset < info.size:
                if info.size > CHUNK_BYTES:
                    pin.keep_version(self._version, self._history_snapshot, self._pin_time)
                request = pb.ReadBodyRequest(snapshot=self._version, key=info.key, offset=offset)
                request.history_snapshot = self._history_snapshot or request.snapshot
                request.read_ticket = self._read_ticket
                data = self._router.send_request(request, pb.ReadBodyResponse).data
                digest.update(data)
                offset += len(data)
                if not data or (offset >= info.size and digest.digest() != info.sha256):
                    message = f"the received body of key {info.key!r} has a wrong SHA-256"
                    raise QuireError("checksum_mismatch", message)
                yield data
