# With one voter dead, a restart or a pause of another stops the cluster

**Found by** a model-made check of the known limits. **Open.**

One of three voters has been dead for 70 s, and no node can take its vote. Another voter restarts cleanly, or is suspended for 7 s. There is then no leader until the dead voter returns or an operator runs `cluster recover`.

**Cause.** After a start or a suspend, a voter cannot tell its disk from an old image. It votes again only after a leader with a quorum, or every other voter, has answered ([voter-recovery.md](voter-recovery.md), [suspend.md](suspend.md)).

**The fix to try.** While it has a quorum, the leader takes a long-dead voter without a successor out of the Raft configuration, so that the other two are all the voters.
This is untested. It must pass the model of the recovery rule first, since it must not weaken the safety against old images.

**Tests.** `TestKnownIssueVoterRestartBesideADeadVoterStopsCommits` and `TestKnownIssueVoterSuspendBesideADeadVoterStopsCommits`.
