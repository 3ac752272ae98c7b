# What a small commit waits for beside bulk work

**Problem.** With 1% of 200 commits a second carrying 50 MB, the others' p99 was 43 to 52 ms instead of 6, on cores that were two thirds idle.

**Method.** Three nodes of two processors with TLS, on six virtual cores, with data in memory. Syncs behind large files were therefore **not measured**.
The host withheld 0 to 48% of those cores (steal), which moved p99 more than any change. Each run is single unless stated.

## Causes, from execution traces

- Reading, decrypting, hashing or encoding a part of 4 MiB held a processor for 1 to 20 ms. Go polls the network only when no goroutine is runnable.
  By the runtime's design, a poller that finds work wakes no successor either. A small commit can wait at each hop.
- The garbage of received parts caused a collection of 50 ms every 2 to 3 s on each node.
- On shared cores, even the Raft ticker "ran" for 5 ms: the kernel had presumably descheduled its thread.
- Not causes: shared connections, since lanes are separate; and the generator, since an uploader on other cores also gave 50 ms.

## Changes

Each node had two cores of its own here. A separate process uploaded 100 MB/s for 2 of each 4 s. Steal was 0 to 1%.

| Build | p99 alone, ms | Beside uploads | Median upload, ms |
|---|---|---|---|
| Before | 7.3 | 50 | 618 |
| `processor.Yield` within bulk frames and hashes, and pooled request buffers | 8.3 | 24 | 445 |
| Also within the checksums of sent frames and of packs (**kept**) | 5.6 | 18 | 309 |
| Also `sched_yield` (dropped) | 9.8 | 20 | 433 |

On shared cores, the yields alone gave 26 ms against 50 and 68, and the pool then 27. So the pool gained no p99, but a traced node collected once in 12 s.
`runtime.Gosched` does not suffice: on one processor, a ready pipe waited for 39,000 calls of it. `Yield` waits for an eventfd in the runtime's poller instead.

`large-bodies` itself, with the generator on the same cores, ran six times for each build, and its steal was too uneven for a ratio.

| Build | p99 in ms (steal in %) |
|---|---|
| Before | 34 (0), 32 (0), 61 (0), 81 (10), 83 (14), 93 (17) |
| After | 35 (5), 36 (10), 48 (12), 47 (20), 97 (33), 230 (46) |

## Floods and large commits

- Delayed large commits all started at their deadline, so their stalls added up. They now start evenly within it: 115 ms fell below 75 in the model.
- The allowed slowdown grew with a flood's *estimated* cost, and above four times the others' work it had no limit. A share of few tenants may now slow
  a load of an eighth of the processors by 1.4 at most. The model's p99 fell from 232 ms to under 50. Removing only the exemption gave 202.
- Planning and index encoding yield too. They were not measured alone.
- A yield after each 128 frames of one client was inconclusive, and was dropped: 79 ms against 143 beside pins, but 61 against 39 beside tiny commits.

Both builds ran at once, on three cores each at 500/s, with 2% steal. The later one also had a few unrelated commits.

| Build | p99 alone, ms | `huge-commits` | Their rate | `tiny-commits` | Their rate |
|---|---|---|---|---|---|
| Before | 15 | 340 | 0.7/s | 84 | 1,862/s |
| After | 12 | 105 | 1.0/s | 53 | 671/s |

Three alternating pairs at 1,500/s had 14 to 35% steal, and were saturated. Beside huge commits they gave 7.0, 2.1 and 2.3 s after, against 5.4, 0.3 and 0.4 s before.
So a regression at saturation is not excluded: spreading starts delayed commits earlier. Pins gave 77 and 143 ms against 21 alone, before the bound of 1.4.

## Overload and contention

The servers did not collapse, and nothing was changed. Recovery takes about as long as draining the generator's 9,200 queued operations with the spare capacity.

| Layout | `--rate` | Goodput at three times that | Seconds until p99 is near its earlier level |
|---|---|---|---|
| Three nodes; this rate was below their capacity | 2,200 | 6,413 | 0 |
| Three nodes, 21% steal; closed loop 4,698/s | 2,818 | 2,543 | 4 |
| Roles | 2,200 | 4,590 | 3 to 4 |
| Roles; closed loop 5,115/s | 3,069 | 3,798 | 6 |

`hot-folder` reached 86 and 52% of the serial limit on three nodes, and 54 and 80% with roles. That limit is measured on an idle cluster.
The others' p99 was 0.8 to 1.2 times its usual value in three runs, and 3.2 times in the second on three nodes.

## Left open

A chunk is still copied whole into its frame, and has twelve checksum passes on three nodes. A large commit is applied in one step. Each pin is a log entry.
