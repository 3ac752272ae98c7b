# The only correct replica was retired without `--accept-data-loss` (L94)

Found by a model-made tester, as a gap in [L87's fix](bug-L87-two-wrong-replicas.md). Two replicas were recorded as lacking keys. The third started once on an unmounted volume, or was removed while it was down.
Both were accepted, and the node then advised emptying its disk, which had the only copy of 20 objects.

**Cause.** The record reached only the probes between replicas. The leader counted the wrong replicas as copies.

**Fix.** Each node reports its lacking ranges. A removal or a replacement is refused if every other running replica of a shard lacks keys of one range.

**Rejected.** Omitting those ranges from the held ones: that would hold the feed floor, and fill the disks.

**Cost.** One field of the report, which is empty unless replicas differ. A leader of 0.5.0 ignores it.

**Later fixes.** The wrong replicas [refuse reads and lower the tolerance](bug-W135-lacking-replica-answers-reads.md), and [no move drops the correct one](bug-L116-move-drops-only-correct-replica.md).

**Tests.** `TestOnlyReplicaThatLacksNoKeysIsNeitherRemovedNorReplaced` and `TestReportHasTheLackingRanges`. They fail without the check of a removal, without that of a replacement, and without the field. The tester's script passed in its one run, with the unmounted volume. Its form with `cluster remove` was not rerun.
