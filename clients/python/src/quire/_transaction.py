"""The read set and the buffered writes of one attempt."""

import os
from collections.abc import Mapping

from quire._errors import QuireError
from quire._router import Router
from quire._snapshot import Snapshot
from quire._turns import Turns
from quire._upload import Upload
from quire.v1 import quire_pb2 as pb


class Transaction(Snapshot):
    """Reads one snapshot and buffers writes, which apply in order. A read of a written key is invalid_argument.

    With `recursive`, the keys of a write are prefixes that end with "/".
    """

    def __init__(self, router: Router, turns: Turns, uploaded_keys: set[str]) -> None:
        """The attempts share uploaded_keys, the keys at which one has put an Upload that is not empty."""
        super().__init__(router)
        self._turns = turns
        self._uploaded_keys = uploaded_keys
        self._reads: dict[bytes, pb.ReadDependency] = {}
        self._writes: list[pb.Write] = []
        self._written_keys: set[str] = set()
        self._written_prefixes: set[str] = set()
        self._is_finished = False

    def put_object(
        self, key: str, body: bytes | Upload, *, content_type: str = "", metadata: Mapping[str, str] | None = None
    ) -> None:
        """Write body, which has any size. An empty content_type is detected."""
        put = pb.Put(key=key, content_type=content_type, metadata=metadata)
        if isinstance(body, Upload):
            if body.size:
                self._uploaded_keys.add(key)
            elif key in self._uploaded_keys:
                # The function has uploaded from a stream that its earlier run exhausted.
                message = f"the Upload for key {key!r} is empty, unlike an earlier one"
                raise QuireError("invalid_argument", f"{message}; upload before run_transaction, or put empty bytes")
            put.upload_handle = body.handle
        else:
            put.body = body
        self._add_write(pb.Write(put=put), [key], recursive=False)

    def delete_object(self, key: str, *, recursive: bool = False) -> None:
        """Delete key, which may be absent."""
        self._add_write(pb.Write(delete=pb.Delete(key=key, recursive=recursive)), [key], recursive)

    def move_object(self, source: str, destination: str, *, recursive: bool = False, overwrite: bool = False) -> None:
        """Move source. The commit fails with not_found, or without overwrite with already_exists."""
        transfer = build_transfer(source, destination, recursive, overwrite)
        self._add_write(pb.Write(move=transfer), [source, destination], recursive)

    def copy_object(self, source: str, destination: str, *, recursive: bool = False, overwrite: bool = False) -> None:
        """Copy source without transferring its body. The errors are those of move_object."""
        transfer = build_transfer(source, destination, recursive, overwrite)
        self._add_write(pb.Write(copy=transfer), [destination], recursive)

    def _add_write(self, write: pb.Write, keys: list[str], recursive: bool) -> None:
        self._check_active()
        self._writes.append(write)
        (self._written_prefixes if recursive else self._written_keys).update(keys)

    def _record_read(self, dependency: pb.ReadDependency) -> None:
        self._check_active()
        target = dependency.key or dependency.prefix or dependency.listing
        is_written = target in self._written_keys or target.startswith(tuple(self._written_prefixes))
        if not dependency.HasField("key"):
            is_written |= any(key.startswith(target) for key in self._written_keys | self._written_prefixes)
        if is_written:
            raise QuireError("invalid_argument", f"{target!r} overlaps a write of this transaction; read it first")
        self._reads[dependency.SerializeToString()] = dependency

    def _fetch_response(self, request: pb.ReadRequest) -> pb.ReadResponse:
        return super()._fetch_response(request) if request.snapshot else self._turns.send_first_read(request)

    def _check_active(self) -> None:
        if self._is_finished:
            raise QuireError("invalid_argument", "the transaction was used after its function had returned")
        if os.getpid() != self._creator_pid:
            # The commit of the parent would omit the reads and writes of this process.
            message = f"the transaction of process {self._creator_pid} was used in forked process {os.getpid()}"
            raise QuireError("invalid_argument", message)

    def _finish_request(self) -> pb.CommitRequest:
        self._check_active()
        self._is_finished = True
        return pb.CommitRequest(snapshot=self._version, reads=self._reads.values(), writes=self._writes)


def build_transfer(source: str, destination: str, recursive: bool, overwrite: bool) -> pb.Transfer:
    transfer = pb.Transfer(to=destination, recursive=recursive, overwrite=overwrite)
    setattr(transfer, "from", source)  # The field's name is a Python keyword.
    return transfer
