# Two wrong replicas copied from each other, and the collector swept with their marks (L87, W85)

Found by a model-made tester of the fix of [W84](bug-W84-emptied-replica-not-detected.md). On 0.5.0, [L30](bug-L30-wrong-replica-deletes-bodies.md) emptied one replica, and a replacement of another node copied from it.
After the upgrade both were reset, copied from each other and stayed wrong (W85). The status advised stopping both, which left three nodes without a leader.
While the correct node was stopped for 10 s, the collector swept 20 chunks that only that node referenced, and the problem left the status (L87).

**Cause.** A comparison was valid for one cycle only. Two equal wrong scans satisfied `minScanCount`, and a transfer took any replica as its source.

**Fix.** After a comparison the leader sends each node that scanned a record: the ranges that differ, and those in which this node has fewer keys than another.
The node stores it in `shard/difference`, and returns it with its marks.

- No cycle sweeps while a digest or any record shows a difference. A range is cleared when all replicas of its shard have equal digests, and one of them is not recorded as lacking keys.
- A node omits its lacking ranges from every answer to a probe, and offers nothing to a node that needs the retentions. Resets, replacements, moves and releases all use that probe.
  A reset is requested only after the lacking nodes have confirmed their records.
- The status now advises replacing one node at a time while all others run.

**Rejected.** A record in the leader's memory is lost when the correct node is the leader. One in the cluster map would need `finalize-upgrade`, and the difference appears before that.
Excluded sources in `ReseedRequest`, as suggested, would not cover a restart or an operator's replacement. Requiring all scans in every cycle would stop collection whenever a node is down.

**Costs.** While a difference is recorded, no garbage is collected in any shard and no handoff is audited. While the replica with the most keys is down, that shard is not repaired.
If its disk is gone, the operator restores a backup or deletes the records. There is one new peer call and one new file, which 0.5.0 does not read. Neither is used unless replicas differ.

**Open (W86).** Two equal wrong replicas are not reset automatically, because digests cannot distinguish two replicas that lack puts from one that lacks deletes. They [refuse reads](bug-W135-lacking-replica-answers-reads.md) until the operator replaces one
(`TestKnownIssueTwoEqualWrongReplicasAreNotRepaired`). The choice of sources assumes that the replica with the most keys is correct, as it is after L30.

These limits come from reading the code, and have no test. A difference that no cycle has seen protects nothing, as when the correct node is down from the upgrade on. Retention tables and history rows are not compared.
A leader on 0.5.0 ignores the records, and a node on 0.5.0 is still a source. A record that a full disk refuses lasts only until that node restarts.
If every node lacks keys of some shard, none is reset and a new node finds no source of the retentions.

**Tests.** `TestNoSweepWithTheMarksOfTwoWrongReplicas` saw 68 swept chunks without the check, and also without the file. `TestReplicaIsNoSourceOfItsLackingRanges` and `TestResetWaitsForASourceThatLacksNoKeys` fail without the filter of probes.
`TestReplacementOfOneNodeRepairsTwoWrongReplicas` follows the new advice; it also passes without that filter. `TestDifferenceLastsUntilAllReplicasAreEqual` covers the records.
The reproduction script `reseed-copies-wrong-replica` and its control pass on real processes. No tester has tried this fix.
