# Neither new nodes nor deletes always relieve full disks

**Found by** model-made tests of storage and of the known limits. **Open.** The causes come from reading the code, except where stated.

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| Three empty nodes join three full ones, and puts still get `no_space` | The planner takes a full member for a fit one, so it keeps its vote and its replicas | Move votes and shards off full nodes, and create groups on the empty ones | `TestKnownIssueEmptyNodesDoNotEndNoSpace` |
| The drain of a full node never ends | The move of its blob group waits for the full member, which cannot copy the chunks that it lacks | Finish a move once its final members are complete | `TestKnownIssueFullNodeCannotBeDrained` |
| Another program also takes the space of the released ballast. Deletes get `no_space` | `checkSpace` refuses every commit on exhausted disks, since a delete needs log space too | Keep the reserve in preallocated log files | `TestKnownIssueDeleteFailsOnADiskThatAnotherProgramKeepsFull` |
| Transactions of 100 objects, with 7,000 bytes of metadata each, fill a disk of 64 MiB. Deletes get `no_space` | Probably the shard store and the journal write accepted commits later, into the reserve | Count those bytes as used when a commit is admitted | `TestKnownIssueDeleteFailsOnADiskThatMetadataHasFilled` |

The last depends on the disk size and the rate: with 28 objects in a transaction, it showed in 1 of 12 runs on disks of 40 to 64 MiB.
In the simulation, disks that puts alone had filled mostly accepted puts again after the joins, so the first test fills them into the reserve directly.
On real processes, the reproduction script `added-nodes-do-not-end-no-space` still fails with puts alone.
