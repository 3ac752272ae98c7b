# One read path: the gateway that owns the folder

**Problem.** `peak` has nine reads for each commit, and there were [two paths](direct-reads.md) for them. On a large cluster a packet costs a small
storage node about 250 µs, so the messages that reach storage nodes decide. A client rotated its reads over all gateways, which then all
fetched and cached the same results.

## Paths

`go test ./internal/gateway -simulate -run SimulatedPeak -v`: 3 voters, 6 gateways, 12 storage nodes, 200,000 objects of 256 bytes in stripes, and one
client at 1,500 commits/s. One run of 3 s each, after 5 s of warmup. The counts are per read and in both directions, after subtracting a run without reads.

| | Direct | Rotation | Rotation, new cache | Owners | Owners, new cache (kept) |
|---|---|---|---|---|---|
| Messages at storage nodes, with clients and gateways | 2.12 | 1.47 | 1.28 | 1.05 | 0.91 |
| Bytes of those | 1,700 | 700 | 590 | 370 | 310 |
| Socket writes between client and gateways | 0.04 | 0.48 | 0.45 | 1.06 | 1.03 |
| Bytes between client and gateways | 80 | 1,670 | 1,680 | 1,670 | 1,670 |
| Messages between gateways and voters | 0.06 | 0.34 | 0.34 | 1.06 | 1.07 |
| Get p50 and p99, ms | 10.4, 20.9 | 11.7, 16.8 | 11.0, 15.7 | 10.6, 16.1 | 10.3, 15.6 |

Direct reads also cause 0.25 messages between storage nodes, for bodies. Commit aacee857 has the direct path, the rotation and the old cache.

Owners have two costs. A client's reads share fewer packets, which the gateways pay for. And one client keeps every gateway's read rounds running. Those
are bounded at 7,000 a second for the cluster, and several busy clients keep them running under rotation too.

A folder that exceeds a quarter of a gateway's mean share of one client's last 1,024 reads rotates its excess. Many clients that each read a popular
folder only a few times do not detect it; its owner then refuses with `overloaded`, and they rotate. Where over half of the members are gateways,
most reads are local, and all of them rotate. CPU per read was not measured for these paths, and owners have not run on separate machines.

## The cache

The old one had 16,384 direct-mapped slots, stored a result at its second miss, and was emptied when full. The new one stores at the first miss, and
evicts by SIEVE. A model drove it with 12 million objects, 15,000 commits/s to uniformly drawn folders, Zipf 0.99, bodies of 2 KB and 6 gateways, for 20 s after 20 s of warmup:

| Routing, MiB for each of the two caches | Misses of keys | Of listings | Of bodies | Calls to storage nodes per read |
|---|---|---|---|---|
| Random, 64 | 0.49 | 0.36 | 0.45 | 0.60 |
| Owners, 16 | 0.43 | 0.27 | 0.40 | 0.51 |
| Owners, 64 (kept) | 0.38 | 0.21 | 0.33 | 0.43 |
| Owners, 256 | 0.35 | 0.18 | 0.28 | 0.39 |

More memory gains little: a write to a folder outdates all its keys. At 135,000 reads/s and 250 µs a packet, storage nodes need an estimated 29 cores, against 40 with
rotation and over 70 with direct reads. Not built: owners by storage node instead of folder, whose connections would be dense enough to batch the misses.

## Three nodes

A local listing cost about 37 µs, a lookup 10 and a body 15. Listings outside turns are now cached there too. Three processes with 100,000 objects ran `peak` at 2,000/s on
a saturated machine, alternately for 5 s. The second run of the old build stalled and had 705 failures, which was not investigated. The new build also had a few unrelated commits.

| | Before | After |
|---|---|---|
| CPU in the read handler per read, µs, by profile | 30, 45, 30 | 20, 25, 26 |
| Server CPU per commit, µs | 1,630, 3,443, 2,384 | 1,679, 1,727, 1,847 |

The second row is within the machine's noise. Two ideas failed:

- **Caching local gets.** A cache lookup takes 3 µs in processor cache misses, and the manifest of every transaction would be copied for nothing.
- **Sending reads to the [primary](primary-gateway.md).** 3,095, 3,092 and 3,136 µs per commit against 2,710, 3,037 and 2,873, although a get's p99 fell from 16 to 28 ms to under 12.

At 45,000 reads/s a read took about 35 µs: 14 for the lookup and its messages, 6 for the snapshot, 6 to 9 to encode and write, 4 to receive and dispatch, and 2 for admission. Statistics, contexts
and timers were under 1 each. Nine reads within 180 µs would need one goroutine to answer all the reads of a round, instead of two handoffs for each. That is not built.
