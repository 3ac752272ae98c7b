# One broken link and a restart of the leader stopped the cluster

Found by a model-made review and a model-made test of membership. The link between the leader and one follower of three was broken for a minute. After a crash or a
clean restart of that leader, no other was elected.

## Cause

The leader made the follower dormant, although the third voter reached it. Only a quorum without the dormant voter can end a dormancy, and a stopping leader exited
before it had acknowledged that entry.

## Fix

Voters already query each other every second. Each answer now names the voters that it reaches and that are not recovering, and the leader makes none of those dormant.
If one is dormant from an earlier partition, a stopping leader waits for up to 1 s after its handover, until the successor has ended that dormancy.

## Evidence

`TestVoterThatOnlyTheLeaderCannotReachKeepsItsVote`, `TestLeaderRestartsWithABrokenLinkToAFollower` and the reproduction script `restart-with-broken-link-ends-quorum` pass.

A model-made test of that fix restarted the voters at both ends of the link. Neither was dormant, so each waited for the other's answer. After 3 s a recovery now
queries the missing voters through those that answer (`TestVotersAtBothEndsOfABrokenLinkRestart`; the reproduction script `rolling-restart-with-broken-link` passes).

## Cost and limit

One field in the query and one in the answer. A round of a long recovery takes up to 0.5 s more. By reading, a follower that restarts while its link is broken cannot catch up, and still becomes dormant, at [the known cost](bug-H1-dead-voter-and-restart.md).
