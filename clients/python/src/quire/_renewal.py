"""Renews pins and upload leases while the caller's code runs."""

import math
import queue
import time
from collections.abc import Callable

from quire._errors import QuireError
from quire._router import TRANSIENT_CODES, start_thread

RETRY_DELAY_SECONDS = 1.0
MAX_WAIT_SECONDS = 24 * 3600


def attempt_renewal(renew_lease: Callable[[], int]) -> float:
    """Return the seconds until the next renewal. The request that needs an expired lease reports the error."""
    try:
        return renew_lease() / 1000 / 3
    except QuireError as error:
        return RETRY_DELAY_SECONDS if error.code in (*TRANSIENT_CODES, "internal", "outcome_unknown") else math.inf


class Renewal:
    """Calls renew_leases after delay seconds, and then after the seconds that it returns, until stop_renewal."""

    def __init__(
        self, renew_leases: Callable[[], float], delay: float, release_leases: Callable[[], None] = lambda: None
    ) -> None:
        self._renew_leases = renew_leases
        self._release_leases = release_leases
        self._renewal_time = time.monotonic() + delay
        # Unlike Event.set, its put is safe in the finalizer of an abandoned generator.
        self._stop_requests: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._thread = start_thread(self._run_renewals)

    def renew_without_thread(self) -> None:
        """Renew if that is due and the thread does not run, as in a forked process."""
        if not self._has_thread() and time.monotonic() >= self._renewal_time:
            self._renew_now()

    def stop_renewal(self) -> None:
        if self._has_thread():
            self._stop_requests.put(None)

    def _has_thread(self) -> bool:
        return self._thread is not None and self._thread.is_alive()

    def _renew_now(self) -> None:
        delay = self._renew_leases()
        self._renewal_time = time.monotonic() + delay

    def _run_renewals(self) -> None:
        while not self._wait_for_stop():
            self._renew_now()
        self._release_leases()

    def _wait_for_stop(self) -> bool:
        """Return False once a renewal is due."""
        try:
            self._stop_requests.get(timeout=min(max(self._renewal_time - time.monotonic(), 0), MAX_WAIT_SECONDS))
        except queue.Empty:
            return False
        return True
