"""Obtains the decision of one commit request."""

import functools
import random
import time

from quire._errors import QuireError
from quire._router import TRANSIENT_CODES, DecisionState, Router
from quire._shared import SharedCalls
from quire._turns import MAX_LEASE_TERM_MS
from quire.v1 import quire_pb2 as pb


class WrittenKeys:
    """The keys that a request writes, which include the prefixes of its recursive writes."""

    def __init__(self, request: pb.CommitRequest) -> None:
        self._keys: set[str] = set()
        prefixes: set[str] = set()
        for write in request.writes:
            keys = {write.put.key, write.delete.key, getattr(write.move, "from"), write.move.to, write.copy.to} - {""}
            self._keys |= keys
            if write.delete.recursive or write.move.recursive or write.copy.recursive:
                prefixes |= keys
        self._prefixes = tuple(prefixes)

    def overlaps_keys(self, other: "WrittenKeys") -> bool:
        return not self._keys.isdisjoint(other._keys) or self._covers_key(other) or other._covers_key(self)

    def _covers_key(self, other: "WrittenKeys") -> bool:
        return bool(self._prefixes) and any(key.startswith(self._prefixes) for key in other._keys)


class Committer:
    """Sends the commit requests of one client, and remembers those that may still be in flight."""

    def __init__(self, router: Router) -> None:
        self._router = router
        # The values are the snapshots and the written keys.
        self._unresolved_commits: dict[str, tuple[int, WrittenKeys]] = {}
        self._resolutions = SharedCalls()

    def get_outcome(self, transaction_id: str) -> pb.Outcome | None:
        try:
            return self._router.send_request(pb.GetOutcomeRequest(id=transaction_id), pb.GetOutcomeResponse).outcome
        except QuireError as error:
            if error.code != "outcome_unknown":
                raise
            return None

    def resolve_outcome(self, transaction_id: str, snapshot: int) -> pb.Outcome:
        request = pb.ResolveOutcomeRequest(id=transaction_id, snapshot=snapshot)
        return self._router.send_request(request, pb.ResolveOutcomeResponse, decision=DecisionState()).outcome

    def resolve_earlier_commits(self, request: pb.CommitRequest) -> None:
        """Decide the abandoned requests that could undo a write of request, or else any one, so that none remains.

        Threads share each resolution, and divide the work by taking the ids in a random order.
        """
        if not (unresolved := self._unresolved_commits.copy()):
            return
        written = WrittenKeys(request)
        ids = [transaction_id for transaction_id, (_, other) in unresolved.items() if written.overlaps_keys(other)]
        ids = ids or [other for other in unresolved if not self._resolutions.is_running(other)][:1]
        for transaction_id in random.sample(ids, len(ids)):
            self._resolutions.run_call(transaction_id, functools.partial(self._resolve_earlier_commit, transaction_id))

    def _resolve_earlier_commit(self, transaction_id: str) -> None:
        if not (commit := self._unresolved_commits.get(transaction_id)):
            return
        try:
            self.resolve_outcome(transaction_id, commit[0])
        except QuireError as error:
            # After these errors, the request cannot commit either.
            if error.code not in ("outcome_expired", "snapshot_too_old", "invalid_argument"):
                raise
        self._unresolved_commits.pop(transaction_id, None)

    def obtain_decision(self, request: pb.CommitRequest) -> pb.CommitResponse:
        """Return a response with an outcome. Errors other than outcome_unknown and outcome_expired had no effect."""
        state = DecisionState()
        try:
            return self._send_or_resolve(request, state)
        except QuireError as error:
            error.transaction_id, error.snapshot = request.id, request.snapshot
            if error.code == "outcome_expired":
                if not state.has_unknown_effect and request.id.startswith("v"):
                    # No other caller has sent this generated id, so only its snapshot has expired.
                    error.code = "snapshot_too_old"
            elif state.has_unknown_effect:
                error.code = "outcome_unknown"
                error.message = f"transaction {request.id} may have committed; resolve it: {error.message}"
                self._unresolved_commits[request.id] = request.snapshot, WrittenKeys(request)
            raise
        except BaseException:  # For example KeyboardInterrupt, with the request in flight.
            self._unresolved_commits[request.id] = request.snapshot, WrittenKeys(request)
            raise

    def _send_or_resolve(self, request: pb.CommitRequest, state: DecisionState) -> pb.CommitResponse:
        try:
            return self._send_guarded_request(request, state)
        except QuireError as refusal:
            if not state.has_unknown_effect or refusal.code in (*TRANSIENT_CODES, "outcome_expired"):
                raise
            # The refusal does not apply to the earlier copy of the request, which may still commit.
            outcome = self.resolve_outcome(request.id, request.snapshot)
            if outcome.reason != "resolved":
                return pb.CommitResponse(outcome=outcome)
            state.has_unknown_effect, refusal.outcome = False, outcome
            raise

    def _send_guarded_request(self, request: pb.CommitRequest, state: DecisionState) -> pb.CommitResponse:
        """Only a running call advances guard_version, so a delayed request replaces no later write.

        The loop ends at the latest when the snapshot leaves the conflict window.
        """
        request.guard_version, deadline = request.snapshot, time.monotonic() + self._router.timeout
        while True:
            response = self._router.send_request(request, pb.CommitResponse, decision=state)
            if response.HasField("outcome"):
                return response
            if response.turn_pending and time.monotonic() >= deadline:
                message = f"no turn within {self._router.timeout} s: other transactions have leases on the written keys"
                raise QuireError("overloaded", message)
            if response.has_newer_write:
                # The node reserves the keys for this long, which must cover the resend.
                request.turn_hold_ms = min(2 * request.turn_hold_ms, MAX_LEASE_TERM_MS)
            request.guard_version = max(request.guard_version, response.guard_version)
            request.guard_group, request.turn_ticket = response.guard_group, response.turn_ticket
