# New nodes did not relieve full ones

Found by model-made tests of storage. [Deletes on full disks](bug-H6-deletes-on-full-disks.md) have their own entry.

| How it showed | Cause | Fix |
|---|---|---|
| Three empty nodes joined three full ones, and puts still got `no_space` | Gateways refuse puts while most voters or replicas are full, and the planner took a full member for a fit one | Votes and replicas move until the full ones are no majority. Moving all was rejected: one full disk stops nothing, and freed space would draw them back |
| The drain of a full node never ended | The move of a blob group waited for a member that had no space for the chunks that it lacked | The move ends at the quorum that the other members provide, and that member is replaced |

A stalled disk blocked moves in the same way. Such a node is now no target, and a move ends without it, but it is not replaced (`TestStalledNodeBlocksNoMove`).

With only two new nodes the first fix failed: f rose to 2, so that every write needed a full disk. It now rises only as far as f+1 nodes have free space.

`TestEmptyNodesEndNoSpace`, `TestFullNodeIsDrained` and the reproduction scripts `added-nodes-do-not-end-no-space` and `full-member-blocks-group-move` pass.
The cost is that a full node's blob groups may also move after its restart, since it then cannot yet show that they are complete.
