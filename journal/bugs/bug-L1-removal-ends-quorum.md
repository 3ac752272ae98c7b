# A removal of the leader ended the quorum

Found by a model-made test of the operator's tools. `cluster remove` of the leader of three healthy nodes, or of five during
a drain, exited with 0, and the cluster never had a leader again. `cluster recover` refused.

## Cause

The map retired the node at once, while it was a Raft voter. That left fewer desired voters than voters, so the leader removed
one, and it chose a running member before the retired one. The retired process then stopped, as one of two voters.

## Fix

- `placement.ValidateChange` checks every map before it is proposed: the quorum among the members that remain, the copies,
  the majority of nodes and the fault tolerance. The Raft configuration is frozen between that check and a retirement.
- A running voter hands over its vote first, and is retired once Raft has removed it. Before a removal the leader asks each
  node directly, since a heartbeat may be 2 s old.
- A dead, replaced or forcibly removed voter is retired at once. Raft removes a retired voter before any other, and does not
  count it toward the quorum of the next configuration.
- `cluster recover` continues with exactly half of the voters if the others are retired or have lost their disks. Every
  quorum included one of that half, so it has every commit. This recovers a cluster that an earlier release left stuck.

Rejected: refusing to remove a running voter, which the manual allows; and letting a retired process vote until Raft
has removed it, which does not help an operator who has emptied that disk as its message asks.

The new test first failed for another cause. A former voter that was promoted again took the age of its old heartbeats for the
silence of every member. Two wrong guesses came first: that it had no reports, and that its applied map knew of its demotion.

## Evidence

`TestVoterRemovalOrder`, `TestRemovalOfRunningVoterKeepsQuorum`, `TestRemovalOfLeaderDuringDrainKeepsQuorum`,
`TestForcedRecoveryContinuesWithHalfOfTheVoters`, and `TestRandomCommandsKeepQuorumAndData`, which passed 200 seeds. The
reproduction script `remove-leader-during-drain` passes. In `remove-leader-ends-quorum` the removal is now refused because it
lowers f; a copy that expects that, states f = 0 and removes the leader passes.

## Cost

The removal of a running voter takes a Raft catch-up and up to three configuration changes longer: about 100 ms in simulation.
It is refused while no running node can take the vote.
