# One machine in the first releases

These figures are those of release 0.2.0, unless they name 0.1.0.

## Beside other stores

2 million objects of 2 KB, 512-byte manifests, three copies. Quire and PostgreSQL ran alternately on an otherwise idle
machine, three times each, with another open-loop rate each time. The peers build no indexes. Every audit passed and no
transaction failed.

```sh
scripts/benchmark.sh "run --rate 22000 --warmup 50s --duration 180s" "run --clients 512 --duration 6s" "run --clients 1 --duration 3s"
bench/peers/benchmark.sh postgres-locks "run --rate 13000 --warmup 5s --duration 25s" "run --clients 128 --duration 6s" "run --clients 1 --duration 3s"
```

![p99 latency against rate](../docs/images/latency.svg)

| System | Load | Commits/s | p50 ms | p99 ms | p99.9 ms | Maximum ms | Server CPU µs per commit |
|---|---|---|---|---|---|---|---|
| Quire | 22,000/s for 3 minutes | 21,948 | 5.7 | 14.5 | 26 | 54 | 436 |
| | 24,000/s for 3 minutes (*) | 23,929 | 5.9 | 34 | 94 | 161 | 441 |
| | 26,000/s for 3 minutes (*) | 25,870 | 6.6 | 237 | 330 | 484 | 464 |
| | 512 clients, three runs | 37,776, 40,520, 43,989 | 11.0–12.7 | 22.7–27.4 | 32–54 | 54–76 | 362–413 |
| | One client, three runs | 358–386 | 2.3–2.4 | 6.3–7.0 | | | |
| PostgreSQL 18.6, folder locks | 11,000/s for 25 s | 10,983 | 3.1 | 6.4 | 10 | 17 | 910 |
| | 13,000/s for 25 s | 12,965 | 3.4 | 7.7 | 18 | 45 | 930 |
| | 15,000/s for 25 s | 14,559 | 906 | 1,678 | 1,692 | 1,704 | 956 |
| | 128 clients, three runs | 14,260, 14,490, 14,642 | 8.0–8.3 | 17.3–22.1 | 24–34 | 35–63 | 1,054–1,110 |
| | One client, three runs | 600–679 | 1.4–1.6 | 2.2–2.5 | | | |
| PostgreSQL, `SERIALIZABLE` (*) (†) | 64 clients | 5,465 | 10.7 | 30.6 | 83 | 391 | 1,815 |
| etcd 3.7.4, 500,000 objects (†) | 256 clients | 2,474 | 52 | 855 | 1,894 | 3,365 | 3,948 |
| Quire at the tag `baseline` (†) | 384 clients | 11,110 | 29 | 123 | 269 | 1,350 | 1,395 |

(*) The host withheld CPU time: 59 and 110 core-seconds in Quire's two runs, against 13 at 22,000/s.
(†) One run, on another machine of the same kind. The closed-loop rate is 3.4 to 4.0 times that of `baseline`.

PostgreSQL's capacity lies between 13,000 and 15,000/s, so Quire's is 1.5 to 1.7 times that. Under 0.25% of Quire's attempts
abort. Its log takes 1.3 KB per commit over three voters, and the nodes write 9 to 12 KB per commit in all. Index lag p99
was 360 to 450 ms. The disk is the limit: with its data in memory, the cluster held 30,000/s for 50 s at a p99 of 14 ms.

## Scenarios

Unless stated, these are single runs of 6 to 50 s of `quire-bench run` with the named options, on the same data. Rows marked
0.1.0 were measured on that release.

| Goal | Result | Measured |
|---|---|---|
| The log alone at 300,000 records/s | Missed | 153,000–163,000/s in three runs of `go test ./internal/ordering/sequencer -run '^$' -bench 'Log/objects=60000000/depth=8$' -benchtime 800000x`. A longer run on another machine gave 116,000/s |
| `--scenario large-bodies --rate 200`, p99 ≤ 1.5x | Narrowly missed | p99 10.4 ms against 6.7 ms, or 1.54x. Log bytes per commit are unchanged |
| `--scenario old-snapshots --rate 25000` (0.1.0) | Met in throughput | 24,460/s against 24,500/s, both above the capacity. None of 19,202 aborts lacked a conflict |
| `--scenario hot-folder --rate 5000` | Missed | The folder commits 262/s, 52% of its serial limit against the 70% required. The slow client finishes, and others' p99 is 12.0 ms against 8.9 ms |
| `--folder-rate-cap 0`, 1,024 clients against 32 (0.1.0) | Met | 4,128/s against 3,791/s |
| No stall over 1 s when the leader is paused, then killed, at 14,000/s (0.1.0) | Met | The slowest transaction took 658 ms |
| `--scenario overload --rate 20000` (0.1.0) | Met | 26,749/s while 60,000/s was offered; latency was normal 2 s later |
| `--mix peak --rate 5000` | Met | Index lag p99 279 ms, no refusals. Search p99: prefix 9 ms, path 12 ms, text 44 ms |
| Text indexing against bleve | Met | See [Text search](../docs/text-search.md#speed) |
| `quire index drop` at 5,000/s, p99 ≤ 1.5x (0.1.0) | Time met, p99 missed | 2 million objects rebuilt in 44 s. p99 23 ms against 10.5 ms, from the two seconds after the drop |
| [Repair](../docs/benchmark.md#on-one-machine): commit p99 ≤ 1.5x | Met | In three runs, the median per-second p99 was 24, 16 and 18 ms during the repair, against 18, 18 and 21 ms before it. Full redundancy took 20 s in two runs, and over 28 s in one (*) |
| `quire mv -r` of 10,000 files at 20,000/s, 1 million objects, a shared machine | | Three moves took 42 to 47 ms. In those seconds the other commits had a p99 of 13 to 26 ms, against a median of 11 ms |

The indexes of 2 million objects take about 450 MB of memory and 2.4 GB of disk on their builders. A node's caches scale with
the machine's memory.

## Other settings

Release 0.1.0, 500,000 objects, 384 clients for 6 s, one run each, shortly after the load.

| Setting | Commits/s | p50 ms | p99 ms | Server CPU µs per commit |
|---|---|---|---|---|
| 3 nodes, 4 KiB manifests | 18,540 | 18 | 56 | 786 |
| 5 nodes | 11,250 | 27 | 127 | 1,383 |
| 9 nodes | 8,534 | 39 | 152 | 2,054 |

## Single operations

Medians in ms from `scripts/time-operations.sh` on three nodes of release 0.1.0. They include starting `quire` or `curl`, about 16 ms.

| Operation | CLI | HTTP |
|---|---|---|
| List 10, 10,000 | 21, 40 | 17, 49 |
| Text search over 10, 10,000 | 17, 22 | 18, 19 |
| Path and prefix search over 10,000 | 24, 20 | |
| Import 10,000, 100,000 small files | 293, 2,360 | |
| Export 10,000 small files | 1,451 | |

Through the Go client, under `--mix peak --rate 5000`, release 0.2.0 takes 1.9 ms for the median get or listing, and 4.3 ms for an overwrite.
Ten thousand clients connect to one node and read within 0.9 s, cost it 240 MiB, and reconnect after its restart within 1.2 s.
