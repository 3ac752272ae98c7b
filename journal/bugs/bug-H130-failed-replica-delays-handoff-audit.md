# The replacement of a dead disk was refused for the journal retention (H130)

Found by a model-made tester, as a regression of [L33's fix](bug-L33-late-mount-retires-only-copies.md). All nodes crashed during a drain, and one disk was dead. Its node, on an empty disk, was refused for 10 minutes at a tolerance of 0.

**Cause.** The repair gave the dead node a pending handoff, which refuses a replacement. [The audit](bug-H7-blob-repairs.md#after-a-peers-restart) that ends a handoff waits for the feed floor.
The dead node held that floor, because no other node could take its shards.

**Fix.** While a node that has been down for the repair delay has a pending handoff, no such node holds the feed floor. A write quorum of each shard must still be durable through it, and the audit and the refusal are unchanged.
The status said "wait one upload lease", and now says a few minutes: the repair delay, a conflict window and a collection.

**Rejected on paper.** Comparing the replicas' durable versions with the handoff's version: a bundle of that version can still commit for a conflict window. Abandoning the replica when an empty node asks to join: the leader keeps no such request.

**Cost.** Such a node that returns on its own disk copies its shards instead of following the log.

**Test.** `TestFailedReplicaDoesNotDelayTheAuditOfItsHandoff` fails without the fix. The tester's script needs a crash during the moves. In the two runs that met that window, the earlier build still refused the node after 30 s.
The new one admitted it in 6 and 7 s, in two runs with the same shard and group counts at the crash.
