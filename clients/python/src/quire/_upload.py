"""Streaming uploads."""

import hashlib
import time
from collections.abc import Iterable, Iterator

from quire._checkpoint import Checkpoint
from quire._errors import QuireError
from quire._router import Router
from quire._source import BinaryReader
from quire.v1 import quire_pb2 as pb

Upload = pb.FinishUploadResponse

PART_BYTES = 4 << 20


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


def upload_body(router: Router, source: BinaryReader | Iterable[bytes], checkpoint: Checkpoint | None = None) -> Upload:
    digest, size, renewal_time = hashlib.sha256(), 0, time.monotonic()
    lease_ms = renew_checkpoint(router, checkpoint) if checkpoint and checkpoint.reusable_parts else 0
    parts: list[bytes] = []
    for data in split_parts(source):
        digest.update(data)
        size += len(data)
        part = checkpoint.reuse_part(digest.digest()) if checkpoint else None
        if part is None:
            request = pb.UploadPartRequest(data=data, previous_part=parts[-1] if parts else b"")
            response = router.send_request(request, pb.UploadPartResponse)
            part, lease_ms = response.part, response.lease_ms
            if checkpoint:
                checkpoint.append_part(digest.digest(), part)
        parts.append(part)
        if time.monotonic() - renewal_time > lease_ms / 1000 / 3:
            renewal_time = time.monotonic()
            renew_upload(router, part)
    finish_request = pb.FinishUploadRequest(parts=parts, expected_size=size, expected_sha256=digest.digest())
    return router.send_request(finish_request, Upload)


def renew_upload(router: Router, handle_or_part: bytes) -> int:
    """Return the new lease in milliseconds."""
    return router.send_request(pb.RenewUploadRequest(handle_or_part=handle_or_part), pb.RenewUploadResponse).lease_ms


def renew_checkpoint(router: Router, checkpoint: Checkpoint) -> int:
    """Return the new lease of the reusable parts in milliseconds, or discard them if they can no longer commit."""
    tokens = [part.token for part in checkpoint.reusable_parts]
    request = pb.FinishUploadRequest(parts=tokens, expected_sha256=checkpoint.reusable_parts[-1].prefix_digest)
    try:
        # FinishUpload changes no state. It validates the signatures and the order of all parts.
        router.send_request(request, Upload)
        return renew_upload(router, tokens[0])
    except QuireError as error:
        if error.code not in ("upload_expired", "invalid_argument", "checksum_mismatch"):
            raise
    checkpoint.discard_reusable_parts()
    return 0
