# L63: an abandoned `Commit` with an id replaced a newer write

Found by a model-made tester. Callers sent JSON commits with an id to a paused follower, timed out, and wrote their keys through the leader.
When the follower continued, 22 of 80 keys got the abandoned body. The manual recommended an id to avoid the guard's 503.

**Cause.** `serveCommit` skipped the guard for every request with an id, on the theory that its caller would resolve it. Only Quire's clients do, and send `guard_version`.

**Fix.** The gateway guards every commit, unless `hasCallerGuard` shows that certification alone protects it: an id, a stated snapshot, and one of `guard_version`,
`depends_on_writes` and `write_group`. The snapshot is part of the rule, because a `guard_version` beside a fresh snapshot was a second way to the same loss:
the certifier checks the later of the two. The refusal leaves the id undecided. A conflict decides it, so the gateway does not plan such a request again.

Defaulting `guard_version` to the snapshot was rejected. It does nothing without a stated snapshot, and with one it would refuse every blind write of a contended key.

**Cost.** Such a commit gets 503 if it takes over 1 s and its key is written meanwhile. Its record gains the guard version and the tombstones above its keys, as one without an id has.
The throughput was not measured. No format changes, and a node of 0.5.0 keeps the bug. A request that a proxy delays as a whole still needs `guard_version`.

**Tests.** `TestStalledCommitWithAnIDUndoesNoNewerWrite`, whose four cases failed before. The reproduction script `late-commit-with-id-undoes-newer-write` lost 0 of 80 keys, twice.
