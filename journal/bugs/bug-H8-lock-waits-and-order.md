# Waits for prefix locks exhausted the retry timeout

**Found by** model-made tests of [prefix locks](bug-H8-disjoint-locks.md). Beside functions of 6 s in its subfolders, a recursive move failed after three attempts.
One of four workers with functions of 7.5 s on one folder did not commit within 55 s.

| Cause | Fix |
|---|---|
| The retry timeout counted the waits for older lock holders | During the first 16 attempts with a lock plan, only the function and the transfers count |
| A conflict response without a key, as a resent commit gets, made the next attempt run without its lock | It keeps the lock and raises the priority |
| The priority omitted the wait in `TakeTurn`, so a worker that had just committed could overtake | It grows by all time since the previous conflict |

In simulated runs of the four workers, one waited for up to 96 s between two commits before, and up to 73 s afterwards. The fourth still first commits after about 56 s:
three attempts without a lock, and four in sequence, take that long. Some lock periods end without a commit at 7.5 s. Neither a shorter join window nor skipping the holder's wait for turns changed that, so both were dropped.

**Cost.** A move that can never commit fails after 16 attempts or its timeout, whichever is later. The limit is needed because a client cannot tell a loss to an older holder from a lock that misses a writer.
So a move behind more than about 14 older holders of one folder can still fail. In a simulation it committed behind 16 workers, and mostly failed behind 24: `TestKnownIssueMoveBehindManyLockHoldersExhaustsItsAttempts`.

**Tests.** `TestWaitsForLocksDoNotExhaustTheRetryTimeout` was an expected failure. See also `TestLockPriorityGrowsWithTheWaitAndQueuedAttemptsAreBounded`.
With the reproduction scripts `recursive-move-starves-beside-subfolder-locks` and `overlapping-locks-starve-writers`, all 8 moves and all 439 puts committed.

## Open: a function of over 8 s loses every conflict

A serializable transaction that writes commits only if nothing that it read was written between its snapshot and its commit. Beside a steady writer, that writer must therefore wait for the whole function.

| Rejected option | Reason |
|---|---|
| A longer lock | Writers would exceed their default timeout of 10 s |
| A lock for the last 8 s | A write before it still conflicts |
| Ordering the transaction at its snapshot | Readers and the feed have already seen later versions without it |

The error that ends such a call was often only `context deadline exceeded`. It now names the attempt's duration, the limit and the way around: `TestErrorOfTransactionAboveTheLockHoldNamesTheCause` failed before.
`TestKnownIssueTransactionAboveTheLockHoldLosesEveryConflict` remains.
