# Partial connectivity stops commits or searches

**Found by** a model-made test of membership. **Open**, except for the join.

| How it shows | Cause | The fix to try | Tests |
|---|---|---|---|
| The leader reaches a quorum of voters, but only 2 of 4 or 3 of 9 nodes. It keeps its role, and the connected majority commits nothing | The sequencer refuses commits without a majority of the nodes, and never hands over | Transfer the leadership to a voter that reaches such a majority | `TestKnownIssueLeaderThatReachesOnlyOneOfThreePeersKeepsItsRole`, `TestKnownIssueLeaderThatReachesOnlyVotersKeepsItsRole` |
| A member's port begins to refuse connections, while the member can still open its own. Every search of the whole store fails with `index_unavailable` | Its heartbeats arrive, so it counts as up and keeps its index partitions | Count a node as up only while the leader can also dial it | `TestKnownIssueMemberThatBecomesUndialableStopsSearches` |

The reproduction script `leader-without-node-majority-stays` still fails.

## A port that is closed at the join: fixed

The leader now dials a node before it admits it (`VerifyAddress`), which came with [the check of every map change](bug-L2-join-retires-running-member.md).
`TestJoinOfAnUndialableNodeStopsNoSearch` and the reproduction script `undialable-node-stops-service` pass.
