# A restart of the voters forgot that a stopped node had the only copy

Found by a model-made test of placement. A node reported a chunk that it could not read and that had no other copy, and was stopped. After a rolling restart of the voters, the status was
healthy, and `cluster remove` without `--force` lost the body.

**Cause.** The report was only in the voters' memory.

**Fix.** The leader copies it to the node's entry in the map. That costs one map change when such damage appears, and one when it ends.

`TestNewLeaderKnowsOfTheUnreadableDataOfAStoppedNode` and the reproduction script `voter-restart-forgets-only-copy` pass.
