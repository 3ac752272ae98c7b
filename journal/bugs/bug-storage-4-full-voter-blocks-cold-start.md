# A voter without any free space blocked a start of all voters

**Found by** a model-made test of storage. Another program kept one disk of three at no free byte until the ballast was gone, and all nodes were killed and started.
The reproduction script `full-voter-blocks-cold-start` saw no leader for 60 s, and a successful read 2 s after space was freed.

**Cause.** Voters that start without a leader wait for every voter's answer, since their disks may be old images. The full one cannot answer: opening its Raft log starts a segment, and that write waits for space.

| Option | Result |
|---|---|
| Elect without that answer | Rejected. It gives up the protection against old images |
| A read-only recovery of the log | Rejected. A second path through the replay, the markers and the repairs |
| Run the one recovery on a file system that discards its writes, and answer from the result | Chosen. It costs a second read of the log, only on a disk within its reserve |

The rule and the model are unchanged: this is a voter that restarts, answers, is never admitted, and restarts again. It reports no synced term, so it completes no fence.
If it has the longest log, the others still wait for space, since that log sets their floor. A voter whose disk filled while it ran lags instead.

**Test.** `TestVoterWithoutAnySpaceBlocksNoColdStart` was the expected failure.
