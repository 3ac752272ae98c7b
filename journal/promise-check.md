# Independent check of the promises

A model-made check, by a model that wrote none of the product. It ran real processes on loopback, on a shared 32-core
machine with a load average of 20 to 50, so the times are not performance figures. The commits are in the tables.

## Promises

[Guarantees](../docs/guarantees.md#promises) lists them with their tests: durability, one outcome for an id or an
idempotency key, snapshot reads, fresh snapshots, serializability, refusal by a minority, pins and collection, exact
searches, index convergence, watch, and old or empty disks.

## A 15-minute outage

Commit a5c314e, 5 nodes, default windows, 100,000 objects. `quire-bench run --mix peak --rate 100` and
`quire-chaos record --think-time 60ms` ran for 19 minutes. Node 4, the builder of 3 of 16 partitions, was killed after
one minute and started 15 minutes later. A probe searched all partitions twice a second.

| Check | Result |
|---|---|
| Benchmark | 113,793 folder transactions, none failed. Longest commit gap 148 ms |
| Audit | Each of the 100,000 files exists once, also through node 4 |
| History | 317,819 operations, 63,774 commits, no violation |
| Searches after the kill | The probe waited 4.9 s and was answered |
| Searches after the restart | It waited 3.7 s. Then it got no answer for 13.6 s, with two refusals |
| The benchmark's searches | 5 of 5,661 refused |
| Cluster | Healthy, with no move in progress, within 30 s of the restart |
| Indexes | All 16 following, without lag. Node 4 recovered one partition by comparison and two from a standby. A search and a listing both counted 102,474 keys |
| Disk | At most 964 MiB on a node, sampled each minute of the outage |

## Own workloads

A program that shares no code with the history checker checked these invariants. It is not in the repository, because
it found nothing under load that the checker's rules do not cover.

- 13 balances keep their total. Two reads at one version agree, through any nodes.
- 1,300 files exist once each, and match their manifests, under moves and prefix moves. Two thirds use one hot folder.
- At most one key exists among an absent key, a listing and a listing's child prefixes (write skew).
- A register is never read below its acknowledged value through any node, by Go, the CLI, HTTP or JSON.
- A counter rises once per idempotency key, although the calling process is killed during its call.
- A snapshot that is pinned for 20 s keeps its listing and bodies across restarts and collections.
- A paged prefix search, and a replayed watch, equal a listing at their version.

The read window was 5 s, the upload lease and the repair delay 4 s, and the shard limit 64 KiB. The faults were kills,
pauses and partitions of up to f nodes, emptied and old data directories, a kill of all nodes, and a join followed by a
drain, during which another node restarts, and a removal.

| Commit | Nodes | Faults | Last version | Register reads | Idempotency keys | Searches | Pinned snapshots | Shards | Violations |
|---|---|---|---|---|---|---|---|---|---|
| a5c314e | 5 | 20 | 26,859 | 61,396 | 748 | 415 | 18 | 6 to 18 | 0 |
| 2a49157 | 12 | 21 | 17,908 | 45,813 | 708 | 380 | 18 | 16 to 50 | 0 |
| 2a49157 | 3 | 16 | 23,315 | 51,598 | 585 | 363 | 15 | 4 to 11 | 0 |
| e1c9e30 | 5 | 21 | 26,876 | 62,935 | 742 | 465 | 18 | 6 to 20 | 0 |

With a planted defect, a gateway that keeps every speculative read, the program reported stale reads within seconds.
So did `TestRandomFaults`, and the defect is now in `internal/plantedtest`.

## quire-chaos run

| Commit | Nodes | Seed | Faults | Operations | Commits | Violations |
|---|---|---|---|---|---|---|
| a5c314e | 3 | 880031 | 11 | 41,054 | 7,585 | 0 |
| a5c314e | 5 | 880051 | 15 | 47,849 | 9,059 | 0 |
| a5c314e | 5 | 880052 | 18 | 43,025 | 7,755 | 0 |
| a5c314e | 12 | 880121 | 15 | 36,221 | 6,447 | 0 |
| e1c9e30 | 5 | 880053 | 13 | 32,201 | 6,025 | 0 |

## Findings

1. **Wrong answers after `cluster recover`; fixed in c5efb4b for reachable nodes.** On 12 nodes, two voters were down,
   one was on an old disk and two had missed six commits. The recovery dropped those, but the storage nodes had applied
   them. At version 17 one gateway then returned the old value of a key and another the dropped one. For the first
   seconds all agreed, because they read at an older equivalent version. The recovery now asks every member, and refuses
   if one has seen a version or a log index beyond the reachable voters' logs.
   `TestForcedRecoveryRefusesToDropAppliedCommits` fails without that.
2. **A node that does not answer during that recovery was not fenced; [since fixed](voter-recovery.md#fencing-a-forced-recovery).** Restarted voters with dropped entries
   exited within 0.3 s, and no wrong answer from them was seen. By the code, a node that is no voter has no such check.
   The version bound also counts each unapplied record as a commit, so it can miss a restarted node that is only a few
   versions ahead. A complete fix needs a recovery number in the connection handshake. The command and the documents
   now state that such a node must not run again on its disk.
3. **Fixed; availability only: moving a partition refused its searches until the new builder had loaded it.** That caused
   the 13.6 s above, although the previous builder was running. The copy ran beside node 4's shard and blob group moves,
   which share its rate limit. The previous builder now answers until its successor is current: since 51b9878 after a
   move for balance (`TestRebalancingKeepsAnswering`), and later also during a drain (`TestDrainKeepsAnswering`).
4. The message for a damaged majority of voters recommended `cluster recover`, which refuses unless a voter is missing.
   It now names only the backup.
5. Corrected statements: the exceptions to "never a wrong answer", the 2 s in which a minority with a quorum of voters
   still commits, the journal's bounds, why a page token expires, and how a transaction chooses its gateway.

Reading the read rounds, `recency`, speculative reads, shard transfers and the collector gave no counterexample. The page
store was checked through the workloads, and hardly read. Processes were killed, so no run here lost unsynced writes.

## Changed tests

- **`failover_test.go` in ba172eb is as strict as before.** No assertion, limit or count changed. The 12 folders reach
  all three gateways, which both tests assert. With gateway avoidance disabled, `TestFailedGatewayIsAvoidedUntilItRecovers`
  fails in its paused and stalled cases.
- **`TestInterruptedRecovery` is as strict as before**, judged from [its journal entry](index-checking.md), since the
  earlier forms were never committed. The longer outage and the partition make the required states occur, and it now
  asserts that the recovery outlasted the retention. The second stall that was removed could not be observed. The killed
  case still interrupts twice, and both cases require convergence and pass the history check. If the partition has moved,
  the test interrupts a rebuild instead of a comparison.

## Second check, after the last fixes

A model-made check by another model, which wrote none of the product before finding 6. All runs used real processes on
loopback, two at a time on 10 shared cores. No run lost unsynced writes. The own workloads are the program above, with
all its fault kinds. `quire-chaos run` had kills, pauses, partitions and the three index faults.

| Commit | Nodes | Faults | Last version | Register reads | Idempotency keys | Searches | Pinned snapshots | Shards | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 170b25a | 12 | 17 | 11,375 | 30,198 | 543 | 270 | 15 | 16 to 42 | 0 |
| 170b25a | 5 | 10 | 10,504 | 24,317 | 360 | 202 | 9 | 6 to 17 | 0 |
| 170b25a | 3 | 9 | 11,307 | 23,337 | 283 | 175 | 9 | 4 to 9 | 0 |
| aa8b4a1 | 5 | 7 | 5,597 | 15,765 | 223 | 147 | 9 | 6 to 13 | 0 |

| Commit | Nodes | Seed | Faults | Operations | Commits | Violations |
|---|---|---|---|---|---|---|
| 170b25a | 3 | 990031 | 17 | 118,000 | 19,946 | 0 |
| 170b25a | 5 | 990051 | 20 | 84,915 | 13,861 | 0 |
| 170b25a | 12 | 990121 | 23 | 52,720 | 8,672 | 0 |
| 170b25a | 12 | 990122 | 19 | 80,211 | 13,326 | 0 |
| aa8b4a1 | 12 | 990123 | 15 | 41,472 | 6,792 | 0 |

6. **`journal_truncated` inside the retention; fixed in aa8b4a1.** Found by reading, and reproduced in `internal/shard`.
   A moved or damaged replica that is partitioned before it has copied its journal reports the gap as truncated. The
   router preferred that answer to the other replicas' silence, so a watch through that node ended instead of failing
   over. A watch now gets `unavailable`, unless its version is below the journal floor or every replica reports the
   truncation. `TestPartitionedReplicaWithAGapTruncatesNothing` fails without that. The cost: a watch that is past the
   byte limit gets `unavailable` while a replica is down, at most until the retention ends. Index builders keep the old
   rule, because they can recover by comparison. A second model read the fix and found no defect; it ran no faults against it.
7. **Found by reading; fixed.** If every assigned replica had failed to copy the journal because its former holder was
   unreachable, they all reported the truncation, and a watch still ended early. See
   [the change journal](range-transfer.md#the-change-journal) and `TestUnreachableFormerHolderTruncatesNothing`.
8. **Availability only, found by reading; fixed.** While commit gateways were reachable and refused, a client tried other
   members at most every 50 ms. With all commit gateways on the minority side, that limited it to about 20 calls a second.
   See [client-failover.md](client-failover.md#commit-gateways-in-a-minority).

Reading gave no counterexample in the gateway read cache, local reads at an equivalent version, summaries and their size
limit, witness rotation, the fence, the pre-vote tie-break, partition handover, forwarded pushes, the limits on proposals
and feed reloads.
