# The history that the operator had given up prevailed

Found by a model-made test of membership, in [the fix for two leaders after a recovery](bug-operator-2-recovery-leaves-two-leaders.md). A recovery from an old image had left two sets of voters, each a quorum.
In both cases, 20 of 20 acknowledged puts got 404 from a healthy cluster.

| Case | Cause |
|---|---|
| The operator returned to the later voters, and removed the recovered ones. Those started again, and the cluster rewound into their history | A recovery always prevailed over a history without one |
| After a power loss, the abandoned voters started first. The recovered nodes rewound into their history, one by one | Only a node with a leader compared the histories. Any other adopted each confirmed set of recoveries |

## Fix

One rule now precedes every adoption of a confirmed set. A node follows no recovery of a voter that its map has retired, and never gives up a recovery that took effect.
A node that the other history has removed stops, and keeps its files.

A first fix ordered removals and recoveries by wall clocks. A simulation then showed that a later recovery from images of removed nodes still rewound the cluster.
A second one kept the clocks for two histories with a recovery each, and so discarded one of them. Nothing proves which of those the operator meant to keep, so they now stay apart, and the status of each names the other.

## Evidence and cost

`TestRemovedNodesDoNotImposeTheirRecovery`, `TestAbandonedVotersThatStartFirstDoNotUndoARecovery` and `TestRecoveryOfRemovedNodesDoesNotRewindTheirFormerCluster`. The reproduction scripts
`removed-nodes-rewind-the-cluster` and `abandoned-voters-undo-a-recovery` pass.

Such histories stay apart until the operator [chooses one](bug-voters-advice-destroys-shared-objects.md), or [replaces the voters of one](bug-third-1-recovery-strands-storage-nodes.md)
(`TestHistoriesWithTheirOwnRecoveriesStayApartUntilOneIsEmptied`, `TestNodeWithoutALeaderKeepsItsOwnRecovery`).
