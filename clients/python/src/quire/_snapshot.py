"""Reads at one version."""

import hashlib
import os
import secrets
import time
from collections.abc import Iterator
from dataclasses import dataclass

from quire._errors import QuireError
from quire._router import Router
from quire.v1 import quire_pb2 as pb

PIN_DELAY_SECONDS = 5.0
# The history_snapshot of a read that applies every erasure and purge before it.
FRESH_HISTORY_SNAPSHOT = 2**64 - 1


@dataclass(frozen=True)
class Listing:
    version: int
    entries: list[pb.ObjectInfo]
    prefixes: list[str]


class Pin:
    """Keeps a version readable during a long iteration, and expires after it."""

    def __init__(self, router: Router, prefix: str) -> None:
        self._router = router
        self._request = pb.PinSnapshotRequest(pin_id=secrets.token_hex(16), prefix=prefix)
        self._renewal_time = time.monotonic() + PIN_DELAY_SECONDS

    def renew_if_due(self, version: int) -> None:
        if time.monotonic() >= self._renewal_time:
            self._request.snapshot = version
            lease_ms = self._router.send_request(self._request, pb.PinSnapshotResponse).lease_ms
            self._renewal_time = time.monotonic() + lease_ms / 1000 / 3


class Snapshot:
    """Reads at `version`. If that is 0, the first read takes a fresh snapshot. Not thread-safe."""

    def __init__(self, router: Router, version: int = 0) -> None:
        self._router = router
        self._version = version
        # Erasures and purges apply through this version, which the first read fixes. 0 stands for _version.
        self._history_snapshot = FRESH_HISTORY_SNAPSHOT if version else 0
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
        pin, query = Pin(self._router, prefix), pb.List(prefix=prefix, recursive=recursive)
        while True:
            page = self._send_read(pb.ReadRequest(lists=[query])).lists[0]
            query.start = page.next_start
            yield page
            if not query.start:
                return
            pin.renew_if_due(self._version)

    def _record_read(self, dependency: pb.ReadDependency) -> None:
        """Transaction overrides this hook."""

    def _send_read(self, request: pb.ReadRequest) -> pb.ReadResponse:
        if not self._version and os.getpid() != self._creator_pid:
            # Each process would select a different version.
            message = "the snapshot had no version at the fork; read before the fork, or call get_snapshot after it"
            raise QuireError("invalid_argument", message)
        request.snapshot = self._version
        request.history_snapshot = self._history_snapshot or request.snapshot
        response = self._router.send_request(request, pb.ReadResponse)
        self._version = self._version or response.snapshot
        if self._history_snapshot == FRESH_HISTORY_SNAPSHOT and response.history_snapshot:
            self._history_snapshot = response.history_snapshot
        # Another thread may have fixed the version meanwhile.
        return response if request.snapshot or response.snapshot == self._version else self._send_read(request)

    def _read_key(self, key: str, *, with_body: bool) -> pb.GetResult | None:
        self._record_read(pb.ReadDependency(key=key))
        result = self._send_read(pb.ReadRequest(gets=[pb.Get(key=key, with_body=with_body)])).gets[0]
        return result if result.HasField("object") else None

    def _read_chunks(self, info: pb.ObjectInfo) -> Iterator[bytes]:
        pin, digest, offset = Pin(self._router, info.key), hashlib.sha256(), 0
        while offset < info.size:
            pin.renew_if_due(self._version)
            request = pb.ReadBodyRequest(snapshot=self._version, key=info.key, offset=offset)
            request.history_snapshot = self._history_snapshot or request.snapshot
            data = self._router.send_request(request, pb.ReadBodyResponse).data
            digest.update(data)
            offset += len(data)
            if not data or (offset >= info.size and digest.digest() != info.sha256):
                raise QuireError("checksum_mismatch", f"the received body of key {info.key!r} has a wrong SHA-256")
            yield data
