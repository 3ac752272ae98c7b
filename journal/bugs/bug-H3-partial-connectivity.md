# Partial connectivity stopped commits or searches

Found by a model-made test of membership.

## A leader without a majority of the nodes

The leader reached a quorum of voters, but only 2 of 4 or 3 of 9 nodes. It refused commits and kept its role, so the connected majority committed nothing.

Every voter receives all heartbeats. After two passes without a majority, the leader now asks the others, and hands over to one that hears a majority, or else to one that reaches such a voter.
Stepping down without a successor was rejected: while most nodes are dead, the operator needs a leader to remove them.

`TestLeaderThatReachesOnlyOneOfThreePeersHandsOver`, `TestLeaderThatReachesOnlyVotersHandsOver`, `TestLeadershipPassesThroughAVoterWithoutAMajority` and the reproduction script
`leader-without-node-majority-stays` pass.

## A member that cannot be dialed

A member's port refused connections while it could open its own. It counted as up and kept its index partitions, so every search of the whole store failed.

The leader dials a node before it admits it ([the check of every map change](bug-L2-join-retires-running-member.md)). It also calls each member once a second, which is the cost, and counts one as down after five
consecutive failures. Such a member still counts toward the majority that commits need, since it is on the leader's side of any partition.

`TestJoinOfAnUndialableNodeStopsNoSearch`, `TestMemberThatBecomesUndialableStopsNoSearch` and the reproduction script `undialable-node-stops-service` pass.
