"""The exception of all failed calls."""

from quire.v1.quire_pb2 import Outcome


class QuireError(Exception):
    """A failed call. Only the codes outcome_unknown and outcome_expired mean that it may have committed."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        # After a commit request: the arguments of Client.resolve_outcome, and the decision if one is known.
        self.transaction_id = ""
        self.snapshot = 0
        self.outcome: Outcome | None = None

    def __repr__(self) -> str:
        # A commit changes the code after the construction, so args may understate the effect.
        return f"{type(self).__name__}({self.code!r}, {self.message!r})"

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
