# A turn was granted at an expired version

**Found by** model-made runs of `TestRandomImagesAcrossMembershipChanges`: 2 of 596 seeds ended with `expiry: snapshot 0 was refused as too old`.

**Cause.** A node on an old disk learns the read floor from the leader's heartbeat reply, and learns that its replica lags from a follower's
feed. In between it counted as current, and granted a turn at its own applied version, which was below the floor.

**Fix.** A home that gets `snapshot_too_old` for a snapshot of its own choice ends the turn and reads afresh. The Go client no longer reaches this path,
because [its snapshots are always fresh](bug-W10-stale-attempt.md); a caller that sets `min_snapshot` still can. It costs nothing otherwise.

**Test.** `TestHomeBelowTheReadFloorReadsAfresh` fails 10 of 10 times without the fix. **Wrong guess:** a restart on an old image under a read every
millisecond does not show it. The test has to cut the node from the followers, so that the floor arrives first.

**The failure of an unreleased build** on `nodes=1,seed=1` most likely had this cause. Its output was cut before the violation. Repeated on that build, the seed failed with exactly this
message in 1 of 400 runs, and in no other way. A seed fixes the faults but not the interleaving.
