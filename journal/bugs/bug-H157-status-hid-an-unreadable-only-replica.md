# The status did not name the only correct replica when it was unreadable (H157)

A model-made tester reported it as a lead. After [L131's fix](bug-L131-log-trimmed-past-unreadable-replica.md), such a replica holds the feed floor without a limit. The status said "wait for the repair", and named neither the node nor the growing log.

**Cause.** Only `ComputeFeedFloor` read the report's `UnreadableRanges`.

**Fix.** If all other replicas lack keys in a range that a node cannot read, the status names that node, the growth of the log and the bundles, and the steps for temporary and for permanent damage. The feed floor is unchanged.

A second tester found that the first form also advised the removal of a node that served all its objects, since one with a damaged journal reports every range as unreadable. The ranges that a node holds no longer count.

**Limit.** The shards' summary below that sentence still counts the node's attempts to copy as a repair, and the sentence about different objects still advises against a removal.

**Tests.** `TestUnreadableOnlyCompleteReplicaIsNamed` fails without the fix. In one simulator run with a quarantined store on three nodes, the sentence appeared, and the removal succeeded with `--force`, which its first refusal named. The second tester saw it on real processes.
