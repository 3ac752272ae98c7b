# Roofline of the folder transaction

**Problem.** On an idle machine at 22,000/s, a commit took 470 µs of server CPU at 45e97a0 and 750 µs at f424fbf (release 0.4.0).
PostgreSQL takes 900 to 1,000 µs, and the target is a quarter of that. An [earlier entry](roofline-first-releases.md) covers the first releases.

**Method.** Three nodes with 4 processors each and the generator shared one virtual machine of 2.8 GHz, with 300,000 objects and 384
clients in closed loop. Figures are per commit, summed over the nodes, from 10 s of a run; every audit passed. Other work kept the load at
50 to 125 on 32 cores, so rates were 4,000 to 11,000/s and **one build's CPU varied by 40% between runs**. The machine has no
instruction counters, so cycles are time multiplied by the clock. Counts and profile shares decided; no latency here means anything.

## Today, beside the floor

"Today" includes [merged entries](merged-entries.md), the [feed stream](feed-stream.md) and the changes below. The floor is an estimate
for this design at 30,000/s, with one batch of 60 commits every 2 ms in the whole cluster.

| Resource | Floor | 45e97a0, two runs | f424fbf, two runs | Today, two runs | Today at 1,500/s, one run |
|---|---|---|---|---|---|
| CPU, µs | 200 | 480, 425 | 821, 665 | 679, 654 | 2,289 |
| Cycles, millions | 0.56 | 1.3, 1.2 | 2.3, 1.9 | 1.9, 1.8 | 6.4 |
| Batches | 0.017 | 0.067, 0.062 | 0.145, 0.105 | 0.100, 0.099 | 0.65 |
| Log entries | 0.017 | 0.068, 0.063 | 0.366, 0.284 | 0.062, 0.062 | 0.44 |
| Read rounds | 0.017 | 0.050, 0.048 | 0.202, 0.152 | 0.155, 0.151 | 0.93 |
| System calls that read or write | 0.9 | 2.6, 2.5 | 7.7, 6.2 | 5.9, 5.7 | 36 |
| All system calls | 1.5 | | | 8.8 | 77 |
| Syncs | 0.15 | | | 0.38 | 3.0 |
| KB that servers send | 8.3 | | 9.4, 9.2 | 9.1, 9.1 | 11.2 |
| KB on disk | 5.8 | 7.7, 7.7 | 11.9, 11.4 | 11.2, 11.2 | 32.7 |
| Allocations | | 132, 130 | 325, 288 | 220, 217 | 530 |
| KB allocated | | 44, 44 | 85, 80 | 66, 64 | 87 |

The 8.8 system calls are 2.8 `read`, 1.9 `write`, 1.2 `epoll_pwait`, 0.75 each of `pwrite` and `nanosleep`, 0.6 `futex`, 0.4 `fdatasync` and others.

On the wire, the listing has 5.5 KB, two copies of the bundle 2.0 and of the log 0.9. The client sends another 2.1 KB. Only a smaller listing would change much.

On disk, bundles have 3.0 KB, the Raft log 1.3, its copy in the tail markers at least 1.4, and the journal, store and indexes the remaining 3.0 of the
8.7 KB written. The other 2.5 KB are pages that each sync writes again: the last one, and the segment's header. A trace of the block layer showed that a
growing file also writes its inode. The floor has a journal that refers to the bundle log, no marker copy, and 1.5 KB of checkpoints, which these short runs mostly miss.

## CPU by stage

µs in profiles, by the innermost package; the older columns are means of two runs. The floor uses unit costs from prototypes: 3 µs for a batched message
and 80 for a lone one on each side, 80 for a sync, 13 to apply a commit. Its other rows are guesses from microbenchmarks.

| Stage | Floor | 45e97a0 | f424fbf | Added | Today | Cause of the addition |
|---|---|---|---|---|---|---|
| Transport and scheduler | 39 | 76 | 142 | **66** | 125 | More batches, entries and read rounds; registrations |
| Gateway | 10 | 41 | 73 | **32** | 73 | Late records, registrations, change times, a timeout for each commit |
| Bundles, with syncs | 15 | 42 | 71 | **29** | 67 | More batches; each entry decompressed its whole batch |
| Raft, with syncs | 10 | 23 | 45 | **22** | 38 | Five times the entries; the tail marker's sync |
| Snapshots and feed | 2 | 16 | 34 | **18** | 28 | Three gateways take snapshots and apply summaries |
| Certifier | 14 | 28 | 43 | 15 | 39 | Presumably small entries, which prefetch less |
| Indexes | 25 | 44 | 58 | 14 | 50 | Parsing and hashing the content type of each moved object |
| Change journal | 20 | 29 | 42 | 13 | 40 | Mostly prefix filters |
| Garbage collection | 5 | 7 | 19 | 12 | 17 | Twice the allocations. Only the later builds had a memory limit, of 8 GiB |
| Store: apply, list and get | 55 | 96 | 106 | 10 | 113 | |
| Admission and rights | 2 | 2 | 11 | 9 | 16 | Memory accounting |
| Turns | 2 | 14 | 22 | 8 | 24 | Each replica observes each commit |
| Other | 1 | 6 | 15 | 9 | 14 | |
| All | 200 | 424 | 681 | 257 | 644 | |

**Two thirds of the addition lie in the stages that [turns at a replica](home-replica.md) multiplied**: 45e97a0 sent 99% of the commits through the leader, and
f424fbf spreads them over three gateways. No bisection was run; the experiment under "Not kept" undoes that choice instead. **Wrong guess:** that the many
fixes for memory and admission were the cost. They are about 9 µs.

The features since f424fbf cost little without a retention: history 0.6 µs, fields 1 to 2 µs and 70 bytes of a bundle (22 after compression),
restore fences and lineage checks 0.6 µs, commit times under 1 µs. But the [sectored tail marker](bugs/bug-L20-damaged-tail-marker.md) tripled the reported disk bytes.

## Changes, each by itself

Profile rows give the time under the changed function in successive runs. Benchmark rows give the best sample in each of three alternating runs.

| Change | Measure | Before | After |
|---|---|---|---|
| The marker file is created page by page. One large write had left it in large folios, and the kernel charges a whole folio for each overwrite. The device probably never received those bytes | KB charged; at 1,500/s | 33, 37, 32; 95 | 12, 11, 11; 24 |
| The marker's buffers are reused | KB allocated | 2.8 | 0 |
| A node keeps its last 16 decompressed batches | Profile, µs | 16, 13, 18 | 10; with merged entries 5, 8 |
| Merge planning counts live documents in place. Roaring's in-place union adds runs value by value, and its `Intersects` allocates | Profile, µs; at 1,500/s | 3, 1, 3; 18 | 0.0, 0.2, 0.2; 2 |
| An index round parses and hashes each content type once | Profile, µs | 14, 14, 15 | 10, 8, 11 |
| Listings skip descriptor headers without decoding them | `BenchmarkPackFolder`, µs | 11.1, 11.1, 11.4 | 7.7, 13.6, 8.1 |
| The same, for objects with two metadata entries | µs; allocations | 96, 101, 120; 903 | 12, 21, 13; 3 |
| A summary's buckets are decoded before they are written, so that the cache misses overlap | `BenchmarkApplySummary`, µs | 10.3, 5.7, 6.5 | 2.8, 2.8, 3.9 |
| Common prefixes are found by words | ns | 35, 35, 35 | 21, 21, 21 |
| So is a key's last delimiter | ns | 32, 48, 48 | 25, 20, 20 |
| A read's prefetch list is pooled, and moved descriptors share a buffer | Allocations, by reading the code | About 9 | 1 |

Together they save about 25 µs of 700 under load, which these runs cannot resolve end to end.

## Not kept

| Option | Result |
|---|---|
| All commits at one gateway, reads still at their homes; before the feed stream | 0.04 to 0.05 batches instead of 0.12 to 0.17, 1.4 to 1.7 socket writes instead of 2.1 to 2.7, and 611 and 741 µs instead of 687 and 982 |
| One home too, as at 45e97a0 | 0.9 to 1.1 socket writes, 706 and 503 µs. On separate machines this left the leader 75% busy beside followers at 23%, so both rows need a run there |
| Batches every 6 ms instead of 2 | 0.04 to 0.05 batches instead of 0.10, and 10.3 KB on disk; 718 and 541 µs decide nothing. By calculation a commit waits 2 ms longer |
| Profile-guided optimization; three simultaneous pairs with 2 processors a node | User CPU 807, 1,001 and 638 µs against 842, 1,015 and 653: 1 to 4%, and 0 to 2% of all CPU. A new profile recompiles every package: 366 CPU-seconds. None is committed while the commit path changes |
| A get that seeks in the page under its mutex, without a copy | 9.9, 10.8 and 10.6 µs for 12 keys, against 12.1, 9.7 and 9.4. The cost is the cold page, not the copy |
| Syncing only the tail marker, with all entries since the log's last sync | Not built. It halves the log's syncs, but recovery ignores the marker's copy once the log has other damage, so two damaged voters could no longer repair each other after a power loss |
| No header write after a Raft sync, since the marker proves it | Not built. It saves 4 KB a sync, but a kill would then hide damage to the last batch from the log itself |
| Skipping the read that returns `EAGAIN` | Not built. Go clears a socket's readiness before each read, so data that arrived in between would be missed |

## What separates today from the floor

1. **The number of batches and read rounds.** Between the two rates above, 0.55 more batches, with their entries and read rounds, cost 1,600 µs: nearly 3 ms each
   on this machine. At 0.10 a commit that is still up to 290 µs. It is also all of the padding on disk, and nearly all of the cost of everyday load.
2. **Cold memory.** The rest is flat. System calls have 14% and allocation 8 to 12%; apart from copying, no other function has over 3%. The store takes twice its
   benchmark, on three replicas. [Huge pages](heap.md) for the heap gave 3%.
3. **The journal** compressed and wrote what the bundle log already held: 40 µs and about 2.5 KB. It now [refers to that log](shared-bundles.md), at half the CPU.
   With [coded entries and smaller markers](disk-bytes.md), a commit writes 5.8 to 6.8 KB at 0.02 batches, where the floor has fallen to 5.5.

The floor is barely below the target of 225 to 250 µs, so the target needs all three.
