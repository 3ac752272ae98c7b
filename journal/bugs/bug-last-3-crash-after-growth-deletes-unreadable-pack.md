# A crash after growth deleted a pack that returns EIO

A model-made test of [the fix for read errors](bug-L11-read-errors-delete-data.md) made the pack of a running single node return EIO, and added two
nodes. The status reported 13 chunks without another copy. After SIGKILL and a restart, the node deleted the intact pack: 13 of 20 bodies were on no disk,
and the status was healthy (2 of 2 runs; no loss without EIO). One run with three nodes, in which the other holder's disk was replaced before the crash, lost
13 too. With 0.3.0 a read fails as well, but the bytes stay on the disk.

**Cause.** `updateUnindexedQuorum` stored the earlier write quorum only for unindexed segments, and not for damaged items. The replay after the crash turned the
pack into an unindexed segment. It got the current quorum of 2, so one holder with unreadable data counted as proof of another copy.

**Fix.** The node stores that quorum for as long as it has any unreadable data. That costs one small file. Both variants of the reproduction script pass. No independent test has tried to break this fix.

**Test.** `TestCrashAfterGrowthKeepsAnUnreadablePack` fails 10 of 10 times without it. Its first form raised the quorum without a move, and still failed: the fix relies on the move's copying to find the
damage before the quorum rises. The planner changes a quorum only at the end of a move.

## Other triggers

| Trigger | With the first fix | Test |
|---|---|---|
| The index is rebuilt at the restart | No loss | `TestIndexRebuildAfterGrowthKeepsAnUnreadablePack` |
| A bundle segment instead of a pack | No loss | `TestGrowthKeepsAnUnreadableBundleSegment` |
| f rises while one holder is down and the other has EIO. The first returns with EIO, and counts against the new quorum | Loss | `TestQuorumRiseDuringAnOutageKeepsUnreadablePacks` |
| One start sees no error and removes the stored quorum, and the next one sees it again. A later model-made test found this | Loss | `TestStartWithoutAReadErrorKeepsTheEarlierQuorum` |
| The other holder has lost its copy without a trace | Loss | `TestUnreadableSegmentsAreKeptAfterAnUnnoticedLossOfTheOtherCopy` |

Each repair of the counting had left another gap, so counting no longer removes a file that returns EIO. It only ends the report. The file stays, and is
read again, until [an exact proof](bug-last-2-two-damaged-headers-never-heal.md) or the bundle floor releases it. Holders with unreadable data also
adopt each other's lower quorum, and keep it until they have sent their items to a write quorum, which keeps the report in the third and the fourth case. Both variants of the reproduction script
`record-1-restart-forgets-earlier-quorum` pass. That costs the file's space for one upload lease, and one field in an RPC.

In the last case, which has two faults at f = 1, the status is healthy while the errors last. The handoff of a group that the node leaves still relies on counting.
