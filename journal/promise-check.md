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
So did `TestRandomFaults`, and the defect is now in `internal/testing/plantedtest`.

## quire-chaos run

| Commit | Nodes | Seed | Faults | Operations | Commits | Violations |
|---|---|---|---|---|---|---|
| a5c314e | 3 | 880031 | 11 | 41,054 | 7,585 | 0 |
| a5c314e | 5 | 880051 | 15 | 47,849 | 9,059 | 0 |
| a5c314e | 5 | 880052 | 18 | 43,025 | 7,755 | 0 |
| a5c314e | 12 | 880121 | 15 | 36,221 | 6,447 | 0 |
| e1c9e30 | 5 | 880053 | 13 | 32,201 | 6,025 | 0 |

## Findings

1. **Wrong answers after `cluster recover`; fixed in c5efb4b for reachable nodes, and since for all (finding 2).** On 12 nodes, two voters were down,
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
4. **Fixed.** The message for a damaged majority of voters recommended `cluster recover`, which refuses unless a voter is missing.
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

6. **`journal_truncated` inside the retention; fixed in aa8b4a1.** Found by reading, and reproduced in `internal/data/shard`.
   A moved or damaged replica that is partitioned before it has copied its journal reports the gap as truncated. The
   router preferred that answer to the other replicas' silence, so a watch through that node ended instead of failing
   over. A watch now gets `unavailable`, unless its version is below the journal floor or every replica reports the
   truncation. `TestPartitionedReplicaWithAGapTruncatesNothing` fails without that. The cost: a watch that is past the
   byte limit gets `unavailable` while a replica is down, at most until the retention ends. Index builders kept the old
   rule then; they now wait 10 s before they recover by comparison. A second model read the fix and found no defect; it ran no faults against it.
7. **Found by reading; fixed.** If every assigned replica had failed to copy the journal because its former holder was
   unreachable, they all reported the truncation, and a watch still ended early. See
   [the change journal](range-transfer.md#the-change-journal) and `TestUnreachableFormerHolderTruncatesNothing`.
8. **Availability only, found by reading; fixed.** While commit gateways were reachable and refused, a client tried other
   members at most every 50 ms. With all commit gateways on the minority side, that limited it to about 20 calls a second.
   See [client-failover.md](client-failover.md#commit-gateways-in-a-minority).

Reading gave no counterexample in the gateway read cache, local reads at an equivalent version, summaries and their size
limit, witness rotation, the fence, the pre-vote tie-break, partition handover, forwarded pushes, the limits on proposals
and feed reloads.

## Third check, of the changes since 0.1.0

A model-made check by a third model, which wrote none of the product before finding 9. It shared 32 cores, at load averages
up to at least 93, so the counts are not performance figures. Findings 1 to 8 are fixed. The last runs are on 7d52c6c.

### The ledger workload

Each transaction lists a folder, moves, copies, overwrites, deletes and puts files with colliding names, and stores a description
of itself. The program replays the descriptions in version order. It compares every listing, get and paged prefix search with that
replay, and checks freshness, preconditions, `already_exists`, and that exactly the right transactions are stored. Up to half of
the calls use a client with `DirectReads`, some read old versions, and one folder is hidden. It shares no code with the history checker, and is not in the repository.

In the simulation, 48 writers keep syncs deferred on 3, 5, 12 and 8 nodes, the last with separate roles. Six faults a seed begin at
an acknowledgement: partitions, pauses, power loss of any nodes, and a stall of all but f disks, then power loss and the destruction of those f.
The resize form drains 6 nodes to 3 and grows to 5, with 11 power losses, so that blob groups are retired and added. Four seeds also passed under the race detector.

| Planted defect | Seeds that reported it |
|---|---|
| A record is proposed before its destinations are checked | 5 of 6 |
| The read cache ignores the start of a span | 5 of 6 |
| A direct read ignores the equivalent version | 6 of 6 |
| A voter acknowledges before its deferred sync | 2 of 6; 1 before the stall fault was added |
| A holder does so | 3 of 6, as a cluster that never healed; 0 before the stall fault |

### Simulation, with power loss

The columns count seeds. After the first row, each seed ran on one cluster size. `TestRandomForcedRecoveries` passed its first 100 seeds on 8a1d757.

| Commit | Seeds from | `TestRandomFaults` | `TestRandomIndexFaults` | Ledger | Resize | Ledger and resize commits | Violations |
|---|---|---|---|---|---|---|---|
| ffd0db3 | 7100000 | 305, each on 1, 3, 5 and 12 nodes | | | | | 0 |
| b432794 | 7300000 | 1,000 | 40 | 160 | 20 | 155,526 | 0 |
| 4e9912f | 7400000 | 290 | 16 | 48 | 6 | 49,830 | 0 |
| 7d52c6c | 7500000 | 210 | 16 | 28 | 4 | 30,247 | 0 |

### Real processes

No run here lost unsynced writes or used TLS. `quire-chaos run` had kills, pauses, partitions and the three index faults.

| Commit | Nodes | Seed | Faults | Operations | Commits | Violations |
|---|---|---|---|---|---|---|
| ffd0db3 | 3 | 770031 | 28 | 149,945 | 27,028 | 0 |
| ffd0db3 | 5 | 770051 | 27 | 99,879 | 17,300 | 0 |
| ffd0db3 | 12 | 770121 | 31 | 97,381 | 16,956 | 0 |
| b432794 | 3 | 770032 | 36 | 238,875 | 43,788 | 0 |
| b432794 | 5 | 770052 | 41 | 135,141 | 23,755 | 0 |
| b432794 | 12 | 770122 | 39 | 96,419 | 16,810 | 0 |
| 4e9912f | 3 | 770033 | 33 | 196,167 | 35,836 | 0 |
| 4e9912f | 5 | 770053 | 37 | 34,567 | 5,845 | 0 |
| 4e9912f | 12 | 770123 | 34 | 17,368 | 2,982 | 0 |
| 7d52c6c | 3 | 770034 | 21 | 147,965 | 27,329 | 0 |
| 7d52c6c | 5 | 770054 | 37 | 143,628 | 25,053 | 0 |
| 7d52c6c | 12 | 770124 | 21 | 69,892 | 12,127 | 0 |

The own workloads had all fault kinds of the first check. "Invariants" is its program, now also with `DirectReads`; its reads are register reads.

| Commit | Workload | Nodes | Seed | Faults | Last version | Checked reads | Violations |
|---|---|---|---|---|---|---|---|
| ffd0db3 | Invariants | 5 | 7702 | 21 | 25,327 | 56,977 | 0 |
| ffd0db3 | Ledger | 12 | 7701 | 21 | 13,861 | 64,593 | 0 |
| b432794 | Invariants | 3 | 7714 | 21 | 35,544 | 67,653 | 0 |
| b432794 | Invariants | 12 | 7711 | 21 | 18,194 | 44,255 | 0 |
| b432794 | Ledger | 3 | 7712 | 22 | 26,923 | 93,199 | 0 |
| b432794 | Ledger | 5 | 7713 | 20 | 24,755 | 89,610 | 0 |
| 4e9912f | Invariants | 3 | 7724 | 18 | 6,962 | 17,441 | 0 |
| 4e9912f | Invariants | 5 | 7722 | 17 | 5,281 | 14,241 | 0 |
| 4e9912f | Invariants | 12 | 7726 | 20 | 19,550 | 45,801 | 0 |
| 4e9912f | Ledger | 3 | 7723 | 19 | 25,167 | 85,722 | 0 |
| 4e9912f | Ledger | 5 | 7725 | 18 | 3,454 | 22,186 | 0 |
| 4e9912f | Ledger | 12 | 7721 | 18 | 1,838 | 14,094 | 0 |
| 7d52c6c | Invariants | 3 | 7732 | 10 | 20,488 | 40,976 | 0 |
| 7d52c6c | Invariants | 5 | 7733 | 10 | 10,406 | 22,619 | 0 |
| 7d52c6c | Ledger | 3 | 7734 | 10 | 15,866 | 51,972 | 0 |
| 7d52c6c | Ledger | 12 | 7731 | 11 | 7,411 | 33,418 | 0 |

### Findings

9. **Wrong answer inside a transaction; fixed in 980e035.** The Go client matched hidden keys with the empty prefix, which the server
   does not. After `DeletePrefix("")` a transaction read a stored hidden key as absent, and `List("")` showed its own hidden puts.
   A probe of tokens, caches, `DirectReads` and hidden keys found it, and no breach of a prefix. See `TestEmptyPrefixSelectsNoHiddenKeyInTheOverlay`.
10. **A refusal that had an effect; fixed in e1ffe5b.** On 5 real processes with two voters cut off, `cluster recover` reported
    `invalid_argument`, although three nodes had adopted the recovery. The fence makes the request last over 5.5 s, and the client hedged it
    after 2 s. A cut-off voter refused the hedge, which cancelled the running request. The client now stays with the gateway that made
    the plan, and reports `outcome_unknown` after an attempt without a reply. See `TestCutOffVoterDoesNotDecideAForcedRecovery`.
11. **Availability only; open, and documented.** An interrupted recovery cannot be undone. If the voter with the lost commits then returns,
    it stays fenced off, and there is no leader until the command is repeated and drops them. A simulation showed that for 2 minutes.
12. **No test of `internal/data/blob` or `internal/ordering/consensus` failed when a deferred sync was acknowledged early.** The product was right.
    `TestDeferredSyncsAcknowledgeNothingEarly` now catches both defects, each in 60 of 60 runs. A first form on the scenarios' slow disks caught them in 2 of 5.
    Repeating the stall in one cluster did not help, because writers then avoid both holders for 1 s and defer nothing.

Reading gave no counterexample in moves from a listing, the destination check, pooled commit memory, both caches, packed listings, direct reads,
both deferrals, prepared entries, the record encoding, retired groups, map differences, the fence, the token rules, journal gaps and partition handover.
No run exercised S3 multipart uploads, and none was built to reach the 20 KiB entries that are decoded in parallel; their unit tests cover them.

## Fourth check, of the changes since 0.2.0

A model that did not write these changes checked 5bf6e54, and repeated a part on b623ca9, which has the fix below.
`quire-chaos run` used 3, 5 and 12 processes equally often, with kills, pauses, partitions, the three index faults and new seeds.

| Commit | Runs | Faults | Operations | Commits | Violations |
|---|---|---|---|---|---|
| 5bf6e54 | 9 | 377 | 1,263,979 | 178,932 | 0 |
| b623ca9 | 3 | 93 | 419,725 | 59,686 | 0 |

| Simulation, without a violation | Runs on 5bf6e54 (first seed) | Runs on b623ca9 (first seed) |
|---|---|---|
| `TestRandomFaults` | 200 (8800000) | 40 (8850000) |
| `TestRandomImagesAcrossMembershipChanges` | 45 (8810000) | |
| `TestRandomIndexFaults` | 24 (8820000) | |
| `healtest` and `disktest`, with their default seeds | Once | |
| `TestSeparateRolesUnderRandomFaults`, which is new | | 100 (8840000) |
| That test and `TestRandomIndexFaults` on a modified build | | 32 (8860000) and 12 (8870000) |

In the modified build, replicas refused read calls as `overloaded` for 400 ms of every 1.7 s, and a third of the `BeginWrites` calls
waited up to 450 ms, to force late records and home timeouts. All 29 planted defects were caught on 5bf6e54, and the 6 that concern
stale reads again on b623ca9.

13. **A stale refusal; fixed in a2aeca7.** If the function of `Transact` listed a folder, called `Commit` itself and returned its error,
    the caller got `not_found` for a key that was acknowledged before the call, or a conflict with that earlier commit. The client took
    the absence of an error from its own commit, which it had skipped, for a failure that says nothing about stored objects. Nothing wrong
    was committed. Two new cases of the predecessor of `TestNoAttemptOfTransactReadsAStaleSnapshot` failed before the fix.
14. **No scenario under the checker had separate roles.** The new one passed at once, as did
    `TestReadOnlyTransactSeesEveryKindOfUnappliedCommit` and `TestSealedMovesKeepEveryKindOfBody`.

Reading gave no counterexample in seals, absence checks, late records, relayed bundles, the server's callers of a backlogged replica,
lasting refusals, blob handoff, voter recovery, version gaps and journal replay.

Not covered: separate roles, power loss or TLS on real processes; a real backlog; a seal across a collection or a forced recovery, and the
retry budget, except by reading; a backup against a backlogged replica. Repair sources, failed syncs and version gaps got no new test.

## Fifth check, of the last fixes

Another model checked 7cf8616 and found no violation. Reading a2aeca7, bf34e75 and 7cf8616 gave no counterexample.

- `quire-chaos run`, 90 s each on 3, 5 and 12 processes (seeds 991003, 991005 and 9910012), with all six kinds of faults:
  60 faults, 139,039 operations and 20,013 commits. The longest commit stalls were 5.6, 0.8 and 1.7 s.
- `TestRandomFaults` passed 40 runs and `TestSeparateRolesUnderRandomFaults` 10, both from seed 9920000.
- The new `TestSealedMoveNeverCommitsCollectedChunks` deletes or overwrites a sealed source, and sends the move before and after
  the sweep of its chunks. It passed 16 of 16 runs. It fails if the gateway omits the source from the read set, or replaces an expired snapshot.
- 8afbdee relaxes `expiry` and `complete_history` only for `outcome_expired` at a snapshot inside a version gap. The model takes such an id
  as uncommitted, so an effect of it would still be a violation. The commit also exempts `numberformat.go` from the wall clock check; that file only formats a stored date.
- d50e80b weakens no safety check. A scenario without a conflict gets up to a minute more before its health check, and its conflict may follow its faults.

One cost in availability: a call that was refused as `overloaded` needs that node's retry budget even to try another node, and spends it
also when the client's budget then refuses the retry.

Not covered: the fourth check's other gaps. No run was built to exhaust a retry budget or to fill a relay's larger cache.

A sixth check, by a model, of ee1e3a0 found no violation, by reading or in these runs: `quire-chaos run` for 60 s each on 3 and 12 processes (seeds 99300003 and 99300012;
32 faults, 172,190 operations, 24,914 commits), 16 of `TestRandomFaults` and 4 of `TestSeparateRolesUnderRandomFaults` (from seed 9940000). The latter also passed 9 runs (from 9950000)
with a batch cache of 512 bytes, or 4 KiB and 20 ms on relays, which evicted about 20,900 batches by age and 1,900 by size. Batches expire only at an insertion and above 16 MiB,
so an idle relay keeps its cache, within its byte limit. No fault run was built to reach expiry at the real limits.

## Admission, hedging and elections in 0.7.0

A model that wrote none of those changes ran the model-made history checker on real processes. The machine had 32 cores and a load average of 40 to 235.
The builds were ec3590a1, that with a first form of the two fixes below, and d49bf34d (marked †).

| Seed | Nodes | Faults | Records, commits | Result |
|---|---|---|---|---|
| 7101 | 3, with history, S3 and a following backup | 12 of the default kinds | 298,841, 37,560 | Only the refused batched revert |
| 7102 | 13 with roles, f = 2, S3 | 14 of the default kinds | 271,786, 32,825 | No violation |
| 7103 | 9 with roles, history, S3 | Pauses of single nodes for 20 to 200 ms | 172,204, 18,194 | The refused batched revert. A paused node got SIGHUP when the launching shell exited, as a paused `sleep` also does |
| 7104 | 18 in three zones | Three pauses of a zone for over 20 s, repair delay 5 s | 257,678, 35,020 | No violation; healthy within 22 s |
| 7105 | 9 with roles, 4 on 0.6.0 | Kills, pauses, cuts, empty disks | 163,985, 16,634 | Only 121 refused page tokens |
| 7106 | 5, f = 2, Go clients of 0.6.0 | Kills, pauses, lasting cuts | 166,805, 21,530 | No violation |
| 7107 † | 3, with TLS, history and S3 | 11 kinds, with old and empty disks | 94,958, 9,432 | No violation |
| 7108 † | 18 in three zones | The leader's zone paused for 112 s, repair delay 20 s | 151,811, 17,929 | No violation; healthy after 13 s |
| 7109 † | 9 with roles, 4 on 0.6.0 | Kills and pauses | 91,614, 9,675 | Only 66 refused page tokens |

The checker needed two changes for this release. It reverts in one transaction. It accepts `snapshot_too_old` if the message names a recorded purge that began before the read ended,
and has a higher or an unknown version; pinned and final reads stay strict. The first and third records were checked again with that rule.
The page tokens are those of text searches that went to a node of the other release, which has another tokenizer. They are refused with that reason until the upgrade is complete.

Directed tests:

- For 40 s single gateways and storage nodes were paused for 20 to 200 ms. No error or wrong result occurred in 6,367 puts that each filled a quota exactly, 6,336 pairs of blind puts,
  6,519 moves under chosen ids with as many onto an occupied key, 4,586 reuses of a refused id, and 1,688 repeated increments under idempotency keys. The hedges were not counted.
- Closed loops of 2,000 HTTP writers, and of 2,000 S3 writers of distinct keys, got no error. On four keys through two S3 gateways 6.6% got 503, and 2.5% with 0.6.0, in one run each.
- Two bugs of the admission controller: [the client's limit](bugs/bug-limit-never-recovers-without-commits.md) and [the gateway's](bugs/bug-abandoned-uploads-lower-the-limit.md).
- The six reproductions of ordinary trouble passed once each, at load averages of 30 to 59. **That of HTTP callers who retry at once then failed in six of six further runs that reached the pause**,
  at load averages of 45 to 235: 0 to 244 of 1,000 puts/s returned. Five more runs collapsed before any pause, and so did one of 0.6.0. Its nodes have one processor each, and over half of a profile was connections and their requests.
  One node had 3,528 waiters although there were 2,000 callers: a put waits before its body is read, so its caller's departure goes unnoticed. Not fixed.

Not covered: a dead shard or a long lease beside thousands of calls, the full voter's reserve, power loss, and the Python and TypeScript clients.
