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
- Not tried: leaving young segments out of a persist. It would save most of the flush, and a recovery would tokenize their
  live documents.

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
