# H56 and H57: one dead node filled the other disks

**Found by** a model-made tester, as further triggers of H18. The bundle logs grew until every put got `no_space`, and deletes could not help.

| Id | Trigger | Cause | Fix |
|---|---|---|---|
| H56 | One of three nodes dies, and the others have less free space than 10 minutes of bundles | A silent replica held the feed floor for the journal retention, whatever the disks had left | It is given up after the read window once a storage node has less than twice its reserve. Where the write quorum needs every replica, its shards move then, also within the repair delay |
| H57 | The only storage node of the second zone dies, beside a voter in a third | The floor required two zones, because the dead replica still counted as one. No time limit applied to that | A failure domain is required only while it has a storage node that is not given up |

**Why H57's fix is safe.** New bundles are then in one zone anyway, so keeping the log protects nothing. If another node of that zone runs, the floor still waits for the repair onto it.

**Rejected.** Giving a replica up as soon as space is short: each restart of a node in a nearly full cluster would then need a full copy.

**Cost.** A node that returns after it was given up copies its ranges.

**Tests.** `TestAbsentReplicaHoldsTheFeedFloorWhileTheDisksHaveSpace`, `TestAbsentReplicaOfAWriteQuorumIsReplacedOnceADiskIsShortOfSpace`, `TestFeedFloorRequiresAZoneOnlyWhileItHasAStorageNode`.
