"""Queues contending transactions. Turns and leases are advisory: only the commit validates reads."""

import contextlib
import math
import secrets
import time

from quire._errors import QuireError
from quire._renewal import Renewal
from quire._router import Router
from quire.v1 import quire_pb2 as pb

# The term of a folder turn, unless the previous attempt was slower. It includes the commit.
DEFAULT_HOLD_MS = 350
MAX_HOLD_MS = 2_000
MIN_LEASE_TERM_MS = 1_000
MAX_LEASE_TERM_MS = 8_000
# The longest wait of one request at a node.
MAX_TURN_WAIT_MS = 2_000
RENEWAL_INTERVAL_SECONDS = 0.25
# A lease is renewed for this multiple of the previous attempt's duration, so a function that hangs blocks no writer.
RENEWAL_FACTOR = 4
# The conflicts before a range lease: of any transaction, and of a fast one in the folder of its turn.
MAX_UNQUEUED_CONFLICT_COUNT = 2
MAX_TURN_CONFLICT_COUNT = 12


def get_time_ms() -> int:
    return int(1000 * time.monotonic())


class Turns:
    """The folder turn or range lease of each attempt of one transaction. The rules are equal in all clients."""

    def __init__(self, router: Router) -> None:
        self._router = router
        # The turn or lease that the attempt has or waits for, until its commit takes it over.
        self._ticket = 0
        self._lease = pb.TakeTurnRequest()
        self._renewal: Renewal | None = None
        self._conflict_count = 0
        # The folder of the attempt's turn, and the folder in which the previous attempt had a conflict.
        self._listed_folder: str | None = None
        self._conflict_folder: str | None = None
        self._start_time_ms = self._function_duration_ms = self._attempt_duration_ms = 0

    def begin_attempt(self) -> None:
        self._start_time_ms, self._listed_folder = get_time_ms(), None

    def send_first_read(self, request: pb.ReadRequest) -> pb.ReadResponse:
        """Send a read that selects the snapshot. One that lists a folder waits for its turn, unless under a lease."""
        if self._ticket or not request.lists or request.lists[0].recursive:
            return self._router.send_request(request, pb.ReadResponse)
        query = pb.ReadRequest(lists=request.lists, turn_retry=self._conflict_folder is not None)
        query.turn_hold_ms = min(max(2 * self._attempt_duration_ms, DEFAULT_HOLD_MS), MAX_HOLD_MS)
        deadline, refusal_count = time.monotonic() + self._router.timeout, 0
        while True:
            query.timeout_ms = math.ceil(min(max(1000 * (deadline - time.monotonic()), 1), 2**32 - 1))
            is_paid = refusal_count > 0 and not query.turn_ticket
            response = self._router.send_request(
                query, pb.ReadResponse, server_wait_ms=query.turn_wait_ms, is_paid=is_paid
            )
            self._ticket = query.turn_ticket = response.turn_ticket
            if response.turn_refusal:
                refusal_count += 1
                self._router.pay_for_retry(refusal_count, deadline)
            elif not response.turn_pending:
                self._start_time_ms, self._listed_folder = get_time_ms(), request.lists[0].prefix
                return response
            if time.monotonic() >= deadline:
                cause = response.turn_refusal or f"other transactions are queued for {request.lists[0].prefix!r}"
                raise QuireError("overloaded", f"no turn within {self._router.timeout} s: {cause}")
            query.turn_wait_ms = min(query.timeout_ms, MAX_TURN_WAIT_MS)

    def transfer_turn(self, request: pb.CommitRequest) -> None:
        """Pass the turn to request, which ends it."""
        request.turn_ticket, self._ticket = self._ticket, 0
        request.turn_hold_ms, request.describes_lease, request.held_lease = DEFAULT_HOLD_MS, True, self._lease.lease
        self._function_duration_ms = get_time_ms() - self._start_time_ms

    def end_attempt(self) -> None:
        """Stop the renewals, and release a turn that no commit has used. Safe to repeat."""
        if self._renewal:
            self._renewal.stop_renewal()
        ticket, self._ticket, self._renewal = self._ticket, 0, None
        if ticket:
            request = pb.EndTurnRequest(ticket=ticket, is_abandoned=self._listed_folder is None)
            self._router.send_once(request, pb.EndTurnResponse, DEFAULT_HOLD_MS / 1000)

    def queue_retry(self, conflict: pb.CommitResponse, deadline: float) -> bool:
        """Return whether the next attempt has a lease or will take a turn first, and so needs no backoff."""
        self._conflict_count += 1
        self._attempt_duration_ms = get_time_ms() - self._start_time_ms
        # The response to a resent commit names no contention.
        is_in_folder = not conflict.HasField("contention") or conflict.contention.name == self._listed_folder
        self._conflict_folder = self._listed_folder if is_in_folder else None
        is_slow = self._function_duration_ms >= DEFAULT_HOLD_MS
        if self._conflict_folder is not None:
            is_fast = not is_slow and 2 * self._function_duration_ms <= self._attempt_duration_ms
            if is_fast and self._conflict_count <= MAX_TURN_CONFLICT_COUNT:
                return True
        elif not (is_slow or conflict.contention.has_queue or self._conflict_count > MAX_UNQUEUED_CONFLICT_COUNT):
            return False
        if conflict.lease:
            with contextlib.suppress(QuireError):  # The attempt then runs without a lease.
                if self._take_lease(conflict.lease, deadline):
                    return True
            self.end_attempt()
        return False

    def _take_lease(self, lease: bytes, deadline: float) -> bool:
        # A conflict under an earlier lease shows that its term was too short for the renewals.
        term_ms = max(2 * self._function_duration_ms, 2 * self._lease.hold_ms, MIN_LEASE_TERM_MS)
        self._lease = pb.TakeTurnRequest(name=self._conflict_folder, lease=lease, turn_id=secrets.randbits(32) | 1)
        self._lease.hold_ms, self._listed_folder = min(term_ms, MAX_LEASE_TERM_MS), None
        while time.monotonic() < deadline:
            response = self._router.send_request(self._lease, pb.TakeTurnResponse, server_wait_ms=MAX_TURN_WAIT_MS)
            self._ticket = response.ticket
            if not response.is_pending:
                self._start_renewals()
                return True
        return False

    def _start_renewals(self) -> None:
        # With `lease`, a renewal also registers the ticket at a new leader.
        request = pb.TakeTurnRequest(renewed_ticket=self._ticket, lease=self._lease.lease, hold_ms=self._lease.hold_ms)
        end_time_ms = get_time_ms() + max(RENEWAL_FACTOR * self._attempt_duration_ms, MIN_LEASE_TERM_MS)

        def renew_lease() -> float:
            with contextlib.suppress(QuireError):
                self._router.send_request(request, pb.TakeTurnResponse)
            return RENEWAL_INTERVAL_SECONDS if get_time_ms() < end_time_ms else math.inf

        self._renewal = Renewal(renew_lease, RENEWAL_INTERVAL_SECONDS)
