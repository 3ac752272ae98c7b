# `cluster resume` refused acknowledged versions

Found by a model-made tester, in the first form of [the fence](bug-L38-versions-assigned-twice.md). No release had it. Three nodes were killed under load, one follower first, and the other follower's disk was emptied.
After `resume`, the last one to three acknowledged versions got `snapshot_too_old` for good, in 4 of 4 clusters.

**Cause.** The resumption's gap began where that of `cluster recover` does: at the last commit that the remaining voters can prove.

**Fix.** It begins after the last kept commit. [That entry](bug-L38-versions-assigned-twice.md#the-versions-of-the-last-kept-commits) has the case which this leaves open.
Aliases alone were rejected, since watches and transactions would still fail within the fault model.

**Test.** `TestReturnKeepsTheVersionOfTheLastCommit`. The tester's script passed in its one run.
