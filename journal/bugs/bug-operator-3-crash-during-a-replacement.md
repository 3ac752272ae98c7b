# A crash during a replacement ended the cluster

Found by a model-made test of the operator's tools. One voter's disk was lost, and the others were killed just after they had admitted its replacement. There was no leader, and
`cluster recover` was refused.

The new node had its map without a log position, and the restarted voters fetched that map from it. So no node could show that the retained log had it.
[The position in the admission](bug-H2-intact-data-without-a-leader.md), which `TestRecoveryAfterAPowerCutDuringAJoin` tests, fixes this too. The reproduction script
`crash-during-replacement-ends-cluster` passes.
