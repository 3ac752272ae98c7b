# Busy neighbors

**Problem.** The [queues](admission.md) bound memory and concurrency at the node that a request enters. A flood within them still saturated every
node. Beside 2,500 folder transactions a second, one token's reads, searches, watches or import failed 78 to 793 of them in five seconds.

## The rule

| Option | Verdict |
|---|---|
| A configured rate for each token | Not built. No default is right |
| Equal shares by principal | Not built. An application with one credential and 70% of the capacity would be cut to 50% |
| A cap on the heaviest tenants | Not built. Any noise would delay a large, steady tenant |
| A target for CPU utilization | Not built. Batching keeps it high at any load, and it misses disks and other nodes |
| **Limit the principal whose load has grown, by the others' latency** | Chosen. Their mean latency may grow by 20%, or in proportion to the work that the node gains |

Each call has an estimated cost on all nodes. Measured alone on a machine where a folder transaction took twice its estimate, the server CPU of
the other loads was 1.0 (downloads) to 2.2 times theirs. Cached listings took a third. Commits of 20,000 notes took 3.8 times, so puts got a cost of their own.

## Wrong guesses

The model is `TestFloodTakesOnlySpareCapacity` and its neighbors: one processor at 70%, whose p99 is 10.7 ms alone and 379 ms beside an unlimited flood.

| Guess | Evidence | Change |
|---|---|---|
| Halving and doubling suffice | Model: p99 25 ms, and a newcomer that fitted oscillated, with 589 ms | Growth restarts slowly after a cut, and there is no cut while the queues drain: 17 ms |
| Damp everything by a square root | The newcomer needed 3 s to reach its rate, and had 52 refusals | Growth by the cube of the margin |
| A baseline can always be learned | A flood that came first was the baseline: 379 ms | Above a mean of 20 ms, a principal with few tenants restarts from its floor: 27 ms |
| Only a delayed principal needs a cut | A closed loop below its limit is never delayed | It is cut from its usage |
| Every node sees the others' requests | On three nodes they all go to the leader. At a follower, watches ran at 30 times the limit that they had at the leader | Heartbeats carry the load of the node with the most tenants |
| Delays only slow a principal | A hot key fell from 3,600 to 5–22 commits a second, since each delayed resend was refused again | Resends do not queue: 2,918, beside a lighter load |
| Bulk work may slow others by 30% at most | At 200 commits/s, 8 large bodies timed out in 10 s | Up to twice, where it is most of the work |

## On processes

Three nodes with two processors each and the generator shared four cores, with data in memory; 200,000 notes of 256 bytes; 1,800 transactions a second.
Other programs used those cores too, so that even `none` missed 25 ms, and ratios of the p99 are not established. Each cell has three alternating runs, with 4.5 s
of each neighbor. "Without" has neither the scheduler nor the yielding below. No transaction failed, and all audits passed. The last two changes above, and a higher cost for pins, came later.

| Neighbor | p50 without, ms | p50 with | p99 without | p99 with |
|---|---|---|---|---|
| `downloads` | 38 / 100 / 86 | 7 / 31 / 27 | 275 / 632 / 616 | 28 / 461 / 145 |
| `hot-key` | 16 / 16 / 29 | 15 / 14 / 22 | 118 / 68 / 147 | 56 / 107 / 267 |
| `huge-commits` | 266 / 17 / 305 | 16 / 10 / 9 | 1,806 / 564 / 1,995 | 179 / 110 / 162 |
| `import` | 494 / 337 / 329 | 29 / 17 / 14 | 4,289 / 3,668 / 6,513 | 138 / 117 / 167 |
| `listings` | 12 / 23 / 18 | 10 / 13 / 14 | 143 / 76 / 140 | 44 / 112 / 116 |
| `none` | 9 / 13 / 15 | 11 / 11 / 12 | 66 / 104 / 170 | 111 / 159 / 100 |
| `paused-downloads` | 19 / 19 / 33 | 16 / 9 / 12 | 199 / 95 / 512 | 97 / 137 / 84 |
| `pins` | 74 / 104 / 79 | 12 / 40 / 69 | 279 / 849 / 432 | 327 / 531 / 1,127 |
| `purges` | 29 / 52 / 76 | 24 / 9 / 11 | 144 / 288 / 328 | 140 / 296 / 306 |
| `reads` | 164 / 246 / 158 | 26 / 20 / 29 | 948 / 5,100 / 756 | 260 / 379 / 319 |
| `renames` | 60 / 59 / 86 | 46 / 12 / 10 | 287 / 406 / 425 | 374 / 153 / 99 |
| `reverts` | 125 / 93 / 102 | 23 / 12 / 12 | 3,242 / 495 / 568 | 131 / 98 / 318 |
| `searches` | 20 / 147 / 35 | 9 / 17 / 17 | 496 / 2,067 / 144 | 121 / 387 / 133 |
| `slow-transactions` | 14 / 57 / 16 | 13 / 7 / 12 | 129 / 1,621 / 182 | 90 / 50 / 296 |
| `tiny-commits` | 100 / 153 / 123 | 11 / 17 / 29 | 790 / 1,985 / 873 | 74 / 390 / 208 |
| `watches` | 99 / 129 / 70 | 8 / 34 / 16 | 1,810 / 2,630 / 423 | 51 / 484 / 248 |

The neighbor pays: 2,700 to 4,400 reads a second instead of about 21,000, 0.4 to 0.9 renames instead of 3.4, and none of its eight 50 MB files arrived within 4.5 s, against eight.

The manual has one run with separate roles, from the final build. Without the scheduler, that run had these p99s: none 30 ms, reads 553, searches 92, watches 199,
downloads 99, tiny commits 195, import 1,056, renames 81 and huge commits 259. With it, no download or upload of 50 MB finished within 4.5 s.

Three further alternating runs on the three nodes, with the final build. The third one with the scheduler was slow even without a neighbor, for an unknown reason.

| | Without | With |
|---|---|---|
| p99 at 200 commits/s, ms | 10 / 7 / 8 | 13 / 12 / 62 |
| The same with `large-bodies`, which adds 100 MB/s and about a core | 319 / 198 / 253 | 51 / 57 / 221 |
| Large commits that missed their deadline of 10 s, of about 20 | 0 / 0 / 0 | 12 / 0 / 13 |
| p99 during `index drop` at 1,800/s, relative to the seconds before | 1.0 / 0.4 / 2.0 | 1.0 / 0.9 / 0.3 |

So large bodies miss the aim of 1.5 times, and paid heavily on small, noisy nodes.

## A floor for transfers

Parts of 4 MiB slow a light load by more than the allowed factor, so their limit fell toward its floor, 4 MB/s on two processors, though the node had capacity.
Parts and body reads now have their own share. Its floor is a fraction of the idle processors: all of them, less four times the protected work.
Large and recursive commits keep the low floor, since their ordered apply cannot use idle processors. In the model, the p99 of a part fell from 5 s to under 0.3 s.

Three nodes as above, with 20,000 notes and `large-bodies` at 200/s. Three runs of 10 s with about 26 large commits, then one of 25 s with about 41.
Only the first two rows alternated, and the machine's load varied, so the p99s are rough.

| Fraction | Large commits that timed out | Their p50, s | The others' p99, ms |
|---|---|---|---|
| 0, as before | 0 / 5 / 0; 9 | 4.1 / 5.6 / 4.9; 5.3 | 185 / 114 / 66; 59 |
| 1 | 0 / 0 / 0 | 0.7 / 1.1 / 0.8 | 255 / 246 / 282, as without the scheduler |
| **0.5, chosen** | 0 / 0 / 0; 0 | 1.2 / 0.8 / 1.5; 0.9 | 67 / 64 / 104; 87 |

Beside `downloads` at 1,800/s, two alternating runs were inconclusive: p99 186 / 38 ms with this floor, and 20 / 84 without.
The floor ignores disks, links and other programs on the same cores. An upload above it, about 30 MB/s for each idle processor, can still be delayed.
Not tried: no hedges of delayed parts, and smaller parts.

## Index work

On two-core machines, the builders of hot tenants took over half of the node. A round outlasted its lease, and so ran beside a tokenizer.

| Change | By itself |
|---|---|
| After each millisecond, index work sleeps for up to twice as long while goroutines wait for a processor | Not measured. `runtime.Gosched` would not do, since Go polls the network only when its run queues are empty |
| Searches yield too; dropped | Their p99 on saturated cores rose from 280–440 to 550–800 ms, in one run each |
| A cached signature of each name's terms, and no probe of a covered partial generation | A text search fell from 13.6 to 7.6 ms of CPU with a million objects, in one profile each |
| A publication does not visit all retained generations | That had taken 27 µs per commit at 1,000 commits/s. Not profiled again |
| One iterator for the chunks of a fetch | `BenchmarkFindEntries`, best of three: 6.9 to 3.4 µs for random chunks, and 4.5 to 0.9 for consecutive ones. Lookups were 12% of the builders' cost on 59 machines |

The rest of that cost is flat: tokenizing and encoding 27%, the bindings 26%, merges 12% and the feed 10%. Rebuilding a million notes took about 26 s of CPU.
At the paced rate, 60 million on 280 nodes with two cores would take under two minutes; that was not run.

## Left open

- A rename of 20,000 files takes about 115 ms in the gateway's plan and 23 ms in each replica's ordered apply. A rate limit only makes that rarer.
- One commit wakes all watches of its prefix at once.
- Small requests with one credential do not yield to each other.
- Repairs and rebuilds keep their own limiters. They could be shares of this scheduler.
