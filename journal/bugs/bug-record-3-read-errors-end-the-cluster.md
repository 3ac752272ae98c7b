# Transient read errors on two followers ended the cluster

Found by a model-made test with recorded random faults. A few reads of the outcome files returned EIO on both followers of three. Afterwards no leader was ever elected, and each
voter advised a restore, although the leader's files were intact.

## Cause

A follower with a damaged state discards its log, and is marked as damaged until it has caught up. Both followers had that mark when they restarted again. The mark did not say how much was lost,
so the recovery rule assumed that the two had committed entries by themselves. Only a leader could clear the marks.

## Fix

The mark now has a bound: a log that reaches that position has every committed entry that the voter has lost. It is the lower of the last entry of the damaged log, if no damage
follows that, and the floor with which the voter was admitted. It is stored before the log is discarded. A damaged voter counts like an intact one once another voter's log reaches its bound.

Letting `cluster recover` override the marks was rejected, since it would need an operator and could drop commits.

## Evidence

`TestIntactVoterRepairsADamagedMajority`, `TestPowerCutDuringTheRepairOfTwoVoters` and `TestLaggingVoterDoesNotRepairADamagedMajority`. The reproduction script
`transient-read-errors-end-cluster` passes in both of its scenarios. The cost is one field in the log's metadata. A mark from an earlier release has no bound.
