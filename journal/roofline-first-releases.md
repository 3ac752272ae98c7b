# Roofline of the folder transaction in the first releases

[roofline.md](roofline.md) supersedes this entry. Three nodes and the generator ran on one virtual machine with 32 vCPUs and one disk.
They reached 22,000/s within 25 ms, and about 40,000/s in closed loop. The target was 30,000/s.

## Per commit, beside the limits

| Resource | Per commit | Limit | Bound |
|---|---|---|---|
| Disk bytes | 9 KB in a cluster's first minute, 11–12 KB over four | 236–300 MB/s into blocks never written; 1.5 GB/s into others | **20,000–33,000/s** until files are recycled; over 100,000/s after |
| CPU | 360–440 µs on the servers, 100–135 µs in the generator | 32 vCPUs | 55,000–70,000/s |
| Serial stages | The log alone: 6.1–6.5 µs | One core for decisions | About 155,000/s |
| Syncs | About 4.4 per batch of about 35 | 0.5–1.5 ms each under load | Two in sequence: the floor for one client is about 1.35 ms |
| Messages | 4 with the client; up to 14 per batch and 4 per read round | 70 µs per round trip on an idle machine | |
| Sequential round trips | 5 through the leader; 6 on separate machines ([round-trips.md](round-trips.md)) | | |

Bytes per node and commit: Raft log 430, bundle log about 1,000, change journal 845, shard store about 510. Indexes and the
padding of syncs are the rest. The payload is about 1 KB.

CPU in µs per commit, summed over the nodes, from one profile at 20,000/s on a machine with other work (611 in all):

| Part | µs | Part | µs |
|---|---|---|---|
| RPC, sockets and scheduler | 147 | Indexes | 58 |
| Gateway: commit, turns, plan and batch | 78 | Apply, feed and decoding | 70 |
| Gateway: read and list | 43 | Bundles, with their syncs | 45 |
| Store: get and scan | 40 | Raft, with its syncs | 49 |
| Journal and store in the background | 28 | Certifier | 25 |
| Garbage collection and other | 27 | | |

The profile is flat: system calls have 16%, and no other function has over 5%. The hot paths cost two to three times their
microbenchmarks, presumably because of cache misses.

## What stands in the way of 30,000/s

**The disk.** At 30,000/s the device took 233 to 304 MB/s in 9,000 to 13,000 writes a second, which is its limit for new
blocks, while 12 or more of the 32 vCPUs were idle. Single runs of 30 to 50 s on new clusters:

| Setting at 30,000/s | Mean bundle and certify stages, ms | p99 ms |
|---|---|---|
| Data in memory, 12 and 18 processors per node | 0.6 and 0.6–0.7 | 17.9 and 14.4 |
| Disk, 12 processors (the host withheld CPU) | 2.6 and 3.2 | 4,940 |
| Disk, 18 processors, 384 transactions per client | 1.9–4.0 and 1.9–4.0 | 97, 258, 1,305, 5,714 |
| Disk, 18 processors, 1,024 per client, alternating with the last three above | 2.2–3.6 and 2.3–3.9 | 35, 44, 4,694 |

After a stall, 384 transactions in flight probably could not drain the backlog. That limit had prevented aborts, which turns now do.
Three copies on one disk are the cause, and separate disks would each carry a third.

**For CPU and one client's latency**, it is the fixed cost of a batch: a lone commit costs 5 to 8 ms of CPU over the three nodes,
nearly all wakeups and syncs. Half of PostgreSQL's latency, 0.7 ms, is below two sequential syncs. It would need the bundle's and
the record's sync to overlap, which the rule "no record before its bundle is durable" forbids.

## Gains so far

| Change | Gain | Entry |
|---|---|---|
| Page store instead of Pebble | Apply and history from about 230 to 23 µs per node | [page-store.md](page-store.md) |
| Pacing, one gateway, divided processors | See the entry | [batching.md](batching.md) |
| Admission in the client | No collapse above capacity | [overload.md](overload.md) |
| Index rounds and fewer partitions | 222 to 75 µs at 8,000/s | [index-tuning.md](index-tuning.md) |
| Packed listings | Removed one message per entry, a seventh of the leader's allocated bytes. Not timed alone | |
| All together | 11,110 to 34,684/s, and 1,395 to 385 µs | |

Only that total was timed on an idle machine, with three runs of the new commit and one of the baseline. The single
changes were compared in single runs, mostly on a busy one.

Since release 0.1.0: an idle machine, 1 million objects, 15,000/s for 10 s, three alternating rounds. Each row includes those above.

| Through commit | p99 ms | Aborts | Server CPU µs | One client's p50, ms |
|---|---|---|---|---|
| 0.1.0 | 53, 25, 26 | 3–5% | 571, 582, 559 | 3.0, 2.4, 2.3 |
| 461bfb6: packed listings, index changes | 25, 18, 16 | 3% | 565, 564, 518 | 2.2, 2.5, 2.2 |
| ab3fa23: [deferred bundle syncs](deferred-syncs.md) | 24, 18, 19 | 3% | 591, 521, 542 | 2.5, 2.4, 2.2 |
| 03cfa12: [Raft sends](commit-latency.md) | 17, 29, 21 | 3% | 515, 577, 542 | 2.2, 2.5, 2.2 |
| 9be9584: deferred Raft sync | 21, 28, 18 | 3% | 495, 539, 545 | 2.4, 2.5, 2.2 |
| 93f7cb2: smaller records, [turns](hot-folders.md) | 21, 19, 18 | 0.06% | 561, 587, 527 | 2.4, 2.8, 2.5 |
| 22c3e67: [heap target](heap.md) and others | 23, 20, 14 | 0.06% | 596, 578, 540 | 2.9, 2.7, 2.3 |

Only the aborts, the log's bytes (1,890 to 1,290) and the first step's p99 are outside the noise. The deferred syncs show neither
a gain nor a loss. [Deferred checkpoints](deferred-checkpoints.md) came later, and have byte counts but no timing of their own.
The capacity of 22,000/s and 0.1.0's 19,000/s were measured on different machines. In simulation turns brought a hot folder to
its serial limit; on real nodes it reached 52%, at 262 commits/s against 217.

## Tried, and not tried

Tried, each with its entry: [bundles on f+1 holders](deferred-syncs.md), [history rebuilt from the journal and compression](deferred-checkpoints.md),
[direct reads](direct-reads.md), [a certifier on several threads](conflict-history.md) and [inline limits](inline-limits.md).
Not tried: a journal that refers to the bundle log, which would save 2.5 KB per commit, all of it in new blocks.

## Growth with the node count

Idle `quire dev` clusters on a busy machine: 50, 100 and 200 nodes started in 1 to 2 s, used 1.5, 3.7 and 4.5 cores and
1.7, 3.4 and 6.9 GB, and held 880, 1,909 and 3,853 connections. Nothing is quadratic.
