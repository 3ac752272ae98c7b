"""Streaming uploads."""

import functools
import hashlib
import math
import time
from collections.abc import Iterable, Iterator
from typing import Self

from quire._checkpoint import Checkpoint
from quire._errors import QuireError
from quire._renewal import Renewal, attempt_renewal
from quire._router import Router
from quire.v1 import quire_pb2 as pb

Upload = pb.FinishUploadResponse

PART_BYTES = 4 << 20


class UploadLeases:
    """A context that renews the leases of its uploads."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._renewal_times_by_part: dict[bytes, float] = {}
        self._renewal: Renewal | None = None
        self._interval = math.inf

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._renewal_times_by_part.clear()
        if self._renewal:
            self._renewal.stop_renewal()

    def add_lease(self, first_part: bytes, lease_ms: int) -> None:
        self._interval = lease_ms / 1000 / 3
        self._renewal_times_by_part[first_part] = time.monotonic() + self._interval
        self._renewal = self._renewal or Renewal(self._renew_due_leases, self._interval)

    def renew_without_thread(self) -> None:
        if self._renewal:
            self._renewal.renew_without_thread()

    def _renew_due_leases(self) -> float:
        times = self._renewal_times_by_part
        for part in list(times):
            if time.monotonic() >= times.get(part, math.inf):
                delay = attempt_renewal(functools.partial(renew_upload, self._router, part))
                times[part] = time.monotonic() + delay
        return min(self._interval, min(times.copy().values(), default=math.inf) - time.monotonic())


def split_parts(chunks: Iterable[bytes]) -> Iterator[bytes]:
    buffer = bytearray()
    for chunk in chunks:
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


def upload_body(
    router: Router, leases: UploadLeases, chunks: Iterable[bytes], checkpoint: Checkpoint | None = None
) -> Upload:
    digest, size = hashlib.sha256(), 0
    if checkpoint and checkpoint.reusable_parts and (lease_ms := renew_checkpoint(router, checkpoint)):
        leases.add_lease(checkpoint.reusable_parts[0].token, lease_ms)
    parts: list[bytes] = []
    for data in split_parts(chunks):
        digest.update(data)
        size += len(data)
        part = checkpoint.reuse_part(digest.digest()) if checkpoint else None
        if part is None:
            request = pb.UploadPartRequest(data=data, previous_part=parts[-1] if parts else b"")
            response = router.send_request(request, pb.UploadPartResponse)
            part = response.part
            if not parts:
                leases.add_lease(part, response.lease_ms)
            if checkpoint:
                checkpoint.append_part(digest.digest(), part)
        parts.append(part)
        leases.renew_without_thread()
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
