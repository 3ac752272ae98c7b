# The folder transaction on separate machines: turns at a replica

Homes, their turns and registrations have since been replaced by [folder leases](folder-leases.md).

"Small" is three 8-core machines with 2 million objects. "Medium" is 5 voters and 6 gateways with 8 cores and 48 storage nodes with 2,
with 12 million. R, the idle round trip, was 1.5 to 3 ms. Unless stated, a figure is one run of 6 to 20 s. Runs of one build differ
by a factor of two in p99, so only counts and repeated pairs decided anything.

## Roofline

| Resource | Floor | Release 0.2.0, medium, 15,000/s | This design |
|---|---|---|---|
| Sequential round trips | 4: read, commit, and within it the leader and its followers, if bundles overlap the log | 6 | 5 |
| Packets per commit | About 4: the client's two, the reply with the listing, and shares of batches | 25.6 | 15.0; 12.9 at 17,000/s with the [relay](feed-relay.md) |
| Bytes per commit | About 15 KB: a 5 KB listing, a 2 KB request, 1 KB each to two holders and three replicas, 2 KB of log | 36.6 KB | 31 to 33 KB, with index and shard copying |

`bench/networkfloor` sent bare TCP messages from an idle 8-core machine to eight others. The median round trip stayed within 1.65 to
2.95 ms up to 40,000 messages/s, and 150 MB/s passed. So the network alone excuses no miss. But its tunnels run on the machines' own
cores: a saturated 2-core node gives Quire's process under one core. Profiles are flat, with system calls first. Packets are the cost to cut.

## Design

- **The turn lives at a replica of the folder's shard**, chosen by rendezvous hashing, and the client sends its first read there.
  The replica ends the turn when it applies the commit, so no message ends it.
- **That read needs no read round.** It uses the replica's applied version, since certification rejects stale reads anyway. A transaction
  that commits nothing, fails or is refused calls `ConfirmSnapshot` and repeats if its reads have changed. Three planted defects cover this.
- **The client carries the sources of its moves.** The replica seals each listed descriptor with a keyed hash, so the gateway reads nothing.
- **One call for each batch and home** registers the writes and checks that destinations are absent, while the bundles are stored.
  A record whose answer is late goes into a later log entry that names the stored batch. Before, its bundle was stored again.
- **Every node of a small cluster takes commits.** Before, the leader took all, and was 75% busy beside followers at 23%.

| Change | Measurement | Kept |
|---|---|---|
| The whole design, medium, 6 clients | p50 16.3 ms; in the simulation at R = 4.2 ms, 32.6 to 24.9 ms | Yes |
| The whole design, small, three alternating pairs | See [Performance](../docs/performance.md): more throughput, but a higher p99 at saturation and more CPU at equal rate | Yes |
| Registrations by batch instead of by commit | 7.4 to 6.3 packets on small | Yes |
| A writer waits for a holder for 3 batch durations, not 1 or less | 0.11% aborts against 0.9 to 1.9% | Yes |
| Batches 2.5 ms apart instead of 1 ms, medium, 25,000/s | p99 209–222 to 125 ms | As 2 ms |
| Deferred syncs, three pairs, small, 10,000/s | p99 58, 43, 43 ms with, and 53, 49, 55 without; 2 to 3% less CPU | Yes, narrowly |
| Write pacing | Nothing for transactions in three pairs; 22.3 to 17.7 packets in `peak` | Yes |
| Write pacing for Raft | Nothing in three pairs | No |
| Huge pages for the heap | 885 to 853 µs, within the noise; collapsing took 3% of a saturated node | No |
| Pooled attempts, lazy deadlines, the transaction gateway | Not timed alone | No |

## Retries

On small, 12,000/s once fell to 1,408/s, with about 285 reads for each commit: refused reads were retried without limit. Retries after
`overloaded`, and hedges of a node that is answering, now draw on a budget that successes refill. With it and the
[changes for hot replicas](hot-replicas.md), 45,000/s offered gave 16,800 to 17,800/s in three runs.

A commit under which two nodes closed their connections is not sent to a third if it is large. A recursive write counts its
expansion as it happens: the case that allocated 8.4 GB before its refusal now allocates under 0.4 GB.

## What got worse

- **Loopback.** Three batchers make smaller batches than one, and register with each other. Server CPU per commit rose by two thirds, and the
  closed-loop rate fell by 6 to 12%. Admission and load statistics arrived in the same period, and the causes are not separated.
- **One very hot folder**, in the simulation: 63% of its serial limit, and 4,205/s with uncapped skew against 6,543/s. The next holder now waits
  for the feed. Two retrying holders that write into each other's folders stall for 600 ms; the gateways used to detect that cycle.

## Not built

- The overlap of bundle and log replication, which would save the fifth round trip.
- A bundle quorum below all holders at f = 2. The bundle stage, 7 to 11 ms on medium, waits for three of three.
- Merging late records across batches. They are 10 to 15% of the commits and over half of the log entries, and the leader's packets follow the entries.
  Waiting twice as long for homes cut the entries from 5,300 to 4,100/s with no visible effect on latency.
