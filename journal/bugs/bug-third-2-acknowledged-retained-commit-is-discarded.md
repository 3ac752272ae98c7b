# A recovery discarded an acknowledged commit that its log retained

Found by a model-made test of [the fix for retained entries that never committed](bug-L18-recovery-fences-holders.md). The log of an old image ended with an acknowledged commit.
The dropped history had two elections, the second after the read window. After the recovery, the object was not found.

## Cause

The list of term ends dropped each term below the read floor, on the assumption that no replica can return there. A replica whose stored floors are lower can. Without a shared term, the replicas rewound to a version below the commit.
The leader then took their lack of it as proof that none had applied it.

## Fix

The list keeps the last 32 terms, whatever the floor. A node whose terms still prove neither that it had the last retained commits nor that it had others leaves a marker file, and the leader
discards nothing while a node reports one. Nodes also store their terms after the first commit of each, which proves where their history diverged.

## Evidence and cost

`TestTermEndsOutlastTheReadFloor` and `TestOnlyTheOperatorDiscardsACommitThatARewoundReplicaMayHaveApplied`. The reproduction script `acknowledged-retained-commit-is-discarded` passes.
Without a proof, the shards of such commits stay unavailable until the operator deletes the markers. A heartbeat reply carries up to 32 terms for good.
