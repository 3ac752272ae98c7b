# KH7, KH8: the backlog of an outage or an overload failed further transactions

Model-made runs on [separate machines](../failures-at-peak.md) failed 31,000 to 69,000 transactions after a restart of all nodes, and hundreds of thousands on [starved hosts](../release-clusters.md).
Five causes were found, in the simulator and on three processes. **KH7's are fixed. KH8 is partly open.** The runs on separate machines were not repeated.

| Cause | Fix | Test, and its figure before and after |
|---|---|---|
| Without a leader no replica is current, so the whole backlog waited for its snapshot without a turn, and then aborted each other | Such a read waits for the leader, and up to 1 s for its replica | `TestBacklogOfARestartOfAllNodesTakesTurns`: 390 attempts for 200 transactions, and about 350 with only this fix |
| A hedge shares the turn of its call, and its cancellation ended that turn | The turn ends with the last copy of its request | The same: 200 |
| A refused call needs the retry budget, and a new one does not. New calls took the capacity, and the oldest expired, also beside spare capacity | The client passes each attempt to the refused call of that home and tenant with the earliest deadline. Once the refusals stop, each success releases one more | `TestBacklogOfAnOutageCommitsBeforeNewerTransactions`: 551 of 3,500 failed, then none |
| The home admitted transactions that had no time left, and a retry stated its initial timeout | Each attempt states the time left, and must be expected to end within half of it | `TestOverloadWithShortDeadlinesKeepsItsCommitRate`: 260 commits, then about 1,700 |
| A node limited its transactions only above 45% utilization, which a starved process never reaches | A run queue of 1 ms also counts | `TestProcessWithALongRunQueueIsBusyAtALowUtilization` |

**Wrong guesses.** That the backlog was too large for the capacity: the arrivals of later seconds had a median of 1 s while older ones failed. That folders lost their turns after the outage: the workload had emptied them, so they were only read.

**Rejected.** A larger retry budget, which adds load when there is least room. Ordering all refusals: one hot folder or one large listing would then absorb the attempts of its tenant. So only the refusal of the turn slots counts.

**Cost.** During an overload, all transactions of a tenant wait about equally long, where some were fast and others failed. One with under 1.5 s left is served last. Other clients than Go's take no turns, and are unchanged. No format changes.

## Runs on processes

Three nodes of one processor, on a 32-core machine with a load average of 50 to 100. The builds ran at the same time. These single runs are too noisy for more than a direction.

| Load | Earlier build | With the fixes |
|---|---|---|
| 1,500/s, all nodes killed for 4 s; without commits for 6 to 9 s | 9,060 failed (with the first two fixes), and 11,494 | 1,754 (with the first three), and 7,372. In the second pair the nodes hardly reached the offered rate |
| 7,000/s with a timeout of 2 s, at a capacity near 3,400 | 2,701/s | 3,026/s |
| 3,500/s with that timeout, all nodes on one core, at a capacity near 2,400 | 960 and 811/s | 993 and 912/s |
| 5,000/s on that core | 456/s | 41/s, on a core of which other processes took half |

## Open

On starved nodes, an overload with short deadlines still commits under half of the capacity. The client sends each new transaction, and refusing them takes the processors
(`TestKnownIssueClientSendsItsWholeExcessToASaturatedHome`). A turn slot also expires after 200 ms, while commits took 324 ms, so the home admits too many. The small namespace of those runs
understates their rate: a sixth of the transactions found their folder empty. A limit on each client's first reads in flight was not tried, for lack of a quiet machine to measure its effect on failovers.

An outage that is longer than the callers' deadlines fails their transactions in any order. A restarted voter still replays its conflict window. Many slow functions under range leases were not tried.
