# Batches of reads, by storage node and by read round

**Problem.** With [folder owners](read-owners.md), `peak` at 15,000/s collapsed on 59 machines. A commit brought 3.4 lookups, 1.2 listings and 1.75 chunk
fetches to the storage nodes. Six gateways times 48 nodes left about 300 calls a second for each pair, so each was a packet of its own. On three nodes a read
cost 35 µs, with two goroutine handoffs.

## Choices

| Mechanism | Why | Rejected |
|---|---|---|
| A gateway owns every sixth storage node (of six gateways), and a client sends a folder to the owner of its home | Most reads of a node arrive on one connection. They follow [home penalties](home-penalties.md) | Preferring the gateway's zone: a third of the connections and no change in clients, but unbalanced unless gateways are even over zones |
| For other replicas and for chunks, a gateway prefers the nodes of the next gateways in a ring | Few nodes cover most groups, and symmetry balances them | |
| Nodes space their read requests by half of the median call time, by 1 to 8 ms | The lookup runs beside a read round, which takes longer. A slow node gets larger batches | A message with many keys: it needs its own hedges, errors and memory accounting, and frames already share packets |
| `transport.callBatch`: one goroutine runs the small calls of a connection, and writes once | Each call still passes through the same authorization, fences and admission. After 2 ms the unstarted calls get goroutines, so a blocked one costs little | Handlers with callbacks, which need every wrapper twice. Merging reads in the client, where each waits for the slowest |
| On a node with the shard, a batch waits once for the read round, and its calls then carry that snapshot | | |
| Concurrent cache misses share one load, and bodies of any size pass through the cache | A write to the hottest folder sent a round trip's worth of its 5,000 reads a second to a replica. A chunk above 2 MiB is kept only if its load was shared | |
| Remote `read_only` reads skip the request slots | 4,000 commits/s at 80 ms fill those 320 slots | |

## Packets

`go test ./internal/gateway -simulate -run SimulatedPeak -v`: 3 gateways, 12 storage nodes, 500,000 objects, 3,750 commits/s, and 2 to 4 ms each way. One run each. Without
reads a commit takes 1.30 messages and writes between gateways and storage nodes. The first four mechanisms were measured only together, since none batches without the others.

| | Messages per commit | Socket writes | Get p50, p99 ms | Listing p50, p99 ms |
|---|---|---|---|---|
| Before | 9.55 | 9.36 | 15.3, 22.1 | 14.6, 17.8 |
| After | 9.48 | 3.74 | 15.5, 27.0 | 14.7, 18.4 |

A body that misses both caches waits for two paced writes, which is the cost in p99.

On 59 other and quieter machines, with other changes too, `peak` then ran at 25,000/s for 15 s and failed only searches. Reads had a p50 of 17 to 20 ms and a p99 of 200 ms. But 58% of
the lookups and 43% of the listings missed the cache, near the model's figures for random routing. Two guesses were wrong: a race that empties a summary of
recent writes, and coarse summaries. The code showed another cause: any `overloaded` reply made a client rotate that gateway's reads for 4 s, and 5,900 search attempts a second were
refused. Now only refused reads count. That has not run on machines.

## CPU on three nodes

Three nodes and the generator shared four cores of a busy machine, with 150,000 objects. The generator ran 300 commits/s alone, and then with eight times the reads of `peak`, 21,600/s.
The runs alternated. A read is the difference over 72, so it includes its share of the searches and of the read rounds.

| Server CPU, µs | Commit with its reads | Commit alone | Read |
|---|---|---|---|
| Batches off | 6,603, 6,844, 6,471 | 3,660, 4,232, 4,251 | 41, 36, 31 |
| Batches (kept) | 6,625, 6,161, 6,392 | 3,975, 4,133, 4,231 | 37, 28, 30 |
| With profile-guided optimization | 6,335, 5,759, 6,349 | 3,755, 3,975, 4,017 | 36, 25, 32 |

The gain of about 4 µs is near the noise, and the goal of 20 µs is missed. The guess that handoffs were the gap was wrong. In a profile with batches, a read took about 6 µs in the shard store and the cache of listings,
6 for bodies, 5.5 to receive and dispatch, 4 to write, 4 in wrappers, 3 in the scheduler and 2 for rounds. System calls shrink at higher rates; the largest other item is a body that misses the cache.

- **Caching local gets** failed again: 1.05 against 1.14 s of lookups in a profile.
- **Profile-guided optimization** gains 4 to 6% for commits, and 1 to 7% with reads. A profile costs 415 CPU-seconds in each cold build, so none is committed.

## Listings

A listed file takes about 90 bytes, and 31 more with a seal. Its SHA-256 and the rest of its name, some 65 bytes, cannot shrink. Versions are now differences, and the seals of a listing share
their version. In the simulation a turn's read fell from 6,253 to 6,056 bytes. Its versions are small; after a [version gap](version-gaps.md) each difference saves an estimated 4 bytes more.
Not built: times as differences (3 bytes, but seals need the header whole), and a listing as a difference from one that the client holds.

## Wrong turns and limits

- A batch that had waited 50 ms for a round let its calls begin a second one. Without a leader, refusals then took 5.4 s instead of 5. Batches now form only after a recent round.
- A write anywhere below a folder outdates its cached reads. A hot file at the top of a busy tenant therefore costs up to two lookups for each read round of each gateway.

## Stacks of chunk reads

A read of a local chunk runs on another goroutine, so that its caller can leave a stalled disk. Each new goroutine grew its stack inside Pebble, and they are now reused for a second.
In one profile each of `peak` at 1,500/s, stack copies fell from 2.4 to 0.7% of the nodes' CPU. With one allocation for a get's result, a simulated commit with its reads makes about 20 fewer of 1,045 allocations, the client's included.
Per commit, that profile has 220 µs in batches of reads, 90 in searches and 43 in lookups of chunks. No site makes over 4% of the allocations.
