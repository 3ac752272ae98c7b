"""The retry budget of one client. Its arithmetic is equal in all clients."""

import time

# Each success earns 1/SUCCESSES_PER_ATTEMPT of an attempt, and so does each IDLE_EARNING_SECONDS.
SUCCESSES_PER_ATTEMPT = 20
IDLE_EARNING_SECONDS = 0.001
MAX_SAVED_ATTEMPT_COUNT = 200


class RetryBudget:
    """Bounds the attempts that a client adds to a busy cluster.

    It has no lock, which a forked process could inherit in the locked state. A race miscounts one attempt.
    """

    def __init__(self) -> None:
        # In successes.
        self._debt = 0.0
        self._earned_time = time.monotonic()

    def record_success(self, is_paid: bool) -> None:
        """A paid attempt that succeeds is refunded, so the backlog of an outage drains at the speed of the cluster."""
        self._reduce_debt(1 + SUCCESSES_PER_ATTEMPT * is_paid)

    def take_attempt(self) -> bool:
        """Return False if no attempt is left."""
        now = time.monotonic()
        previous_time, self._earned_time = self._earned_time, now
        self._reduce_debt((now - previous_time) / IDLE_EARNING_SECONDS)
        if self._debt >= MAX_SAVED_ATTEMPT_COUNT * SUCCESSES_PER_ATTEMPT:
            return False
        self._debt += SUCCESSES_PER_ATTEMPT
        return True

    def _reduce_debt(self, success_count: float) -> None:
        paid_count = min(success_count, self._debt)
        self._debt -= paid_count
