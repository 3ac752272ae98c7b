# Locks on disjoint prefixes starved a write that spans them

**Found by** a model-made test of recent fixes. Each of 8 subfolders `acme/team-N/` had a plain writer and a worker that repeated a `Transact` of 3 s.
This is a regression: before prefix locks, none of these writes failed.

| Write | Result | Reproduction script |
|---|---|---|
| Delete of the absent `acme/tmp-`, or one put in each subfolder | 1 or 2 commits and 2 timeouts in 25 s, against about 240 commits | `disjoint-locks-starve-unrelated-delete` |
| `mv -r acme/` | 7 to 13 s, against at most 1.1 s; 5 of 24 failed. With `--timeout 60s` one failed after 108 s | `recursive-move-starves-beside-subfolder-locks` |

**Cause.** Only overlapping locks share a [period](bug-H8-overlapping-locks.md), so no moment need come at which all are free. A refused write keeps no position.
The [tombstone](bug-H8-tombstone-livelock.md) of `acme/tmp-` has the scope `acme/t`, so those locks block it too. `LimitRetriesToTimeout` is checked only between attempts.

**First fix, since removed.** `Transact` without a recursive write locked only after an attempt of at most 0.5 s. A slower function then lost every conflict to a writer in a subfolder,
and slow recursive writes or direct calls of `TakeTurn` still caused the starvation.

**Fix.** Slow functions lock again.

| Change | Reason |
|---|---|
| A waiter that no single lock covers sends a barrier with a summary of its keys to every node. Each overlapping lock ends within 8 s of its start, and new long ones wait for that | The retry may reach any node, and may have another id |
| Only principals that have held one of those locks wait | Otherwise a write of root across two tenants would let one delay the other |
| A locked folder does not block tombstones; only a locked key or partial name does | Only a destination key depends on them |
| The hold, which is the priority, grows beyond 8 s by the time lost under a lock | Functions of 4 s or more all tied at 8 s |
| A commit's wait for locks does not count toward the 8 s above which a transaction takes no lock | A blocked transaction lost its lock and its priority |
| A lock of at most 1.5 s begins in the cooldown | After it, a move from `Begin` would compete with longer locks and lose |
| `LimitRetriesToTimeout` counts from the first retry, not the first abort | Beside functions of 6 s, a simulated move used up its timeout with one retry |

| Rejected option | Reason |
|---|---|
| A write that several periods block proceeds after 2 s | A stream of them would abort two slow moves forever |
| One period for each top-level prefix | Unrelated recursive writes would wait for each other |
| Strict arrival order of writers and locks | A writer could wait for two locks in sequence, which exceeds its default timeout |

**Cost.** Writers again wait for slow functions, up to about 8 s. A lock request can wait 9.5 s, and a barrier can shorten another principal's lock. A barrier takes one message to every node.
A function of over 8 s still gets no lock, since the writers would time out. Transactions that have lost more time go first, so beside functions of 6 s a move exhausted a `--timeout` of 10 s in one of 50 simulated runs, which is [since fixed](bug-H8-lock-waits-and-order.md).

**Tests.** `TestPartialNameDeleteCommitsBesideDisjointLocks`, `TestMoveOfTheirParentCommitsBesideDisjointLocks` and `TestPutsCommitBesideSlowTransactionsWithoutRecursiveWrites` were expected failures.
See also `TestSpanningWritesAndSlowTransactionsAllCommit`, `TestSlowReadersOfSubfoldersDelayNoWriteThatSpansThem` and `TestBarrierBoundsLaterLocksAndDelaysNoOtherPrincipal`.
Both scripts pass: 238 deletes and 61 spanning puts committed, the slowest in 3 s, and 8 moves took 0.1 to 8 s. With `overlapping-locks-starve-writers`, no put failed and the workers committed 13 times.
