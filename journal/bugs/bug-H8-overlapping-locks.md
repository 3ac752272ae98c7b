# Overlapping prefix locks starved plain writers

**Found by** a model-made test of tenants and [prefix locks](bug-H8-recursive-move-livelock.md). Eight workers repeated a `Transact` of 3 s that depends on one prefix.
No put under it committed for up to 21 s, and three failed with `outcome_unknown`.

**Cause.** Each lock was bounded, but the next began before it ended. A writer is refused after 2 s, and its retry also waits for the locks that arrived meanwhile.

**Fix.** Locks that overlap in time and prefixes share one period, which every node ends within 8 s. A lock that misses the period's first second gives up its turn and waits for the end.
After a period of 2 s or more it waits another second, in which the refused writers commit.

| Rejected option | Reason |
|---|---|
| A refused writer keeps its position | Its retry may reach another node, and the node that grants a lock does not know of it |
| Mutually exclusive locks | Prefixes have no common home, and small recursive writes would all run serially |

**Tests.** `TestPutsCommitBetweenTheLocksOfSlowTransactions` failed before. See also `TestOverlappingLocksShareOnePeriod`.
With the reproduction script `overlapping-locks-starve-writers`, no put failed, the longest gap was 4.6 s, and the workers committed 11 times. On a busy machine it made 91 puts; the tester had seen 289 before the fix.

**Cost.** A request for a lock can wait 8 s longer, and a raw `Commit` 2 s. It waits only for the locks that it found on arrival, and then gets the rest of any period that overlaps it.
So a slow transaction on a wide prefix can need more attempts beside slow ones on several of its subfolders. Writers beside a constant load of slow transactions get about one second for each period.
