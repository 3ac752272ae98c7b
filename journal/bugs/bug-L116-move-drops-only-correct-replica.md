# A drain dropped the only correct replica, which was then removed (L116)

Found by a model-made tester of [L94's fix](bug-L94-only-correct-replica-is-retired.md). Two replicas lacked keys. The operator lowered the fault tolerance to 0, and drained and removed the third without any flag.

**Cause.** A move without a joining node copies nothing, so no probe checked its sources. The removal then protected only members of the shard.

**Fix.** No move starts or ends if its remaining replicas all lack keys that a leaving member may have. A shard that shrinks drops the lacking replicas first. A node that has left a shard and still holds the only complete copy is not removed or replaced.

**Cost.** Such a drain waits until it is canceled. The shard then shrinks to the correct replica, and a second drain can copy it.

**Tests.** `TestNoMoveDropsTheOnlyReplicaThatLacksNoKeys` and `TestFormerReplicaWithTheOnlyCompleteCopyIsNotRemoved` fail without the fix. On real processes with planted stores, the removal was refused and all documents stayed readable. The tester's script, with the damage of 0.5.0, passed in its one run.
