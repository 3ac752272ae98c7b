"""Keeps a repeated upload from storing only the remainder of its source."""

import contextlib
import hashlib
import os
import sys
import weakref
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeGuard, cast

from quire._checkpoint import HEADER
from quire._errors import QuireError

READ_BYTES = 256 << 10
# How much of a repeated body is compared with that of the failed call.
MAX_HEAD_BYTES = 64 << 10


class BinaryReader(Protocol):
    def read(self, size: int, /) -> bytes: ...


class Seeker(Protocol):
    def seekable(self) -> bool: ...
    def tell(self) -> int: ...
    def seek(self, offset: int, /) -> int: ...


# Since Python 3.12, isinstance of a protocol ignores __getattr__, by which NamedTemporaryFile delegates.
def is_binary_reader(source: object) -> TypeGuard[BinaryReader]:
    return hasattr(source, "read")


def is_seeker(source: object) -> TypeGuard[Seeker]:
    return all(hasattr(source, name) for name in ("seekable", "tell", "seek"))


@dataclass(frozen=True)
class EarlierRead:
    """What an upload has read of a source that it could not rewind."""

    # The source has ended, so its remainder is empty.
    is_exhausted: bool
    head_bytes: int = 0
    head_digest: bytes = b""


reads_by_source_id: dict[int, EarlierRead] = {}
# The sources of reads_by_source_id that support no weak references, such as the built-in iterators.
retained_sources_by_id: dict[int, object] = {}
failed_reads_by_checkpoint_path: dict[str, EarlierRead] = {}


def record_read(source: object, read: EarlierRead) -> None:
    if id(source) not in reads_by_source_id:
        try:
            weakref.finalize(source, reads_by_source_id.pop, id(source), None)
        except TypeError:
            retained_sources_by_id[id(source)] = source
    reads_by_source_id[id(source)] = read


def release_unreferenced_sources() -> None:
    """Forget the retained sources that the program can no longer pass again."""
    for source_id in list(retained_sources_by_id):
        # The references are that of the dictionary and the argument.
        if sys.getrefcount(retained_sources_by_id.get(source_id)) <= 2:
            # The source outlives its record, so that no new source has its id meanwhile.
            if (source := retained_sources_by_id.pop(source_id, None)) is not None:
                reads_by_source_id.pop(id(source), None)
            del source


def get_offset(source: object) -> int | None:
    """Return None if source cannot seek. The members of a tar stream raise instead of saying so."""
    with contextlib.suppress(Exception):
        if is_seeker(source) and source.seekable():
            return source.tell()
    return None


def iterate_chunks(source: BinaryReader | Iterable[bytes]) -> Iterable[bytes]:
    if is_binary_reader(source):
        return iter(lambda: source.read(READ_BYTES), b"")
    return cast(Iterable[bytes], source)


class SourceGuard:
    """The context of one upload. It refuses a remainder, and rewinds a seekable source after an exception."""

    def __init__(self, source: BinaryReader | Iterable[bytes], checkpoint_path: str | None) -> None:
        self._source = source
        self._checkpoint_path = checkpoint_path
        self._offset = get_offset(source)
        self._is_replayable = self._offset is not None or isinstance(source, Sequence)
        self._head = bytearray()
        self._has_begun = self._has_ended = False
        # The start that the source has yet to match, and the message for a source without a byte.
        self._expected_head: EarlierRead | None = None
        self._empty_source_message = ""
        if self._offset and checkpoint_path is not None:
            message = f"source is at offset {self._offset}, but an upload with checkpoint_path reads it from the start"
            raise QuireError("invalid_argument", f"{message}; call source.seek(0)")
        if self._offset:
            self._empty_source_message = f"source is at its end, offset {self._offset}; call source.seek(0)"
        release_unreferenced_sources()
        if earlier := reads_by_source_id.get(id(source)):
            self._empty_source_message = "an earlier upload has read source, and could not rewind it; open it again"
            if not earlier.is_exhausted:
                raise QuireError("invalid_argument", self._empty_source_message)
        if checkpoint_path is not None and not self._is_replayable:
            self._load_checkpoint_history(checkpoint_path)

    def __enter__(self) -> Iterator[bytes]:
        return self._read_chunks()

    def __exit__(self, exception_type: type[BaseException] | None, *exception_info: object) -> None:
        if not self._has_begun:
            return
        is_whole = self._rewind_source() if exception_type else self._is_replayable
        read = EarlierRead(self._has_ended, len(self._head), hashlib.sha256(self._head).digest())
        if self._has_ended and not self._head and not self._empty_source_message:
            reads_by_source_id.pop(id(self._source), None)
        elif not is_whole and (self._head or not self._is_replayable):
            record_read(self._source, read)
        if self._checkpoint_path is None:
            return
        if is_whole or not exception_type:
            failed_reads_by_checkpoint_path.pop(self._checkpoint_path, None)
        elif self._head and not self._expected_head:
            failed_reads_by_checkpoint_path[self._checkpoint_path] = read

    def _rewind_source(self) -> bool:
        if self._offset is not None and is_seeker(self._source):
            # A gzip file states that it can seek, whatever it wraps.
            with contextlib.suppress(Exception):
                self._source.seek(self._offset)
                return self._source.tell() == self._offset
        return isinstance(self._source, Sequence)

    def _load_checkpoint_history(self, path: str) -> None:
        """Recognize a new wrapper around the source of an earlier call with the same checkpoint."""
        if not os.path.exists(path):
            failed_reads_by_checkpoint_path.pop(path, None)
        elif (earlier := failed_reads_by_checkpoint_path.get(path)) and not earlier.is_exhausted:
            self._expected_head = earlier
        elif earlier or os.path.getsize(path) > len(HEADER):
            self._empty_source_message = self._describe_mismatch()

    def _describe_mismatch(self) -> str:
        message = f"source may be the remainder of that of an earlier call with {self._checkpoint_path!r}"
        return f"{message}; pass the whole body, or delete that checkpoint"

    def _read_chunks(self) -> Iterator[bytes]:
        source, self._has_begun = self._source, True
        if not self._is_replayable:
            record_read(source, EarlierRead(is_exhausted=False))
        for chunk in iterate_chunks(source):
            self._head += memoryview(chunk)[: MAX_HEAD_BYTES - len(self._head)]
            self._verify_head()
            yield chunk
        self._has_ended = True
        self._verify_head()
        if not self._head and self._empty_source_message:
            raise QuireError("invalid_argument", self._empty_source_message)

    def _verify_head(self) -> None:
        expected = self._expected_head
        if expected and (self._has_ended or len(self._head) >= expected.head_bytes):
            if hashlib.sha256(self._head[: expected.head_bytes]).digest() != expected.head_digest:
                raise QuireError("invalid_argument", self._describe_mismatch())
            self._expected_head = None
