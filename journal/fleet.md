# 300 nodes and 60 million objects

Separate virtual machines, three zones, f = 2, TLS, notes of 256 bytes. Every figure is one run on shared hosts. Time
did not allow alternating runs, so changes that were deployed together have only a common figure.

## 48 storage nodes

5 voters (4 cores), 3 gateways (8), 48 storage nodes (1), 6 million objects. A round trip took 1.8 to 3.1 ms and a sync
1.2 to 3.5 ms, so seven round trips give one client a p50 of 25 ms. Loading ran at 130,000 objects/s, and the indexes
were complete 4 minutes later. p50 and p99: 34 and 268 ms at 2,000/s; 34 and 302 ms at 3,000/s; 56 ms and 6 s at 4,000/s,
with 3,599 committed and 129 failures in one small hot tenant. Storage nodes were at 56% CPU and under 700 MB.

At 1,000/s with a voter and a storage node destroyed, a gateway's disk at 20 IOPS, a zone cut off for 12 s and power loss
on all storage nodes, the audit and 29,779 operations were clean, 68 transactions timed out and the longest gap was
3.5 s. The slow disk cost a second without commits. Redundancy returned after 70 s, with a repair delay of 60 s.

Two changes followed, not measured alone: builders fetch many bodies in one call, and partial replicas space their polls.

## Throughput

[The results page](fleet-figures-0.2.0.md) has the set-up, the load and the last figures.

| Step | Offered/s | Committed/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| Start | 10,000 | 9,861 | 50 | 1,484 | 123 |
| Start | 25,000 | 20,630 | 808 | Timeout | 46,819 |
| Start, folders capped at 2/s | 25,000 | 24,700 | 289 | 2,689 | 71 |
| A | 25,000 | 24,440 | 103 | 6,447 | 2,538 |
| A, `peak` | 8,000 | 6,093 | 248 | Timeout | 36,723 |
| B | 5,000 | 4,947 | 50 | 147 | 0 |
| B | 15,000 | 14,910 | 54 | 487 | 100 |
| C, `peak` | 8,000 | 7,702 | 85 | 8,864 | 1,312 |
| D | 15,000 | 14,850 | 46 | 619 | 454 |
| D | 25,000 | 24,500 | 71 | 2,679 | 1,079 |

- **A.** No node was short of CPU; the gateways' and the leader's message rates were the limit. One recipient now forwards
  a batch's pushes. Batch and read round intervals grow with the gateway count. Only read rounds carry summaries, where
  every call in flight had carried nearly the same one. Feed polls avoid the leader. Read hedges follow the mean latency.
- **B.** Two gateways whose hosts withheld 22% and 60% of the CPU time were drained.
- **C.** Gateways cache repeated reads. The mean read stage fell from 250-390 ms to 5-44 ms (with B).
- **D.** Bundle writes avoid slow members: on most gateways 9-16 ms, from 15-50 ms. Read rounds change their witnesses
  after a miss. That showed no gain: snapshots took 13-15 ms everywhere, after 6-8 ms on some gateways and 18-23 on others.

A restart with a newer index format rebuilt every partition by itself in about two minutes. With the same format, the
indexes followed within seconds of the restart of all nodes.

## Three collapses at 15,000/s

| Run | Result | Change |
|---|---|---|
| 1 | The leader's loss began about 60 elections, and 2.7 million transactions failed. Clients had spread over all 300 nodes, and leaders held 65,536 proposals | Clients stay on commit gateways; 16 batches in flight per gateway; probes scale with the node count |
| 2 | The leader's loss cost a third of one second's commits. Latency rose to 1 s when the zone returned, and commits stopped for 25 s after another zone lost power | 4 MiB of proposals in all, 64 KiB per summary, and 20 attempts/s at other members. **Wrong guess**: this was not the main cause |
| 3 | Commits stopped when the zone returned, without any election | See below |

A profile after a fourth partition, at 10,000/s, showed over 80% of the leader's and a follower's CPU time in the feed, with 600 to 900
scans at once on each. 92 replicas were 15 s behind, the cache held less than that, and each poll read and parsed every
entry again. A poll took seconds and was hedged after 50 ms, and abandoned scans kept running. Scans now stop with their
call, load at most 256 entries per page, two at a time, and share them. **This fix has only a unit test.** Repeat run 3.

Run 1 also had power loss on 149 nodes. Two gateways and two storage nodes were destroyed while its outcomes were being
resolved, and redundancy was full within about two minutes. Its audit could not resolve its outcomes, and so failed. Its
history had 706 violations with 60 ids unresolved; with their outcomes added, only the missing final read remains. The
audits of runs 2 and 3 found every file once, and their histories (33,596 and 26,871 operations) were clean.

The fourth partition hit the run in which the indexes had been dropped. That run had not reported 95 s after its end,
when the machines were released, so it has no audit and no commit p99. Resolves are not batched, and ran at about 9,500/s.

Not run: `peak` for 10 minutes or above 8,000/s, rates above 25,000/s, `old-snapshots`, holders destroyed under load, an
outage beyond the retention, 192 nodes, and an hour of memory figures.

## At ten times the size

These are extrapolations, in the order in which the limits would be reached.

| Limit | Evidence | Design change |
|---|---|---|
| Hot tenants | Their searches overload their builders from `peak` 15,000/s on, and their transactions sometimes time out | Let standbys answer searches; split index partitions by load; split shards within seconds |
| The leader's network | Certifying takes 18 ms on a gateway and 7 ms on the leader. Summaries grow with gateways times commits | Learners that serve summaries, the feed and heartbeats, so that the leader only orders |
| The feed | Every commit is tested against every replica: 18% of the first leader's CPU time, and a hundred times the work | Route each commit once by shard, into per-shard queues on those learners |
| The cluster map | Changes travel as differences, but every node stores and indexes all of it | Store differences too; give storage nodes only their part |
| The certifier | The log alone decides 116,000 to 163,000 records/s | Check conflicts in parallel by key range |

## The zone's return, with the fix

One run on 164 nodes (5 voters and 9 gateways with 8 cores, 150 storage nodes with 2), 4 million objects of 256 bytes,
15,000/s offered for 65 s, one zone of 54 nodes cut off for 15 s. 14,516/s committed with a p50 of 74 ms; 679 timed out.
The cut stopped commits for 2.1 s and its backlog drained in 10 s. The return lowered the rate to 9,500/s for one second
and raised the median to 0.7 s; it was back under 100 ms after about 6 s and normal after 8 s. The audit and a history of
21,134 operations were clean. The unfixed code was not run at this size, so the run does not prove that it would have failed.

## Second run at 300 nodes (8a1d757)

**Before it**, 48 storage nodes and 4 gateways showed that the limit is packets per machine. At `peak` 5,000/s a gateway used
2.8 of 8 cores with 42,000 packets/s each way; its stages took 12 ms and clients saw 770 ms. That led to paced writes, a body
cache and [direct reads](direct-reads.md), and to 34 gateways. [Turns](hot-folders.md) and the sixth round trip came with them,
so none has a figure of its own at this size.

| Order | Run | Result |
|---|---|---|
| 1 | Load | One storage node with a stalled disk was killed at 7.9 GB; see [disk-faults.md](disk-faults.md) |
| 2 | `transactions` 25,000/s, 12 s | One generator's share: p50 37 ms, p99 97 ms, 0.1% aborts. The first run had 71 and 2,679 ms |
| 3 | `peak` 25,000/s through gateways | Saturated: the read stage took 206 ms. No report within the time allowed |
| 4 | `peak` 15,000/s; 25,000/s with direct reads | p99 191 and 3,406 ms. The second was improving, which I took for a warm-up |
| 5 | That run for 10 minutes, unattended | **Wrong guess.** About 20,500 versions/s. My script stopped the generators 87 s after the end, before they reported |
| 6 | Six scripted runs | None ran: each waited for index partitions that were still `comparing`, until 6 minutes after run 5 |
| 7 | Index drop at 25,000/s | 23,590/s, 136,634 failed. Most failed in the last 30 s, in which a storage node was silent |
| 8 | 40,000, 60,000 and 80,000/s | Only the last reported |
| 9 | Failures at 15,000/s | Nothing lost. The zone's return no longer stalls at this size |
| 10 | 25,000/s, `old-snapshots`, `large-bodies`, 35,000/s | On the results page. 25,000/s was much slower than run 2, with 657 index partitions instead of 434 |

Next, in this order, and on 48 nodes first:

1. Find why 16% of the transactions timed out in seconds 0 to 60 of run 9, before any fault, and none afterwards. The hot
   tenants are redrawn every 30 s and carry 8.3% each. Errors in `old-snapshots` said that no shard replica answered. A guess,
   not checked: a small hot tenant lies in one shard, whose 2-core replicas saturate before it splits. Shards also merged from
   1,075 to 911 between runs, which may undo such splits.
2. Find why `comparing` takes minutes on an idle cluster, when a whole rebuild takes 42 s under load. Two members were
   down, and the last partitions finished as they returned. Suspect the rule that a journal gap is `unavailable` until every member lacks it.
3. Searches of the largest tenants wait over a second for a worker on their builders.
4. Commits resumed only 25 s after the last restart in run 9. Deferred checkpoints lengthen the replay, but this was not profiled.
5. Give a generator a deadline for resolving outcomes and auditing, after which it still reports its latencies. Never chain
   unattended runs behind one that may overload.
6. Still not run: 12, 48 and 192 nodes for capacity, holders destroyed at acknowledgement, an hour of memory figures.
