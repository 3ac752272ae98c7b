# A voter without any free space blocks a start of all voters

Open. **Found by** a model-made test of storage. Another program kept one disk of three at no free byte until the ballast was gone, and all nodes were killed and started.
The reproduction script `full-voter-blocks-cold-start` saw no leader for 60 s, and a successful read 2 s after space was freed.

**Cause.** Voters that start without a leader wait for every voter's answer, since their disks may be old images. The full one cannot answer: opening its Raft log starts a segment, and that write waits for space.

**Not fixed.** Electing without the answer would give up that protection. Answering from a log that is open only for reading needs a second path through the recovery of the log.

`TestKnownIssueVoterWithoutAnySpaceBlocksAColdStart` shows it. The hint of `cluster status` now names disk space.
