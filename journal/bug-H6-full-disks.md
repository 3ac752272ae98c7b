# Neither new nodes nor deletes always relieve full disks

**Found by** model-made tests of storage and of the known limits. **Open.** The causes come from reading the code, except where stated.

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| Three empty nodes join three full ones, and puts still get `no_space` | The planner takes a full member for a fit one, so it keeps its vote and its replicas | Move votes and shards off full nodes, and create groups on the empty ones | `TestKnownIssueEmptyNodesDoNotEndNoSpace` |
| The drain of a full node never ends | The move of its blob group waits for the full member, which cannot copy the chunks that it lacks | Finish a move once its final members are complete | `TestKnownIssueFullNodeCannotBeDrained` |

In the simulation, disks that puts alone had filled mostly accepted puts again after the joins, so the first test fills them into the reserve directly.
On real processes, the reproduction script `added-nodes-do-not-end-no-space` still fails with puts alone.

[Deletes on full disks](bug-H6-deletes-on-full-disks.md) have their own entry.
