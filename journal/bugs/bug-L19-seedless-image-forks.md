# An image of a sole voter led a second cluster

The manual admitted it, and a model-made test reproduced it. The first node of a cluster had no `--join`. After growth to three it started on an image from
before, while the others were down, served old data and acknowledged commits that were later discarded.

## Cause

That image, its command line and its silent network are exactly those of a one-node cluster after a restart, which must serve. Only the command line can differ.

## Fix

`ValidateChange` refuses a join, a cancelled drain or a configuration that gives a sole voter further voters, unless one of its seeds is another member. On an
old image it then waits for that seed. Admitting the nodes without votes was rejected, because three nodes would silently tolerate no failure.

A model-made test of the fix forked a cluster through a seed that was draining, and through a member that answered from an emptied disk. Neither counts now
(`TestDrainingSeedAllowsNoGrowth`, `TestEmptiedSeedDoesNotAdmitOldImage`). An emptied seed that the image does not know as a member still counts, since it
looks like a node that is about to join.

Another model-made test drained the sole voter and canceled the drain, after which the check saw only the next leader's seeds. An interrupted removal did the same.
The map now marks a node that gives up the only vote without a seed. Until it reports one, its drain cannot be canceled, and the cluster cannot grow unless it is draining
(`TestFormerSoleVoterNeedsASeedToCancelItsDrain`, `TestInterruptedRemovalOfASeedlessVoterAllowsNoGrowth`). Refusing the drain itself was rejected, since it would restart a node
that is about to leave. A copy of the reproduction script `drain-bypasses-seed-check` that expects the refusal and adds the seed passes.

Two more cases remain, by the same argument. The operator may remove the seed again. And all three or more voters of an earlier configuration may return on images of it,
without a newer seed. Closing that would demand a restart of the voters before each change of the voters, also before a repair.

## Evidence

`TestSoleVoterNeedsSeedBeforeGrowth`. The reproduction script `seedless-old-image-forks-cluster` passes; it accepts the refusal.

## Cost

A node that was started alone restarts once before its cluster gets a third node.
