# Locks on disjoint prefixes starved a write that spans them

**Found by** a model-made test of recent fixes. Each of 8 subfolders `acme/team-N/` had a plain writer and a worker that repeated a `Transact` of 3 s.
This is a regression: before prefix locks, none of these writes failed.

| Write | Result | Reproduction script |
|---|---|---|
| Delete of the absent `acme/tmp-`, or one put in each subfolder | 1 or 2 commits and 2 timeouts in 25 s, against about 240 commits | `disjoint-locks-starve-unrelated-delete` |
| `mv -r acme/` | 7 to 13 s, against at most 1.1 s; 5 of 24 failed. With `--timeout 60s` one failed after 108 s | `recursive-move-starves-beside-subfolder-locks` |

**Cause.** Only overlapping locks share a [period](bug-H8-overlapping-locks.md), so no moment need come at which all are free. A refused write keeps no position.
The [tombstone](bug-H8-tombstone-livelock.md) of `acme/tmp-` has the scope `acme/t`, so those locks block it too. `LimitRetriesToTimeout` is checked only between attempts.

**Fix.** `Transact` without a recursive write locks only after an attempt of at most 0.5 s, and for at most 2 s. Periods stay, for slow transactions with recursive writes.

**Cost.** A slower function can again lose every conflict to a writer in a subfolder, as in release 0.3.0. With `overlapping-locks-starve-writers`, all 1,051 puts succeeded, and no slow worker committed.

**Still open.** Slow transactions with recursive writes, and direct calls of `TakeTurn`, can cause the same starvation.

| Option considered, and not built | Reason |
|---|---|
| A write that several periods block proceeds after 2 s | A stream of them would abort two slow moves forever |
| One period for each top-level prefix | Unrelated recursive writes would wait for each other |
| A refused write joins the periods that blocked it | It is probably right, but every node must learn of it, which needs a new message |

**Tests.** `TestSlowReadersOfSubfoldersDelayNoWriteThatSpansThem` failed before, and both scripts pass.
The workers of `TestPutsCommitBetweenTheLocksOfSlowTransactions` now have a recursive write, so that they still lock.
`TestKnownIssueDisjointLocksStarveAPartialNameDelete` and `TestKnownIssueDisjointLocksStarveAMoveOfTheirParent` are expected to fail.
