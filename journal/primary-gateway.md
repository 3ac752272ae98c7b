# One gateway for a small cluster, while it has room

**Problem.** Three nodes that all take transactions run three streams of batches and read rounds, and register with each other. That was two thirds of the
[CPU added since 0.2.0](roofline.md). But they had been [spread](home-replica.md) because one gateway limited three separate machines.

Three placements were built behind a temporary switch. In "commits", the leader gets all commits and the homes stay spread. In "all", it is also every folder's home.

One idle 32-core machine, 1 million objects, alternating runs of 4 to 8 s. The host withheld CPU from the first spread run and from "commits".

| | Spread, two runs | Commits, one run | All, three runs |
|---|---|---|---|
| Server CPU µs at 1,500/s | 2,650, 2,676 | 2,157 | 2,053, 2,002, 2,039 |
| The same at 22,000/s | 827, 749 | 658 | 557, 553, 538 |
| p99 ms there | 402, 23 | 24 | 24, 25, 40 |
| 512 clients, commits/s | 25,059, 31,720 | 23,796 | 27,540, 32,472, 32,422 |

Three machines with 8 cores, 2 million objects, R 1.4 to 2.2 ms, in the order spread, all, commits, spread, all. The hosts became busier after the second.

| | Spread | Commits | All |
|---|---|---|---|
| p50 ms at 2,000/s | 14.3, 15.7 | 71.7 | 17.6, 22.6 |
| p99 ms at 14,000/s | 88, 131 | 614 | 1,525, 4,276 |
| 1,200 clients, commits/s | 21,847, 18,294 | 12,908 | 15,001, 13,862 |

So each placement wins in one setting. On separate machines the leader stopped at half of its processors, presumably at the limit of its tunnel, with 135 MB/s. On one
machine it was still ahead at that utilization. **Utilization alone therefore cannot choose.** The leader is the primary while it uses under 65% of its processors (later 80%), if it has ever seen
a heartbeat round trip under 0.5 ms, and one under 5 ms in the last second. A saturated link should fail the last test through its standing queue; no fast network between
machines was available to confirm that. The first version demanded 0.5 ms in every second. Under load the scheduler alone exceeds that, and the choice kept changing.

The choice travels in heartbeat replies and in the replies to clients. A flag in the cluster map was rejected, since commit gateways there also hold bundles. While nodes disagree,
a read is forwarded or a turn is lost, which costs a retry.

The leader's own read rounds used Raft's confirmation, of which one runs at a time. It now asks one follower, as other gateways do. That was not timed alone.

## Larger batches at the primary

At 1,500/s a batch had three commits, and its fixed cost was three quarters of the CPU. The primary now spaces batches by 4 ms and read rounds by 2 ms, unless the previous one
had a lone caller. Three alternating runs on the idle machine:

| | 2 and 1 ms, from 8 callers | 4 and 2 ms, from 2 callers |
|---|---|---|
| 1,500/s: server CPU µs | 1,972, 1,831, 2,067 | 1,408, 1,221, 1,368 |
| Its p50 ms | 5.2, 5.0, 5.5 | 7.5, 7.0, 7.0 |
| 8 clients: commits/s | 1,598, 1,456, 1,623 | 1,328, 1,443, 1,267 |
| 25,000/s: server CPU µs | 813, 570, 589 | 531, 494, 552 |
| Its p99 ms | 553, 44, 36 | 43, 35, 38 |
| 768 clients: commits/s | 29,357, 34,692, 35,309 | 28,315, 34,296, 29,872 |

So a third of the everyday CPU costs 2 ms, and a few closed-loop clients lose an eighth of their rate. One client is unaffected. The host withheld 10% and 5% of the cores in the
two low runs of the last cell. Other gateways keep the short spacing, because on a slow network every millisecond of an attempt adds about two to the p99.

At 35,000/s the three nodes write 335 MB/s to their one disk, and a sync takes 2 to 4 ms. The disk is then the limit.

**Not kept:** a Raft tail marker that copies only batches of up to 8 KiB, and otherwise follows the log's sync. It saved 1.4 KB of 9.1. In three alternating pairs the closed-loop rate rose
from 25,228, 29,853 and 32,982 to 27,002, 31,363 and 34,194/s. But in the two quiet pairs at 25,000/s, p99 rose from 50 and 34 to 54 and 38 ms, and separate machines would only pay the second sync.

**Narrowed afterwards.** At 20,000/s the long spacing gave a p50 of 12.0 to 12.6 ms and a p99 of 28 to 42, above the limit of 25. It now applies only after a batch of under 16. On another
machine that gave 11.0 to 14.2 and 26 to 40 ms, at 553 to 599 µs instead of 486 to 519. Release 0.4.0 was slower there too (p50 13.5 to 19.6 against 8.4 and 10.6 ms), so the effect is not isolated.

## Shorter waits

Three changes were switched at run time on one idle machine, in three series of 4 s runs. The host starved the first series, in which no variant held 26,000/s. The other two:

| At 26,000/s | Log entries/s | Snapshot ms | p50 ms | p99 ms |
|---|---|---|---|---|
| A held record whose predecessor has arrived starts an entry | 502, 552 | 2.0, 1.7 | 15.1, 11.9 | 53, 51 |
| **It waits up to 1 ms for the next proposal** | 417, 429 | 1.5, 1.5 | 11.1, 10.5 | 30, 44 |
| **Also, a read round starts once it has 12 callers** | 416, 431 | 1.1, 1.0 | 10.6, 9.7 | 26, 21 |
| Also, batches 1.2 ms apart; 5 to 11% more CPU, not kept | 602, 569 | 1.0, 1.1 | 9.7, 11.2 | 47, 39 |

With 768 clients, a leader that stayed the primary committed 31,189, 34,225 and 38,562/s, against 28,381, 26,344 and 25,658/s under the limit of 65%. Steal was higher in the latter runs. The limit is now 80%.

**What sets the p99 now.** Halving the disk's bytes left the syncs at about 2 ms. In a quiet run at 28,000/s, over half of the episodes of slow batches coincided with the leader's garbage collection: 30 to 45 ms
every 5 s, in which it allocated at a third of its usual rate. It allocates about 39 KB per commit, and no call site has over a tenth of that.

## Shorter waits, again

At 28,000/s, a scratch build changed its variant every second. These are medians of about seven seconds without a [collection](heap.md) at the leader, in two runs. The host withheld more CPU from the first.

| Variant | p50 ms | p99 ms | Server CPU µs |
|---|---|---|---|
| None | 11.8, 10.3 | 24.3, 20.0 | 530, 534 |
| The tail marker copies up to 64 KiB instead of 16, so the log's two syncs overlap | 11.2, 9.0 | 21.9, 18.2 | 541, 529 |
| Bundles use plain S2, without its better search and Huffman coding | 9.9, 9.4 | 20.1, 19.2 | 518, 534 |
| A read round starts with 6 callers instead of 12 | 12.0, 9.9 | 23.3, 18.6 | 528, 521 |
| **All three, kept** | 9.2, 8.9 | 18.3, 18.7 | 510, 513 |
| Batches 1.2 ms apart | 13.4, 9.8 | 26.2, 19.6 | 519, 549 |
| All four | 9.7, 8.6 | 19.8, 18.0 | 535, 545 |

The first two give back some of the [saved disk bytes](disk-bytes.md). The disk's bandwidth had stopped being the limit.
