"""Checks the upload guard with sources that misstate whether they can seek, or have no weak references."""

import inspect
import io
import tarfile
import unittest
from typing import Any
from unittest import mock

import quire
from quire._source import SourceGuard, retained_sources_by_id


class ForwardOnlyReader(io.BytesIO):
    def seek(self, offset: int, whence: int = 0, /) -> int:
        raise io.UnsupportedOperation(f"cannot seek to offset {offset} from {whence}")


def has_static_attribute(instance: object, name: str) -> bool:
    return inspect.getattr_static(instance, name, None) is not None


class FileProxy:
    """Delegates like tempfile.NamedTemporaryFile."""

    def __init__(self, file: io.BytesIO) -> None:
        self._file = file

    def __getattr__(self, name: str) -> Any:  # noqa: ANN401
        return getattr(self._file, name)


class SourceTest(unittest.TestCase):
    def test_file_proxy_is_rewound(self) -> None:
        source = FileProxy(io.BytesIO(b"head\ntail"))
        # Python 3.12 changed the lookup of a protocol's members to this one.
        with mock.patch("typing.hasattr", has_static_attribute, create=True):
            with self.assertRaises(TimeoutError), SourceGuard(source, None) as chunks:
                next(chunks)
                raise TimeoutError
            with SourceGuard(source, None) as chunks:
                self.assertEqual(list(chunks), [b"head\ntail"])

    def test_exhausted_stream_is_refused_after_a_successful_upload(self) -> None:
        source = (chunk for chunk in [b"body"])
        with SourceGuard(source, None) as chunks:
            self.assertEqual(list(chunks), [b"body"])
        with self.assertRaisesRegex(quire.QuireError, "open it again"), SourceGuard(source, None) as chunks:
            list(chunks)

    def test_source_whose_rewind_fails_is_refused(self) -> None:
        source = ForwardOnlyReader(b"head and tail")
        with self.assertRaises(TimeoutError), SourceGuard(source, None) as chunks:
            next(chunks)
            raise TimeoutError
        with self.assertRaisesRegex(quire.QuireError, "open it again"), SourceGuard(source, None):
            pass

    def test_built_in_iterator_is_refused_until_it_is_unreferenced(self) -> None:
        source = iter([b"head", b"tail"])
        with self.assertRaises(TimeoutError), SourceGuard(source, None) as chunks:
            next(chunks)
            raise TimeoutError
        del chunks
        for _ in range(2):
            with self.assertRaisesRegex(quire.QuireError, "open it again"):
                SourceGuard(source, None)
        del source
        SourceGuard([], None)
        self.assertEqual(retained_sources_by_id, {})

    def test_iterable_that_yields_its_body_again_is_accepted(self) -> None:
        for source in [b"body"], {b"body": None}.keys():
            for _ in range(2):
                with SourceGuard(source, None) as chunks:
                    self.assertEqual(list(chunks), [b"body"])

    def test_member_of_a_tar_stream_is_accepted(self) -> None:
        stream, member = io.BytesIO(), tarfile.TarInfo("name")
        member.size = 4
        with tarfile.open(fileobj=stream, mode="w|") as archive:
            archive.addfile(member, io.BytesIO(b"body"))
        stream.seek(0)
        with tarfile.open(fileobj=stream, mode="r|") as archive:
            source = archive.extractfile(next(iter(archive)))
            if source is None:
                self.fail("the member is no file")
            with SourceGuard(source, None) as chunks:
                self.assertEqual(b"".join(chunks), b"body")
