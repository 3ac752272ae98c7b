# The cost of searching a large tenant

**Problem.** Under `peak`, 10 to 18% of the searches were refused on 59 machines, and 17% on 300. Tenants are searched in proportion to their size, so with 60 million objects
each partition of the largest gets about 38 text searches, 38 globs and 38 prefix searches per second. On the saturated two-core nodes, 80% of a text search went to file names.
A Bloom signature for each name had not been enough: a common word is in a third of the names, and each of those was tokenized again.

## Evaluation

`BenchmarkPeakSearch` runs the workload's queries on 250,000 changing keys. Times are ms of three runs on two cores of a busy machine. The first two rows alternated.
All builds gave the same checksum of all answers. `TestPartitionAnswersEqualUnindexedEvaluation` compares hits, totals and every bit of the scores with an evaluation that uses no index.

| Build | Text, mean | Glob, mean | Prefix, mean |
|---|---|---|---|
| Signatures | 49.1, 49.9, 50.2 | 7.5, 7.5, 7.5 | 0.70, 0.70, 0.72 |
| All changes but the last | 16.5, 16.7, 14.3 | 2.9, 2.9, 2.6 | 0.38, 0.39, 0.35 |
| All changes | 14.1, 12.9, 10.6 | The same | The same |

Each change replaced one phase, so its own gain is that phase's time in one profile before and one after.

| Change | Phase | Before, ms | After, ms |
|---|---|---|---|
| An inverted index of each page's names, built by the first search and exact for terms of up to 6 bytes | Names | 20.0 | 4.3 |
| That index also has the start of each name | A glob | 7.5 | 2.9 |
| Documents with a matching name stay candidates, instead of being evaluated again | Second evaluation | 3.6 | About 0.4 |
| The scope is a hash table of 64-id groups, converted to ordinals a group at a time | Scope in segments | 3.1 | 0.9 |
| Matches are subsets of that table, probed a leaf at a time without branches | Ranking | 15.2 | 6.2 |
| A view at an inner version copies pages instead of repacking them | Replay | 0.70 | 0.38 |
| The scope is derived from that of the previous search, by the leaves that differ. A prototype that is not in the code, since its fault tests had not run | Listing documents | 2.5 | 0.3 |

Name indexes cost an estimated 60 bytes for each searched key, where signatures cost 8 for every key. Beyond a sixteenth of the memory, names are scanned.

## Queueing

All searches shared one lease of a processor with the builders. Scans of 16,000 keys or more and the other searches now have a lane each, and neither waits for builders.
At the rates above, in alternating runs of 5 s without builders, the median prefix search took 15, 8.5 and 22 ms with one lane, and 1.4, 1.2 and 1.3 ms with two.
Its p99 fell from 139, 110 and 217 ms to 27, 30 and 26 ms. Nothing was refused.

A partition's refusal counted as the gateway's overload, so the client tried other gateways at once, and each attempt ran in all partitions: 4,643 refused attempts per second for 1,250 searches.
It now backs off from 500 ms, and makes five attempts at most.

Probes of partial generations took 5% of the saturated nodes' CPU. A generation now keeps its last costly result. That gain was not measured.

## Rejected

| Option | Result |
|---|---|
| Contiguous copies of each leaf's documents and sizes, so that ranking loads no page | Built: 13.3, 13.7, 10.3 ms against 14.1, 12.9, 10.6. The guess that page loads dominate ranking was wrong |
| One name index for a whole partition | Estimated to save 3 ms, but its rebuilds under moves would cost as much |
| Smaller partitions for large tenants | Half the load on a node for twice the calls, while packets limit the cluster. Not built |
| Searches at standbys | They hold files that are up to minutes old, and would have to index every commit too |
| Two scans at once on two cores | Reads would wait up to 10 ms for the network poller. Not tried |

## What remains

The target, a p99 of 50 ms, is missed on this machine: at the rates above, text searches had medians of 13 to 29 ms and p99s of 82 to 178 ms, measured with the rejected copies.
The costliest queries take about 70 ms alone, and a scan is not preempted. Next: skip scores that cannot reach the page, time-slice scans, and weigh partitions by their search load.
The changes have not run on separate machines.
