"""Keeps a repeated upload from storing only the remainder of its source."""

import contextlib
import weakref
from collections.abc import Iterable, Iterator
from typing import Protocol, runtime_checkable

from quire._errors import QuireError


@runtime_checkable
class BinaryReader(Protocol):
    def read(self, size: int, /) -> bytes: ...


@runtime_checkable
class Seeker(Protocol):
    def seekable(self) -> bool: ...
    def tell(self) -> int: ...
    def seek(self, offset: int, /) -> int: ...


# The readers and iterators that cannot seek and that an upload has begun to read.
consumed_sources_by_id: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()


def get_offset(source: object) -> int | None:
    """Return None if source cannot seek. The members of a tar stream raise instead of saying so."""
    with contextlib.suppress(Exception):
        if isinstance(source, Seeker) and source.seekable():
            return source.tell()
    return None


def record_consumed_source(source: object) -> None:
    with contextlib.suppress(TypeError):  # Some built-in iterators support no weak references.
        consumed_sources_by_id[id(source)] = source


@contextlib.contextmanager
def guard_source(source: BinaryReader | Iterable[bytes], has_checkpoint: bool) -> Iterator[None]:
    """Refuse a source that an earlier upload may have advanced, and rewind a seekable one after an exception."""
    if consumed_sources_by_id.get(id(source)) is source:
        raise QuireError("invalid_argument", "source cannot seek, and an earlier upload has read it; open it again")
    offset = get_offset(source)
    if offset is None or not isinstance(source, Seeker):
        if isinstance(source, BinaryReader | Iterator):
            record_consumed_source(source)
        yield
        return
    if offset and has_checkpoint:
        message = f"source is at offset {offset}, but an upload with checkpoint_path reads it from the start"
        raise QuireError("invalid_argument", f"{message}; call source.seek(0)")
    try:
        yield
    except BaseException:
        try:
            source.seek(offset)
        except Exception:  # noqa: BLE001 - A gzip file states that it can seek, whatever it wraps.
            record_consumed_source(source)
        raise
