# Peer frames, chosen ids and a peer's large commits are outside the memory budget

**Found by** a model-made reading of the code. **Open.** No test has ended a process in these ways. See [bug-C7-index-memory.md](bug-C7-index-memory.md) for the index.

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| Eight peer connections each begin a frame of 96 MiB, and a node with a budget of 512 MiB has a heap of 770 MiB | Peers are trusted, so their requests are allocated without admission | Admit the bulk lane's frames, from a budget that no client call can hold | `TestKnownIssuePeerFramesExceedTheMemoryOfANode` |
| A voter's heap grows by 2.2 MB for each million chosen ids, for ever | Their decisions never expire, and each run's filter and block index stay in memory | Read the filters of old runs through a bounded cache | `TestKnownIssueMemoryGrowsWithEveryChosenID` |

A gateway admits a commit by its own memory, so a much smaller voter or replica may lack the memory to apply a maximal one. This was not reproduced and has no test,
since simulated nodes share one heap. The fix to try is to admit by the smallest budget among the members.
