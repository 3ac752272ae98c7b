"""Checks the guard against repeated uploads with sources that misstate whether they can seek."""

import io
import tarfile
import unittest

import quire
from quire._source import guard_source


class ForwardOnlyReader(io.BytesIO):
    def seek(self, offset: int, whence: int = 0, /) -> int:
        raise io.UnsupportedOperation(f"cannot seek to offset {offset} from {whence}")


class SourceTest(unittest.TestCase):
    def test_source_whose_rewind_fails_is_refused(self) -> None:
        source = ForwardOnlyReader(b"head and tail")
        with self.assertRaises(TimeoutError), guard_source(source, has_checkpoint=False):
            source.read(4)
            raise TimeoutError
        with self.assertRaisesRegex(quire.QuireError, "open it again"), guard_source(source, has_checkpoint=False):
            pass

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
            with guard_source(source, has_checkpoint=False):
                self.assertEqual(source.read(), b"body")
