"""Checkpoint files of uploads. internal/client/checkpointfile defines the format."""

import contextlib
import os
import re
import stat
from collections import deque
from typing import BinaryIO, NamedTuple

from quire._errors import QuireError

HEADER = b"quire-upload-checkpoint 1\n"
MAX_TORN_BYTES = 16 << 20
LINE_PATTERN = re.compile(rb"([0-9a-f]{64}) ((?:[0-9a-f]{2})+)\n")


class CheckpointPart(NamedTuple):
    prefix_digest: bytes
    token: bytes
    line_offset: int


class Checkpoint:
    """Ignores write errors, which only cause a later upload to resend parts."""

    def __init__(self, file: BinaryIO) -> None:
        """Read file, which is open for unbuffered reads and appends."""
        self._file = file
        self.reusable_parts: deque[CheckpointPart] = deque()
        if not stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            raise QuireError("invalid_argument", f"checkpoint_path {file.name!r} is not a regular file")
        file.seek(0)
        if (header := file.read(len(HEADER))) != HEADER:
            # After a power loss, an unsynced file may have only a prefix of HEADER and zero bytes.
            content = header + file.read(MAX_TORN_BYTES + 1 - len(header))
            if len(content) > MAX_TORN_BYTES or not HEADER.startswith(content.rstrip(b"\0")):
                raise QuireError("invalid_argument", f"{file.name!r} is neither empty nor an upload checkpoint")
            file.truncate(0)
            self._append_bytes(HEADER)
            return
        content, offset = header + file.read(), len(header)
        while match := LINE_PATTERN.match(content, offset):
            prefix_digest, token = (bytes.fromhex(field.decode()) for field in match.groups())
            self.reusable_parts.append(CheckpointPart(prefix_digest, token, offset))
            offset = match.end()
        file.truncate(offset)

    def reuse_part(self, prefix_digest: bytes) -> bytes | None:
        """Return the next part if the body through its end has prefix_digest."""
        if self.reusable_parts and self.reusable_parts[0].prefix_digest != prefix_digest:
            self.discard_reusable_parts()
        return self.reusable_parts.popleft().token if self.reusable_parts else None

    def discard_reusable_parts(self) -> None:
        with contextlib.suppress(OSError):
            self._file.truncate(self.reusable_parts[0].line_offset)
        self.reusable_parts.clear()

    def append_part(self, prefix_digest: bytes, token: bytes) -> None:
        self._append_bytes(f"{prefix_digest.hex()} {token.hex()}\n".encode())

    def _append_bytes(self, data: bytes) -> None:
        with contextlib.suppress(OSError):
            self._file.write(data)
