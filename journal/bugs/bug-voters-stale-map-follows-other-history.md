# Storage nodes with a stale map gave up a history that still had voters

Found by reading [the rule for replaced voters](bug-third-1-recovery-strands-storage-nodes.md), and reproduced by a model-made simulation. All storage nodes were down while two votes moved.
The former voters were recovered from old images. The storage nodes started while they reached only those, and rewound into their history, so the current voters lost every shard.

## Cause

`areVotersReplaced` took the voters of the node's own map for the current ones.

## Fix

The node also probes its other members and its unknown seeds. It does not follow while one has a newer map of its history, or while the silent ones could be a quorum of voters.

The test then still failed in 2 of 50 runs. Before their election, the forced voters had merged the storage nodes' recovery into their set, so their history seemed to include it, and the rule was never asked.
`mayFollowHistory` now compares the version gaps, whose ends are random, instead of the ids of the recoveries. The case `merged=true` delays that election.

## Evidence and cost

`TestStorageNodesWithAStaleMapKeepTheirHistory` failed before. With more than f silent members, the operator must start them or create a [choice file](bug-voters-advice-destroys-shared-objects.md).

A node cannot know of voters that joined after its map and are not among its seeds. Nor can it tell a recovery of its own voters from one of voters that were removed while it was down,
unless it reaches a newer map. It follows in both cases, which belong to [the open issue of later voters](bug-operator-2-recovery-leaves-two-leaders.md#open).
