# A move completed onto a removed node

Found by a model-made test of the operator's tools. `drain A`, `drain A --cancel` and `remove B` within a second left 23 to 35
of 60 bodies unreadable.

## Cause

The drain started moves that only dropped A from the groups of A and B. Such a move counted as complete once the lowered write
quorum equalled its target, whether or not the remaining member still existed. The rule that aborts it ran only afterward.

## Fix

A move does not complete while that would leave a running member's copy to a node that is down or retired, or give a group
whose running members cannot supply its data. It is aborted and planned again. `ValidateChange` refuses any map, also the
planner's, that leaves a shard or a write quorum on retired nodes only. A removal also counts a joining node as a possible last
holder, and relies on no stalled disk (`TestRemovalReliesOnNoStalledDisk`). Refusing removals during moves was rejected: a node that dies has the same effect, and a large cluster is rarely without a move.

## Evidence

`TestMoveDoesNotCompleteOntoRemovedNode` and `TestRandomCommandsKeepQuorumAndData` fail without the fixes. `TestRemovalAfterCancelledDrainKeepsBodies`
runs the same commands on a simulated cluster, but passed without the fix in the one run that was made. The planner's model passes each map
through `ValidateChange`. The reproduction script `move-completes-onto-removed-node` passes.

## Cost

A drain waits while a member that would keep the data is down.
