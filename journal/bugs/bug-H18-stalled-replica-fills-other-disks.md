# At f = 2, one stalled disk filled all others (H18)

Found by a model-made tester. On five nodes, one replica's disk stalled, and the bundle logs of the others grew until puts got `no_space`. Nothing moved.

**Cause.** From f = 2, the feed floor needs every replica of a shard. The planner replaced a stalled replica only once it was below that floor, which it held back itself.

**Fix.** A replica whose stalled or full disk has kept it a read window behind is unfit, whatever the floor. That is the moment at which the floor gives it up at f = 1. Lowering the floor's quorum was
rejected, since it would weaken durability. The cost is a move after such a stall, also within the repair delay. Without a spare storage node the logs still grow.

`TestStalledReplicaThatHoldsTheFeedFloorIsReplaced` fails without it. The reproduction script `stalled-disk-of-five-fills-other-disks` passes.
