# Where the time goes

The main job is the folder transaction at 25,000/s, on 60 million objects and 300 machines. **This is not that size.** It is commit 43b9bdf4 on one virtual machine with
32 cores and one disk: 5% of the objects on 3 processes, and 3% on 56. Objects have 256 bytes, and there is no TLS and no real network. Each figure is from a single run.

**25,000/s was not sustained in either run of 3 minutes.** The host withheld 13 to 14% of the CPU (steal), in episodes of up to 39%. The table has the second run, which was the better one.
Figures marked (*) are from three nodes with 1 million objects.

| | 3 nodes, 3 million objects, 25,000/s for 180 s | 5 voters, 3 gateways, 48 storage nodes, 2 million objects, 8,000/s for 15 s |
|---|---|---|
| Share of full size: objects, nodes, rate | 5%, 1%, 100% | 3%, 19%, 32% |
| Result; both audits passed, and nothing failed | 24,427/s; 2.3% of the arrivals found under six files. Steal 13% | 7,861/s. Steal 26% |
| **Time for 4.5 million transactions** | 180 s as offered; **140 s** at the closed-loop rate of 32,128/s | 332 s at the 13,538/s that it committed when offered 25,000 |
| **The [limit](#the-limit)**, an estimate | **28 s; the run is 5.0 times that** | 28 s, as for three nodes; 12 times |
| **One transaction, ms: p50, p99** | **21, 3,144**. In the 49 seconds with under 5% of steal, the median second had 7.6, 18.6 | **50, 260** |
| Its limit | 1.0 ms. One client alone takes 2.3, 3.5 | 1.0 ms |
| **At the client, ms: mean, mean of the slowest 1%** | | |
| Generator's queue | 516, 2,787 | 3.1, 14 |
| Read call | 108, 316 | 18, 217 |
| Retries | 0.08, 0.14 | 0.3, 22 |
| Commit call | 15.6, 24 | 43, 87 |
| **At the servers, ms: p50, p99** | | |
| Snapshot | 1.3, 11 | 2.0, 23; only 5% of the reads take one |
| Turn | Under 0.03, 32 | Under 0.03, 96 |
| Listing and manifest, one call; the listing has 82% of their CPU (*) | 0.03, 0.7 | 0.07, 1.0 |
| Bundle quorum, per batch; one holder's write and sync | 2.5, 13; 1.3, 13 | 8.8, 50; 3.8, 28 |
| Log commit, per entry; one voter's write and sync | 2.4, 15; 1.4, 11 | 6.6, 33; 3.3, 20 |
| Certification, per entry | 0.36, 2.7 | 0.15, 4.0 |
| Whole commit, with its waits for batches | 11, 48 | 32, 150 |
| Request and reply: the client's mean minus the server's | 2.9 | 8.6 |
| Apply, per batch | 0.8, 5.2 | 0.17, 2.6 |
| Acknowledgement to index coverage | 228, 460 | 174, 334 |
| **By node: half, 90%, last** | Of three nodes, 90% is the last | |
| Apply lag, ms | 2.2, 6.4, 6.4 | 12, 29, 36. The last was another node in each of 14 samples: waiting, presumably for its next frame |
| Text index lag by partition, ms | 88, 266, 266. Two of the partitions were last in 63% of the samples | 59, 200, 263. No partition was usually last |
| Load until applied, s | 3.8, 3.8, 3.8 (*) | 31.9, 31.9, 31.9. All wait for the loader |
| Load until indexed, s | 8.3, 11.4, 11.4 (*). Waiting: 3 partitions split into 5, with the machine 79% idle | 38, 41, 42. Waiting: 49 partitions split into 66 after the last write |
| Index rebuild without load, s | Not run | 3.2, 4.1, 6.4. More work: the last three had 134,000 to 143,000 objects, and the mean is 42,000 |
| SIGKILL of all until ready, cached files, s | 3.6, 6.8, 6.8 (*). More work: the last took 46 s of CPU for its replay, the others 23 | 2.8, 2.8, 2.9. All need a leader first |
| **The 32 cores during the transactions, %** | | |
| Servers computing, with scheduler and page faults | 41 | 37 |
| Servers sending and receiving, in the kernel | 3 | 9 |
| File system and disk driver | 3; the disk was busy 73% of the time, at 175 MB/s | 4 |
| Generator | 12 | 7 |
| Idle or withheld | 42 | 41 |
| **Cores per node: running, waiting for a core** | Leader 8.2, 1.0 of its 14; followers 2.7, 0.7 | Voters 0.6, 1.5; gateways 0.9, 2.1; storage nodes 0.15, 0.17, 0.25 running (half, 90%, most) |
| Share of the time in which a voter syncs its log | 49 to 60% | 79 to 85% |
| **The cores up to the 90%: user, kernel, I/O wait, steal, idle, %** | | |
| Load | 31, 14, 8, 2, 45 (*) | 17, 19, 16, 36, 12; the disk was busy 95% of the time |
| Index rebuild | | 26, 8, 2, 2, 61 |
| Restart | 31, 14, 1, 4, 50 (*) | 55, 22, 15, 4, 4 |

## Why the slowest were slowest

The seconds of both 3-minute runs, by their steal. Each cell has the first run, then the second.

| Steal | Seconds | Median commits/s | Median p99 ms | Seconds with a p99 within 25 ms |
|---|---|---|---|---|
| Under 5%, and the leader did not collect garbage | 31, 42 | 24,936, 24,940 | 16, 17 | 27, 31 |
| Under 5%, and it did | 7, 7 | 24,909, 24,830 | 35, 33 | 1, 0 |
| 5 to 15% | 75, 55 | 24,985, 25,021 | 63, 41 | 16, 16 |
| 15% or more | 67, 76 | 19,767, 23,524 | 6,619, 1,389 | 0, 0 |

So the tail is a slower machine, and then waiting behind the backlog that it left. Conflicts are not the cause: 0.2% of the attempts aborted.
The runs cannot say how much of the steal their own use of memory and disk caused on the host.

**Meanwhile the followers were mostly idle.** The leader, as the [primary](primary-gateway.md), took over 90% of the commits in 148 of the 180 seconds, and transactions queued for its turn slots in 61.
A Go execution trace of the leader covers 2 s of such a backlog, at 20,000/s with 1 million objects. Its read and commit handlers were blocked for 1,542 s in sum:

| Waiting for | Share |
|---|---|
| A turn slot | 48% |
| The next batch, and its bundle quorum | 20% |
| The log and certification | 20% |
| The folder's turn | 7% |
| A snapshot | 4% |

All goroutines together waited 110 s for a processor, and the process ran for about 19 s.

## Method

```sh
export LOAD_FLAGS="--object-size 256" OBJECTS=3000000
scripts/benchmark-phases.sh 10 180 --rate 25000
```

That prints the stages, the lags, and the times of each node and of the machine. These runs gave it clusters that were started by hand, through `CLUSTER_FILE`.
The three nodes had `--max-procs 14`, as in `quire dev`, and had served 1.8 million transactions before the first run. In the large cluster, with f = 2 and three zones, storage nodes had 2 processors and 1.5 GiB, and the others 8 and 8 GiB.
The generator had 8. Nothing else ran but the samplers, at 0.1 to 0.3 cores. An attempt to touch 45 GiB of the machine's memory beforehand was stopped unfinished after 70 s.

- Server stages come from `/metrics`. The buckets double, so a quantile is interpolated within a factor of two. Stages per batch are not weighted by its size.
- Lags are the medians of one `cluster status` and `index status` a second. Load, rebuild and restart were polled with those and `/readyz`, to about half a second.
- The kinds of CPU time come from `perf record -a -g -F 49`, by the functions on each stack. Waits for a core come from `schedstat`. The script does not run `perf`, and does not time a load, rebuild or restart.
- **Size.** Three million objects took 7 GB after the load and 27 GB under load, of the 28 available. Each node then had 4.1 GiB of bundles for its journal, and its store had grown about fivefold, to 2.1 GiB. The nodes had up to 38 GiB of memory together.

**Not measured:** separate machines, TLS, and more than 56 nodes. The shares of the transactions' rows cover the whole run, not its fastest 90%. Of the read call's mean of 108 ms, the servers'
stages explain 3, and the queue for turn slots about 4, by its mean length. The rest passes in the client or before the handler, where no histogram looks.

## The limit

| Unit, before and after the runs | p50 | p99 |
|---|---|---|
| Loopback round trip of 200 bytes, ms | 0.091, 0.073 | 0.35, 0.11 |
| Overwrite and sync of 4 KiB, ms | 0.13, 0.09 | 0.57, 0.18 |
| The same with 48 KiB, by three writers at once | 0.29, 0.26 | 0.74, 0.48 |
| 512 MiB of direct writes to a new file, GB/s | 1.1, 1.2 | |
| One loopback socket, GB/s | 1.1, 1.7 | |

| Resource | Least per commit | For 4.5 million |
|---|---|---|
| CPU | 200 µs, the [roofline's estimate](roofline.md) for three nodes, on 32 cores and with a free generator | **28 s** |
| Disk | [3.6 KB](disk-bytes.md): three copies of a bundle and a record, at 1.1 GB/s | 15 s |
| Network | 8.3 KB, over three sockets | 12 s |

One transaction needs five round trips and two quorum syncs in sequence: 5 × 0.091 + 2 × 0.29 = 1.0 ms.

The 200 µs are the weakest figure. Microbenchmarks, run together just afterwards, took 24 µs to apply a commit, 5.7 to certify it, 14 to index its moves and 21 to pack a listing.
With three replicas that is 122 µs, where the estimate allows 94.

## Pushes

Every run on the otherwise idle machine, in order. All audits that ended passed.

| Cluster | Load | Seconds | Steal % | Commits/s | p50, p99 ms | Failed | Server CPU µs | Remark |
|---|---|---|---|---|---|---|---|---|
| 3 nodes, 3 million | 25,000/s | 25 | 12 | 24,612 | 17, 722 | 0 | 491 | Just after a restart |
| | 25,000/s | 180 | 14 | 23,657 | 161, infinite | 165,181 | 561 | The generator's queue overflowed |
| | 25,000/s, traced | 12 | 24 | 20,720 | 1,042, 2,068 | 0 | 557 | |
| | 768 clients | | | | | | | Interrupted, to repeat the main run |
| | 25,000/s | 180 | 13 | 24,427 | 21, 3,144 | 0 | 562 | The main table |
| | 768 clients | 12 | 5 | 32,128 | 21, 63 | 0 | 553 | The nodes used 6.7, 5.4 and 5.6 cores |
| | 60,000/s | | | | | | | No result: the nodes were killed at the limit of the disk space |
| 56 nodes, 2 million | 8,000/s | 15 | 26 | 7,861 | 50, 260 | 0 | 1,701 | The main table |
| | 25,000/s | 10 | 12 | 13,538 | 4,366, 6,959 | 0 | 1,217 | A quarter of the cores idle |
| 3 nodes, 1 million | 60,000/s | 10 | 0.4 | 26,551 | 4,674, infinite | 211,604 | 545 | The leader took every commit, on 10 cores; the followers used 2 |
| | `peak` 25,000/s | 10 | 1 | 12,600 | 5,456, 8,344 | 0 | 1,155 | The generator was the limit, at 7.4 of its 8 processors |
| | `peak` 12,000/s | 8 | 2 | 11,146 | 559, 827 | 0 | 1,256 | The same, at 7.1 |
| | Uncapped skew, 1,024 clients | 6 | 1 | 14,885 | 9.3, 568 | 0 | 603 | 62% idle; the slowest 1% spent 2.4 s in their read call |
| | `hot-folder`, 15,000/s | 6 | 1 | 14,980 | 5.9, 16 | 0 | 639 | The folder committed 160/s, 57% of its serial limit, and 4,665 of its 6,046 failed |
| | One client | 3 | 0 | 430 | 2.3, 3.5 | 0 | 4,798 | |
| | 200/s | 4 | 0 | 200 | 3.1, 6.3 | 0 | 5,412 | |
| | `large-bodies`, 200/s | 8 | 0 | 199 | 3.4, 8.7 | 0 | 13,993 | 24 bodies of 50 MB, at a p50 of 152 ms |
| The same, new | 768 clients | 6 | 1 | 27,934 | 25, 74 | 0 | 611 | Page faults took 17% of the servers' CPU and half of the generator's |
| | 25,000/s, traced | 10 | 5 | 24,042 | 87, 772 | 0 | 552 | The trace above |

At 60,000/s, six seconds committed 21,000 to 24,000/s with 24% of the machine in the kernel, and the last two 36,500/s with 10%. Growing heaps are the likely cause; that run was not profiled.

These runs looked for collapses beforehand, while other work kept the load average above 120. Their rates mean little. Every audit passed, and no node crashed.

| Cluster | Load | Result |
|---|---|---|
| 3 nodes of 2 processors, 6 million objects | 512 clients for 7 minutes | 1,398/s, and 197 failed |
| 3 nodes of 3 processors, 3 million | 384 clients for 7 minutes | 2,770/s, and 41 failed; the first behind 48 others for one folder's turn |
| 3 nodes of 2 processors and 1 GiB, 200,000, on a RAM disk. None exceeded 770 MiB | 128 clients | 1,854/s, and none failed |
| | 40,000/s | 1,427/s. Twice, about 10 s apart, hardly anything committed for 3 s; the cause was not isolated |
| | `peak` 15,000/s | 574/s, and 91% of the searches were refused |
| | Uncapped skew with 8,192 clients; Zipf 1.5 with 1,024 | 1,867/s with 2,377 failures; 495/s with 626 |
| | `old-snapshots`, 8,000/s | 1,858/s, and no spurious abort |
| | `large-bodies`, 600/s | 27 of 42 bodies failed, and no other commit |
| | 6,000/s, with `index drop` and then SIGKILL of all | Ready after 4 s; the indexes took 42 s under that overload |

## What stands in the way of twice the limit

Twice the limit is 80,000/s, or 2 ms for one client. The closed loop's factor of 5.0 is 2.8 times 1.8:

1. **A commit takes 553 µs of CPU, 2.8 times the estimate.** The profile of the main run is flat: shard 19%, gateway with its API and turns 19%, indexes 10%, transport 8%, scheduler 6%, network 6%, certifier 6%, file system 5%.
   Even with all 32 cores, 553 µs allow only 58,000/s.
2. **The servers got 17.8 of the 32 cores.** The generator took 4.1 and the host 1.4, and about 9 were idle. With 768 clients the commit call took 16 of a transaction's 24 ms, so they mostly waited for batches and syncs.
3. **A sync under load takes 1.3 to 1.4 ms, against 0.3 alone.** Six logs, the checkpoints and the indexes share the disk, and a thread that returns from a sync waits for a core. These were not separated.
4. **On one client's path, the two quorums take 1.4 of the 2.3 ms.** Their round trips and syncs alone would take 0.8.

## What to change first

None of this was tried.

1. **Coordination: let a primary with a queue spread its work.** It stays the primary below 80% of its processors, but limits turns when it is busy, which can begin at 45%. At 60,000/s it stayed at 60 to 77%, with 30 to 700 waiters.
   Spreading on waiters would use the followers' idle cores. The gain is uncertain: spread nodes reached 32,128/s, and the primary alone 36,500/s in its best seconds.
2. **Less work in the shard and the gateway**, which have 38% of the CPU. Every µs there is also headroom against steal.
3. **The tail:** the leader's collections, which double a quiet second's p99, and the largest index partitions, which made the last third of a rebuild.
4. **A histogram for the wait before the read handler**, since most of an overloaded read is unexplained.

The development builds of 0.5.0 [reached](heap.md#result) 33,579 to 44,546/s at 422 to 486 µs with 2 million objects. [Alternating runs](open-finds-0.6.0.md#what-the-fixes-cost-the-folder-transaction) of 0.5.0 and this build on another
machine differed less than the runs of each, so the host is the likelier cause of the lower figures here.
