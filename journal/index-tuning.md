# Index tuning: CPU per commit and partition churn

## Problem

In the folder workload the indexes used a fifth or more of the server's CPU, against a budget of 35 µs per commit. After a
bulk load on 3 nodes, the controller kept splitting partitions into the following benchmark. Builders tokenized content
again, refused queries while they loaded, and copied files that their source was deleting.

## Method

Three nodes, 500,000 objects, 8,000 commits/s. The figures are profile time in µs per commit, summed over the nodes,
without garbage collection. The machine was shared and busy (load 27 to 76 on 32 cores), which inflates all of them: the
old code measured about 120 at 15,000 commits/s in another run. Each row is one run.

| 45 s profiles | Merges | Tokenizing | Other | Indexes | Server | Lag p99 | Partitions after load, after run |
|---|---|---|---|---|---|---|---|
| Before | 75 | 53 | 94 | 222 | 868 | 97 ms | 6, 10 |
| After | 14 | 24 | 37 | 75 | 730 | 328 ms | 5, 5 |
| After, 300,000 objects, with batched body reads | 16 | 24 | 32 | 72 | 710 | 334 ms | 5, 5 |

The budget is still missed. What remains: tokenizing and encoding 24, `bindings.Apply` 16, merges in memory 7, the flush of
a persist 8, reading bodies that moved between partitions 6, binding 4, the journal 3.

## Each change

The first four rows are 5 s profiles. In the runs marked *, the cluster was overloaded and did not sustain the rate, so
only the stage that the change addresses is meaningful. Certification, which no change touches, took 22 to 27 µs in all.

| Change, cumulative | Indexes | Stage |
|---|---|---|
| None | 276 | |
| Fewer partitions, and no splits during the run | 125 | Merges in memory 95 to 36, tokenizing 70 to 30, body reads 25 to 8 |
| Rounds of up to 300 ms * | 112 | Merges in memory 36 to 19; catalog expiry 6 to 0.5. Tokenizing and `Apply` did not fall |
| Young segments wait for a sweep * | 111 | Merges in memory 19 to 9. A larger persist in the window hid this in the total |
| Tokenizer buffers in a cache | | Adding terms 3 and 10 in the two runs before, 0.8 after |
| Content id without hashing | | 1 to 0.06 |
| Redo log buffer allocated at once | | Not measured by itself |

- The largest gain is the partition count. A boundary inside a tenant makes ordinary moves cross partitions, and each such
  commit reads and tokenizes six notes instead of one manifest.
- A document is known to be dead only 5 to 10 s later, so a merge of new segments copied almost only garbage. Waiting
  costs queries up to 64 more segments. Those without a document in scope cost one intersection each. The effect on
  search latency was not measured. Sweeps now start at a growth of 1/32 instead of 1/16.
- Longer rounds raise the lag from about 60 to 330 ms, also for a search that waits for its own commit. Below 1,000
  commits/s nothing changes.
- Wrong guess: that larger segments would make tokenizing cheaper. With 300 ms between uses, the `sync.Pool` was usually
  empty, and every writer grew its tables from nothing.
- Not built, because longer rounds made them negligible: expiring the catalog only from its timer, and avoiding roaring run
  containers.

## Churn

The old rule split every partition above half of a node's share, from 10,000 objects on. A load writes the largest tenant
first, so that tenant was cut into four pieces. Now a split needs an overloaded or an underloaded node, and waits while
the builders report growth, unless one node is far above the mean.

First attempt: every node above the mean split for an underloaded one. That gave 6 partitions, one of them useless. With
only the most loaded node splitting, it is 5. Halving is coarse: reporting several split keys would give 4 in one step. In
the planner's model, 60 million objects that start in one partition of 300 nodes settle in 89 passes as 453 partitions, with
every node between 0.6 and 1.35 times the mean.

A successor used to start when its predecessor was stopping, so it found the previous manifest, whose files the final
persist then deleted. Now the map names the predecessors. The successor asks each for a final persist, after which that
one removes no file, and coordinators query it until the successor is current. Successors tokenized nothing in any run
since; before, they tokenized about 100,000 bodies by the end of the load. The range is indexed twice for a few seconds.

`quire-bench load` waits until the partitions have been unchanged for 6 s. That is a heuristic: the API does not say whether
the controller plans a change. The wait after the last write rose from 1 to 3 s to 13 to 16 s.

## Common words

Over half of a text query for a common word was cache misses in the score table. Hashing ids in groups of 32 makes the table
small where ids are dense. `BenchmarkTextQuery`, a word in half of 1 million objects, alternating: 120, 151 and 209 ms before,
and 74, 101 and 85 ms after. A rare word took 17, 19 and 19 ms before, and 17, 20 and 22 ms after.

## Persisting less

At 2 million objects and 14,400 commits/s on a busy machine, one 57 s profile gave 80 µs per commit: tokenizing 28, `Apply` 23,
merges and flushes 15, binding 4, the journal 4 and sweeps 3. The builders wrote 650 bytes per commit, which the standbys
copy, against 13 to 15 KB for the whole commit. One persist of a partition with 794,000 keys wrote 34 MB of bindings, 17 MB
of content table and 42 MB of segments. The node that builds it allocated about 1.8 GB for the index in that minute, a fifth of its total: tree pages
and nodes 35%, finished segments 11% and redo logs 8%. No allocation was removed.

A persist of the newest version writes the last 5 to 10 s of segments before their dead documents are known. Leaving those
segments out would make a recovery refuse text searches until it had tokenized them. Instead, the persist now writes the base
of the last sweep, which needs none of them. A recovery replays up to 10 s more of the journal.

`BenchmarkFollow`, three processes of each version at the same time, at a load of 43:

| Cumulative | Disk bytes per commit | CPU µs per commit |
|---|---|---|
| Before | 202, 223, 229 | 36.2, 36.7, 37.6 |
| Persist the base of the last sweep | 153, 178, 178 | 35.7, 36.9, 37.1 |
| The two kinds of prefetching below | 151, 153, 153 | 35.4, 36.3, 36.5 |

The CPU gain there is within the noise. By itself:

| Change | Benchmark | Before | After |
|---|---|---|---|
| Interleave 24 tree descents | `Apply`, 2 million objects, ns per change, at the same time | 1,715, 1,762, 1,775 | 1,575, 1,611, 1,627 |
| Also load their pages; dropped | The same, in another run | 1,915, 1,980, 1,991 | 1,817, 1,824, 2,011 |
| Prefetch 64 terms while encoding | `Churn`, µs per document, alternating | 6.8, 6.8, 8.2, 8.7 | 5.1, 6.4, 7.0, 7.1 |

Not built:

- Persisting changes instead of all bindings. At this rate the redo log, about 700 bytes per commit, is larger than the rewrite.
- Persisting every 90 s. It would save a third of the bytes, about 3% of a commit's, and double the catch-up after a failover.
- A content table in increments. It would save about a fifth, and needs a new manifest format.
- Overwriting old files, to avoid unwritten blocks. Generations share files through hard links.

## Commit latency after a drop

`quire index drop` raised the commit p99 for about two seconds. Three drops in a row at 5,000 commits/s separated the causes: only
the first, which deleted 1.4 GB, stood out from the noise, although each began the same scan. The file system was ext4 with
`discard`. One run each of deleting 768 MB beside a loop of 16 KB overwrites and syncs:

| Deletion | Sync p99 | Maximum |
|---|---|---|
| None, before and after | 5.1 and 5.3 ms | 7.6 and 135 ms |
| Eight files at once | 13.5 ms | 34 ms |
| One file every 375 ms | 18.2 ms | 69 ms |
| Truncating by 4 MiB, at 256 MiB/s | 8.1 ms | 17 ms |

Dropped files are now truncated under the background limit. With 1 million objects and 1.8 GB of index files, alternating, the
worst one-second p99 in the four seconds from the drop was 49, 90 and 126 ms before, and 55, 34 and 40 ms after. The machine's
load was 34 to 61, and seconds without a drop reached 92 ms, so this is weak evidence. Merges and rebuilds still unlink their
inputs, because open generations and other partitions may share them.
