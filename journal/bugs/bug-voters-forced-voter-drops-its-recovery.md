# A forced voter dropped its recovery, and led the other history's voters

Found by a model-made simulation of [a recovery of removed nodes](bug-members-2-wrong-history-prevails.md). A voter of the healthy cluster stopped with "contradicts this node's committed log".

## Cause

Two voters had just been forced, and had not yet elected a leader. They met a confirmed leader without their recovery, and dropped it, since they had seen nothing beyond it.
That removed the fence. They then elected a leader in a term above that of the cluster.

## Fix

A voter that a recovery has forced gives it up only through a rewind, which deletes its Raft state. A removed one stops.

## Evidence and cost

`TestRecoveryOfRemovedNodesDoesNotRewindTheirFormerCluster` failed in 1 of 36 runs of its cases before, and in none of 60 after. Such a voter restarts in its process.
