# Growth moves stored bytes

**Problem.** After growth from three nodes to six, no stored body moved. Three nodes had one blob group, the planner balanced counts of groups, and 19 new
empty ones evened those out.

| Option | Verdict |
|---|---|
| Move single chunks | Descriptors, history rows and upload handles name the group. Rewriting them would take commits |
| Split a group by a hash of the chunk id | Every inventory, sweep and proof is keyed by the group. Not built, although only this could divide a group of an earlier release |
| Twelve groups from the start | Empty clusters would pay for their comparisons |
| Seal a group at a size | The count of groups would have no bound |
| Add groups as data arrives, and move whole groups by their bytes | Chosen |

Holders count each group's bytes beside its digests, so no scan is added. New groups repeat the members of existing ones, which adds no set of nodes whose
loss destroys data. The moves are those of repairs: throttled, and with a handoff before any deletion.

Two balancers on one group would undo each other. So the bytes decide for groups of 4 MiB or more, and the counts only for smaller ones. Fullness is chunk
bytes over disk size. Free space would lag behind a move by up to two read windows, until packs are compacted, and the planner would overshoot.

In the planner's model, after 300 writes of equal size:

| Growth | Groups | Fullest disk, relative to the mean |
|---|---|---|
| 1 to 4, and 3 to 4 | 16 | 1.06 |
| 3 to 6 | 26 | 1.03 |
| 3 to 6, new disks three times as large | 26 | 1.11 |
| 3 to 15 | 60 | 1.18 |
| 12 to 18 | 72 | 1.05 |

**A wrong guess.** A gap of a tenth of the mean was to exclude noise. In a nearly empty cluster that mean is about 3 MiB. During a rolling restart of
twelve nodes, a second group of one node passed 4 MiB and moved, and the balancer of counts answered with another move. Such a move can also add a group on a node that has just died. The other members cannot verify that group,
so `cluster remove` of the node was refused. A gap must now also exceed 24 MiB,
and no bytes move until every node has run for 30 s.

**Limits.** What an earlier release stored on three nodes is one group, and moves only as a whole. Shard and index files do not count. A group takes no
writes during its move. Moves do add sets of nodes that share a group, up to four times as many.

**Tests.** `TestGrowthFillsDisksInProportionToTheirSize`, `TestGrowthMovesStoredBodies`.
