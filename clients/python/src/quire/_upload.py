"""Streaming uploads."""

import hashlib
import time
from collections.abc import Iterable, Iterator
from typing import Protocol, runtime_checkable

from quire._router import Router
from quire.v1 import quire_pb2 as pb

Upload = pb.FinishUploadResponse

PART_BYTES = 4 << 20


@runtime_checkable
class BinaryReader(Protocol):
    def read(self, size: int, /) -> bytes: ...


def split_parts(source: BinaryReader | Iterable[bytes]) -> Iterator[bytes]:
    buffer = bytearray()
    for chunk in iter(lambda: source.read(PART_BYTES), b"") if isinstance(source, BinaryReader) else source:
        remainder = memoryview(chunk)
        while remainder:
            free_bytes = PART_BYTES - len(buffer)
            buffer += remainder[:free_bytes]
            remainder = remainder[free_bytes:]
            if len(buffer) == PART_BYTES:
                yield bytes(buffer)
                buffer.clear()
    if buffer:
        yield bytes(buffer)


def upload_body(router: Router, source: BinaryReader | Iterable[bytes]) -> Upload:
    digest, size, renewal_time = hashlib.sha256(), 0, time.monotonic()
    parts: list[bytes] = []
    for data in split_parts(source):
        request = pb.UploadPartRequest(data=data, previous_part=parts[-1] if parts else b"")
        response = router.send_request(request, pb.UploadPartResponse)
        parts.append(response.part)
        digest.update(data)
        size += len(data)
        if time.monotonic() - renewal_time > response.lease_ms / 1000 / 3:
            renewal_time = time.monotonic()
            renew_upload(router, response.part)
    finish_request = pb.FinishUploadRequest(parts=parts, expected_size=size, expected_sha256=digest.digest())
    return router.send_request(finish_request, Upload)


def renew_upload(router: Router, handle_or_part: bytes) -> None:
    router.send_request(pb.RenewUploadRequest(handle_or_part=handle_or_part), pb.RenewUploadResponse)
