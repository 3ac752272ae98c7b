# W51: Python's `close()` hid the unknown outcome of a commit

Found by a model-made tester. One thread closed the client while another's commit had no response. That call raised a plain `RuntimeError` without an id, and had committed.

**Cause.** The resend met the closed pool, whose exception was no `QuireError`, so `obtain_decision` did not convert it.

**Fix.** A closed client raises `invalid_argument`, as in TypeScript, and an exception of a request that the close interrupts counts as a lost reply. Both become `outcome_unknown` after a send.
The tester's script then passed, but printed `invalid_argument`: the exception's `repr` showed the code of its construction. It now shows the current one.

**Cost.** A program that caught `RuntimeError` must catch `QuireError`.

**Test.** The conformance case `CloseDuringCommit`, which failed in Python only.
