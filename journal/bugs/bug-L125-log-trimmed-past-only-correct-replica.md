# The log was trimmed past the only correct replica (L125)

Found by a model-made tester of [L116's fix](bug-L116-move-drops-only-correct-replica.md). Two of three replicas were recorded as lacking keys. The third was down for the journal retention while commits continued.
It returned on its own disk, and could neither follow the log nor copy from the others. They [refuse reads](bug-W135-lacking-replica-answers-reads.md), so reads of the shard stayed `unavailable`.

**Cause.** The feed floor counted the lacking replicas as a write quorum, and waited for the third only within the usual limits.

**Fix.** A replica that may have keys which all more advanced replicas lack holds the feed floor without a limit, until it is removed. So does a member without a report, as under a new leader.
A running replica that is [stuck below the floor](bug-L132-stale-report-ends-the-wait.md) does not. Without a recorded difference, the floor is unchanged.

**Rejected on paper.** Reusing `hasOnlyCompleteCopy`: it ignores lacking replicas that are down, whose last reports still raise the floor, and it is true for every replica when all lack the same range.

**Cost.** While that replica is down, the log and the bundles grow, and the audit of a handoff waits. Nothing protects it before a collection has recorded the difference, or under a leader of 0.5.0.

**Test.** `TestLastCompleteReplicaHoldsTheFeedFloor` fails without the fix. On three processes whose stores 0.5.0 had damaged, with an outage of 18 s and a retention of 10 s,
the earlier build answered 503 after the return and the new one 200. A first run of the earlier build ended in a setup error, before the tester had corrected the script. The new build also answered 200 under a leader without a report of that node, after a restart of the other two and `cluster resume`.
