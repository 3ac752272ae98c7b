# A second look at the limits without a fix

A model that had written none of [the arguments](inherent-limits.md) tried to refute each, by reading the code and by the tests named here. A twin is a run that needs service, and that gives the deciding nodes the same disks and messages.
The tests are expected failures, without their prefix `TestKnownIssue`.

| Id | Case | What was tried | Verdict | Test |
|---|---|---|---|---|
| KL2 | An image from before a one-node cluster grew | A new address or key for the first node at the growth. Both are reverted with the image, and so only protect clients that know of the growth, as the lineage does | Stands. It is within f | `ImageFromBeforeGrowthServesANewClient` |
| KL5 | Nodes named as stopped still run | A lease from the other members. The later voters are a quorum, and can have a majority of the members that they know | Stands. It needs a false statement | `LaterVotersThatWereNamedAsStoppedStillCommit` |
| KL6 | A revert with memory by under 6 s, beside a failed leader | A recovery after each reset connection, which a revert causes. But so does every network fault, and that recovery would wait for the failed leader. A hypervisor's generation id would be exact, where one exists | Stands without that id, which nothing here can test. These are two faults | `ShortRevertToAMachineSnapshotFormsAMajority` |
| KL7 | More than f old images | If all nodes are reverted, only a client remembers more. Its highest version could refuse its own calls for a while, but restores no commit | Stands | `ImagesOfAllNodesLoseACommit` |
| KL12 | f+1 destroyed nodes of more than nine | Erasure codes lower the bytes of copies on a majority, but every commit would still sync on a majority of the nodes | A cost, not a proof. The operator states f, up to a minority | `DestroyedMinorityOfTenNodesLosesObjects` |
| KW2 | A side with a quorum of voters but a minority of the nodes commits for 2 s | A round to a majority of all members before each acknowledgement closes it | Refuted as a proof, and not built: each batch would call 151 of 300 nodes. No commit is lost, and no other side can commit | None |
| KW10 | A generated id's outcome expires | Chosen ids never expire, and the retention is a setting. At 25,000 commits/s, permanent outcomes take 41 GB a day on each voter | A cost, not a proof. The retry is refused, and never runs twice | None |
| KH1 | Three voters restart beside an empty disk | Evidence from the storage nodes | Stands: relying on it [lost commits](bugs/bug-L37-empty-disk-and-old-image.md). Five voters return | `ThreeVotersWaitBesideAnEmptyDisk` |
| KH2 | One of three voters dies, and another restarts within a minute | A copy of the last synced position in shared memory would show that a restarted process has its current disk | Refuted for a restart without a reboot, and rejected: a volume that ran on another host and was reverted matches the stale copy, which loses a commit with one old image. [Sessions](voter-sessions.md) later closed that case | `RebootSoonAfterTheDeathOfAVoterLeavesNoLeader` |
| KH3 | A dormant voter does not replace a failed one | Letting it count without an operator. [W24](bugs/bug-W24-resumed-dormant-voter.md) is that loss, and would then need no command | Stands | `DormantVoterDoesNotReplaceAStalledOne` |
| KH4 | A damaged log among three voters | Counting it as lost | [Fixed for five voters](bugs/bug-members-4-damaged-longest-log.md). For three it is KH1 | Three tests in `logdamage_test.go` |
| KH4 | The voter with the longest log has no free byte | The others could copy its last entries without a leader | No proof, and not built: it needs a second way to append to a log. Freeing space ends the wait | `FullVoterWithTheLongestLogLeavesNoLeader` |
| KH5 | Addresses in `--join` that never were members | Barring such an address from voting for good, in the map. A later image would know that, but nodes that are listed before they start could never vote. Any way to lift the bar is missing from an older image | Stands while nodes may be listed in advance | `ThreeUnusedSeedsBlockAFullRestart` |
