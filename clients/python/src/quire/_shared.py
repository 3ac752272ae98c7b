"""Lets threads share equal calls."""

import os
from collections.abc import Callable
from concurrent.futures import Future

from quire._errors import QuireError


class SharedCalls:
    """Runs at most one call for each key. A forked process ignores those of its parent, whose threads it lacks."""

    def __init__(self) -> None:
        # The result of a future is the call's error, or whether it has completed.
        self._futures: dict[tuple[int, str], Future[QuireError | bool]] = {}

    def is_running(self, key: str) -> bool:
        return (os.getpid(), key) in self._futures

    def run_call(self, key: str, function: Callable[[], None], timeout: float | None = None) -> None:
        """Run function, or wait up to timeout seconds for the running call of key and raise a copy of its error."""
        own: Future[QuireError | bool] = Future()
        process_key = (os.getpid(), key)
        result: QuireError | bool = False
        try:
            # setdefault is atomic.
            while (running := self._futures.setdefault(process_key, own)) is not own:
                if isinstance(shared := running.result(timeout), QuireError):
                    raise type(shared)(shared.code, shared.message)
                if shared:
                    return
            function()
            result = True
        except QuireError as error:
            # Callers change the code of an error.
            result = type(error)(error.code, error.message)
            raise
        finally:
            if self._futures.get(process_key) is own:
                del self._futures[process_key]
                own.set_result(result)
