# More blob groups for large nodes

**Problem.** A group moves as a whole, to one node. With [12 groups on 3 combinations](byte-balance.md), a dead node's data had at most 12 targets and 6 sources,
however large the cluster. At 150 MB/s for each target, 20 TB take 3 hours if the sources keep up, and each of those has to read 300 MB/s.

More groups cost two things. Each distinct combination of nodes can lose data when its members die together. And every node stores the whole map at each change.
The chance below is arithmetic, for 6 of 300 nodes that are destroyed at once, with three copies.

| Option | Groups at 300 and 1,000 nodes | Targets | Combinations at 300 | Chance of a loss | Verdict |
|---|---|---|---|---|---|
| 12 on each node, in 3 combinations | 1,200; 4,000 | 12 | 300 | 0.13% | Kept up to 256 MiB for each group |
| 64, in the same 3 combinations | 6,400; 21,333 | 64 | 300 | 0.13% | Six sources are the limit |
| 64, all distinct | 6,400; 21,333 | 64 | 6,400 | 2.8% | Too likely, and the map grows fivefold |
| Up to 64, four on each combination, and 4,096 in all | 4,096; 4,096 | 41; 12 | 1,024 | 0.46% | Chosen |

So a node has 64 groups in clusters of up to 192 storage nodes, 41 at 300, and still 12 at 1,000. More there needs a map that is sent as deltas.
Groups are added as the bytes arrive, one for each 256 MiB, so a cluster of small objects pays nothing.

`BenchmarkPlanLargeNodes`, with no stripes beyond the first and three zones; one run on a busy machine:

| Nodes | Groups, with spares | Map, KB | One pass of the planner, MB allocated | ms |
|---|---|---|---|---|
| 300 | 1,330, as before | 61 | 3.4 | 11 |
| 300 | 4,246 | 107 | 6.6 | 19 |
| 1,000 | 4,478, as before | 207 | 11.1 | 56 |
| 1,000 | 4,594 | 209 | 11.3 | 51 |

A leader of 0.6.0 would seal the further groups as surplus, which loses nothing, so no cluster version guards them.

**Limits.** An existing cluster gets the groups at once, but its stored bodies stay in the old ones, because references name their group. Only new bodies spread.
Each repair gives the groups of one combination different targets, so the combinations approach the number of groups as nodes are replaced.
A holder keeps a digest for each group and 1,024 s of writes, so that memory grows with the groups too: by arithmetic, up to 2 million digests a year.
