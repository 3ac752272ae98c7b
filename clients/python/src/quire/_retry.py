"""The attempts of one call of Client.run_transaction."""

import hashlib
import inspect
import math
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

from quire._commit import Committer
from quire._errors import QuireError
from quire._router import Router, wait_for_retry
from quire._transaction import Transaction
from quire._turns import Turns
from quire._upload import UploadLeases, upload_body
from quire.v1 import quire_pb2 as pb

MAX_EMBEDDED_BODY_BYTES = 256 << 10
MAX_EMBEDDED_TOTAL_BYTES = 8 << 20
# Uploading a body of at most this size does not shrink the request.
MAX_HANDLE_BYTES = 256
# The shortest conflict window.
SLOW_COMMIT_SECONDS = 1.0


@dataclass(frozen=True)
class Result:
    """A commit. Without writes, transaction_id is empty and version is the snapshot."""

    transaction_id: str
    version: int
    attempt_count: int


class TransactionRunner:
    """Callers advance the id of an idempotency key only past a logged abort, so at most one of its ids commits."""

    def __init__(
        self,
        router: Router,
        committer: Committer,
        function: Callable[[Transaction], object],
        idempotency_key: str | None,
        retry_timeout: float,
    ) -> None:
        if idempotency_key == "":
            raise QuireError("invalid_argument", "idempotency_key is empty")
        self._router = router
        self._committer = committer
        self._function = function
        self._key_digest = idempotency_key and hashlib.sha256(idempotency_key.encode()).hexdigest()[:32]
        self._id_number = 1
        self._retry_timeout = retry_timeout
        self._attempt_count = 0
        self._handles_by_digest: dict[bytes, bytes] = {}
        self._uploads_all_bodies = False
        self._commit_time = math.inf
        self._turns = Turns(router)
        # The response to the attempt's commit, if that has had a conflict.
        self._conflict: pb.CommitResponse | None = None
        self.leases = UploadLeases(router)

    def run_transaction(self) -> Result:
        if not self._key_digest:
            return self._run_attempts()
        if earlier := self._find_earlier_commit():
            return earlier
        # If this call commits nothing, the request of a crashed caller may be in flight, or may have been the cause.
        try:
            result = self._run_attempts()
        except Exception as error:
            if isinstance(error, QuireError) and error.code in ("outcome_unknown", "outcome_expired", "unavailable"):
                raise
            if earlier := self._resolve_idempotency_key():
                return earlier
            raise
        return result if result.transaction_id else self._resolve_idempotency_key() or result

    def _run_attempts(self) -> Result:
        deadline = None
        uploaded_keys: set[str] = set()
        while True:
            self._attempt_count += 1
            transaction = Transaction(self._router, self._turns, uploaded_keys)
            request, self._commit_time, self._conflict = None, math.inf, None
            self._turns.begin_attempt()
            try:
                value = self._function(transaction)
                if inspect.isawaitable(value) or inspect.isgenerator(value):
                    raise QuireError("invalid_argument", "function is a coroutine or generator; expected a plain one")
                request = transaction._finish_request()
                return self._commit_request(request)
            except QuireError as error:
                if request is None:
                    is_retryable = error.code == "snapshot_too_old"
                elif error.code == "aborted" and error.outcome and not self._key_digest:
                    is_retryable = error.outcome.reason in ("conflict", "snapshot_too_old")
                elif error.code == "aborted" and error.outcome:
                    # Another call with the same key causes the reason "resolved".
                    is_retryable = error.outcome.reason in ("conflict", "snapshot_too_old", "resolved")
                else:
                    is_retryable = error.code in ("snapshot_too_old", "id_reused")
                if request is not None and error.outcome:
                    self._id_number += 1
                if request is not None and is_retryable:
                    self._shrink_slow_request(request, error)
                # The uploads of the first attempt may outlast both its snapshot and the timeout.
                deadline = deadline or time.monotonic() + self._retry_timeout
                if not is_retryable or time.monotonic() >= deadline:
                    raise
            finally:
                self._turns.end_attempt()
            if not (self._conflict and self._turns.queue_retry(self._conflict, deadline)):
                wait_for_retry(self._attempt_count)

    def _commit_request(self, request: pb.CommitRequest) -> Result:
        if not request.writes:
            return Result("", request.snapshot or self._fetch_snapshot(), self._attempt_count)
        self._committer.resolve_earlier_commits(request)
        self._upload_large_bodies(request)
        request.snapshot = request.snapshot or self._fetch_snapshot()
        request.id = self._get_idempotency_id() if self._key_digest else f"v{request.snapshot}.{secrets.token_hex(12)}"
        self._commit_time = time.monotonic()
        self._turns.transfer_turn(request)
        response = self._committer.obtain_decision(request)
        if response.outcome.committed:
            return Result(request.id, response.outcome.version, self._attempt_count)
        if response.outcome.reason == "conflict":
            self._conflict = response
        message = f"{response.outcome.reason}: transaction {request.id}, attempt {self._attempt_count}"
        if response.conflict_key:
            message += f": key {response.conflict_key!r} was written after snapshot {request.snapshot}"
        error = QuireError("id_reused" if response.id_reused else "aborted", message)
        error.transaction_id, error.snapshot, error.outcome = request.id, request.snapshot, response.outcome
        raise error

    def _upload_large_bodies(self, request: pb.CommitRequest) -> None:
        embedded_bytes = 0
        for write in request.writes:
            body = write.put.body
            max_bytes = min(MAX_EMBEDDED_BODY_BYTES, MAX_EMBEDDED_TOTAL_BYTES - embedded_bytes)
            if len(body) <= (MAX_HANDLE_BYTES if self._uploads_all_bodies else max_bytes):
                embedded_bytes += len(body)
                continue
            digest = hashlib.sha256(body).digest()
            if digest not in self._handles_by_digest:
                self._handles_by_digest[digest] = upload_body(self._router, self.leases, [body]).handle
            write.put.body, write.put.upload_handle = b"", self._handles_by_digest[digest]

    def _shrink_slow_request(self, request: pb.CommitRequest, error: QuireError) -> None:
        """Upload the bodies of a request whose snapshot has expired in transit, as that of the next one would."""
        is_expired = "snapshot_too_old" in (error.code, error.outcome and error.outcome.reason)
        if is_expired and time.monotonic() - self._commit_time >= SLOW_COMMIT_SECONDS:
            self._uploads_all_bodies = True
            self._upload_large_bodies(request)

    def _fetch_snapshot(self) -> int:
        return self._router.send_request(pb.ReadRequest(), pb.ReadResponse).snapshot

    def _get_idempotency_id(self) -> str:
        """Return the current id. Its format is stored, and equal in all clients."""
        return f"k{self._key_digest}.{self._id_number}"

    def _find_earlier_commit(self) -> Result | None:
        """Advance to the first id that is committed or undecided."""
        while outcome := self._committer.get_outcome(self._get_idempotency_id()):
            if outcome.committed:
                return Result(self._get_idempotency_id(), outcome.version, self._attempt_count)
            self._id_number += 1
        return None

    def _resolve_idempotency_key(self) -> Result | None:
        """Return the key's commit, or None once no request of an earlier call can commit."""
        if earlier := self._find_earlier_commit():
            return earlier
        outcome = self._committer.resolve_outcome(self._get_idempotency_id(), self._fetch_snapshot())
        return Result(self._get_idempotency_id(), outcome.version, self._attempt_count) if outcome.committed else None
