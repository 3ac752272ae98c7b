# Roofline of the folder transaction

Three nodes and the generator on one virtual machine with 32 vCPUs and one disk. The published figures are in
[docs/performance.md](../docs/performance.md): 19,000/s within 25 ms, and 35,000/s in closed loop. The target was 30,000/s.

## Per commit, beside the limits

| Resource | Per commit | Limit | Bound |
|---|---|---|---|
| Disk bytes | 13–15 KB at the device | 236–300 MB/s into blocks never written; 1.5 GB/s into others | **17,000–22,000/s** until files are recycled; 100,000/s after |
| CPU | 370–490 µs on the servers, 115–150 µs in the generator | 32 vCPUs | 50,000–65,000/s |
| Serial stages | Certifier 8–9 µs and apply 10–11 µs per node, in a cluster | One core each; long pages apply on several | About 100,000/s |
| Syncs | 6 per batch of about 30 | 0.6–0.9 ms each while three nodes sync at once; 1–4.6 ms under load | Two in sequence: over half of one client's latency |
| Messages | 4 with the client; about 14 per batch and 4 per read round | 70 µs per round trip on an idle machine | |
| Sequential round trips | 5 through the leader; 7 on separate machines ([round-trips.md](round-trips.md)) | | |

Bytes per node and commit, from the growth of each directory: Raft log 649, bundle log 1,001, change journal 911, shard
history 1,065. Checkpoints, indexes and the padding of syncs are the rest. The payload is about 1 KB, and it is
written nine times.

CPU in µs per commit, summed over the nodes, from one profile at 20,000/s (574 in all, with 7% steal):

| Part | µs | Part | µs |
|---|---|---|---|
| RPC, sockets and scheduler | 119 | Indexes | 67 |
| Gateway: commit, plan and batch | 64 | Apply, feed and decoding | 51 |
| Gateway: read and list | 38 | Bundles, with their syncs | 45 |
| Store: get and scan | 41 | Raft, with its syncs | 46 |
| Journal and store in the background | 33 | Certifier | 25 |
| Garbage collection and other | 44 | | |

The profile is flat: no function outside system calls has over 8%. The hot paths cost two to three times their
microbenchmarks, presumably because of cache misses.

## What stands in the way of 30,000/s

**The disk, in the first minutes.** In three consecutive runs at 20,000/s on a new cluster, the mean bundle sync fell
from 4.6 to 3.2 to 1.7 ms and throughput rose from 13,400 to 19,770/s, while the machine stayed under 50% busy (steal fell
too, from 15% to 7%). The logs reuse their files after about 40 s, and the history after 2 minutes. The same build reaches
35,000/s after 4 minutes of load. On tmpfs an earlier build committed 29,930/s at a p50 of 4.5 ms and a p99 of 35 ms.

**Then the tail.** With 2 to 5% aborts, p99 is a second attempt. A collection on the leader marked for 30 to 130 ms
every one or two seconds, and one client's p99 is already 6.4 ms.

## Gains so far

| Change | Gain | Entry |
|---|---|---|
| Page store instead of Pebble | Apply and history from about 230 to 23 µs per node | [page-store.md](page-store.md) |
| Pacing, one gateway, divided processors | See the entry | [batching.md](batching.md) |
| Admission in the client | No collapse above capacity | [overload.md](overload.md) |
| Index rounds and fewer partitions | 222 to 75 µs at 8,000/s | [index-tuning.md](index-tuning.md) |
| Packed listings | Removed one message per entry, a seventh of the leader's allocated bytes. Not timed alone | |
| All together | 11,110 to 34,684/s, and 1,395 to 385 µs | |

Only the total was timed on an idle machine, with three runs of the new commit and one of the baseline. The single
changes were compared in single runs, mostly on a busy one.

## Not tried

- Preparing zero-filled log segments in the background, so that the first minute behaves like the fifth.
- Writing bundles to f+1 holders only (1 KB less), a journal that refers to the bundle log (2.7 KB), and history that is
  rebuilt from the journal instead of being written (3.2 KB). Together they would halve the bytes.
- Clients that read from replicas directly; a certifier on several threads; other inline limits.
- Half of PostgreSQL's one-client latency, 0.7 ms, is below two sequential syncs here. It needs the bundle's and the
  record's sync to overlap, which the rule "no record before its bundle is durable" forbids.

## Growth with the node count

Idle `quire dev` clusters on a busy machine: 50, 100 and 200 nodes started in 1 to 2 s, used 1.5, 3.7 and 4.5 cores and
1.7, 3.4 and 6.9 GB, and held 880, 1,909 and 3,853 connections. Nothing is quadratic.
