# The history that the operator had given up prevailed

Found by a model-made test of membership, in [the fix for two leaders after a recovery](bug-operator-2-recovery-leaves-two-leaders.md). A recovery from an old image had left two sets of voters, each a quorum.
In both cases, 20 of 20 acknowledged puts got 404 from a healthy cluster.

| Case | Cause |
|---|---|
| The operator returned to the later voters, and removed the recovered ones. Those started again, and the cluster rewound into their history | A recovery always prevailed over a history without one |
| After a power loss, the abandoned voters started first. The recovered nodes rewound into their history, one by one | Only a node with a leader compared the histories. Any other adopted each confirmed set of recoveries |

## Fix

Every adoption of a confirmed set now compares the histories. Each ranks by the last command that chose it: a recovery that took effect, or the removal of a voter that the other
history's recovery forced. The map records the time of the last removal. A removed node that loses the comparison stops, and keeps its files.

A node also never follows a recovery all of whose voters its map has retired, even a later one (`TestRecoveryOfRemovedNodesDoesNotRewindTheirFormerCluster`). Both sides then keep running, and it logs an error.

Letting any removal prevail was rejected on paper: a dropped history may have removed a voter before the operator recovered from its image.

## Evidence and cost

`TestRemovedNodesDoNotImposeTheirRecovery` and `TestAbandonedVotersThatStartFirstDoNotUndoARecovery`. The reproduction scripts `removed-nodes-rewind-the-cluster` and
`abandoned-voters-undo-a-recovery` pass. The order relies on the wall clocks of two leaders. A recovered node whose side never regains a leader stays fenced until a recovered voter is removed.
