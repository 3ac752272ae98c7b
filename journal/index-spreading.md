# Spreading a large tenant's index

**Problem.** [At full size](full-size-outages.md), the last index partition was ready 144 s after a load of 70 s, on machines that were mostly idle. Under `peak`, 2.5% of the text searches were refused or timed out.

## The causes, from that run's metrics

- **Three builders tokenized 4.7 to 5.2 million bodies each, and the mean share was 214,000.** All builders together tokenized 88 million for 61 million objects.
  The largest tenant arrives at 79,000 objects/s. A split halved a partition, often only cut small tenants off its end, and moved one part. The next had to wait for the handover.
- **Builders met a gap in the journals 91 times.** A successor replays from its predecessor's files, while the load moves stripes faster than their journals are copied. Each waited 10 s, and then scanned.
- Successors and standbys copied 62 GB of index files.
- **Under `peak`, 15 builders spent 93 to 126 s of 150 in searches, and the median one about 1.** They had the parts of the largest tenant. Placement knew only object counts.

Twelve processes with two processors each, 900,000 objects and two tenants reproduced the first cause: three nodes tokenized everything.

## The design

A builder reports 31 split points, the processor time of its searches, and its *even growth*: twice the lower growth on the two sides of its previous median key, by the time of the commits.
That is independent of the builder's lag, and is 0 for appended keys, which no split would spread.

| Trigger | Action |
|---|---|
| The growth of the next 60 s exceeds 250,000 objects, and takes the partition above 1.3 times the projected mean | Up to 32 parts on distinct nodes, within seconds of the load's start |
| Searches take half of a builder's processors for scans | Parts of at least 62,500 objects, on nodes with a low search load |
| A builder's pages take three quarters of their limit | A move or a split to a node with free memory. This replaces the rule for evicted partitions |

With small objects, such parts are built from the store. A successor copies all files of its predecessor, so 32 of them would read 32 copies from the one busy node. A gap is now awaited only about as long as a scan takes.

## Results

Loads of 10 to 31 s on twelve processes, at load averages of 42 to 86. The predecessor tokenizes until its successors are current, which is much of so short a load.

| | Nodes that tokenized | The busiest, thousands | Last partition ready, s after the load |
|---|---|---|---|
| Before | 3 | 748, 765, 758, 754, 763 | 4.0, 4.0, 5.1, 4.0, 7.4 |
| Spreading | 12 | 623, 327, 817 | 1.0, 1.0, 7.0 |
| Also with the next rule | 12 | 473 | 1.0 |

- **The 7.0 s were a cascade.** The first part to report its growth was compared with others that had not measured theirs, and split again. The mean now omits such builders.
- **The old halving came first**, and restarted the measurement each time. `BenchmarkIndexLoad` showed that. It runs the planner for 280 builders that keep up with 860,000 objects/s:

| Objects | Busiest builder over the mean, without spreading | With | Partitions | Their bytes in the map | Slowest pass, ms |
|---|---|---|---|---|---|
| 60 million | 8.7 | 3.4; 7.9 while halving came first | 523 | 21 KB | 15 |
| 250 million | 2.8 | 1.4 | 625 | 27 KB | 27 |
| 1,000 million | 1.5 | 1.2 | 1,579 | 82 KB | 26 |

Searches: six processes, a partition of 244,000 objects, and about 500 searches/s for 40 to 45 s. Each row has single runs.

| Build | Failed searches | Text p50, p99 ms |
|---|---|---|
| Before, with the builder 60 to 85% busy | 0 in three runs | 10 to 22; 555 to 751 |
| A handover of files, just after a restart of all nodes | 21%, 10% | |
| Built from the store, just after a restart, at a load average near 45 | 6% | |
| Built from the store, without a restart, at a load average of 25 | 0; spread after 8 s, to two builders at 35% | 7; 1,290, which includes those 8 s |

**A handover of files made the overload worse**, since the persist and the load of a local part ran on the saturated node. Large objects still take that path.
A run on twelve processes at a load average of 86 failed half of its searches before and three quarters after: where the machine itself is saturated, more builders only add work.

**Not shown.** Nothing here ran on separate machines, so neither goal is confirmed at full size. There the load should leave the largest tenant in 32 parts instead of about 15, at an estimated 40% of a processor each.

**Cost.** A load that ends early leaves a tenant in more parts than its size needs, and moves between them fetch bodies. Adjacent parts with at most 62,500 objects together merge again.

## Disks of unequal size

Shards were spread equally whatever the disks, so the smallest filled first. Shares in proportion to the disks would give a large disk's node most of the load of an almost empty cluster.
So the shares are as equal as they can be while no disk is fuller with shards than a tenth, or than the mean. Only the planner's model has run that.
