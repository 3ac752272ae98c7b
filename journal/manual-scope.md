# What the manual leaves out

## Problem

Each fix had added a sentence to the manual. Twelve pages had 28,400 words, with hedge delays, queue sizes and polling intervals between
the instructions. The cluster settings, the index commands and several limits stood on two or three pages each.

## Options

| Option | Result |
|---|---|
| Tighten the sentences and keep every fact | Not tried: the pages were already terse |
| Move the constants to a reference page | Not tried: it would be a second copy of the code, which nothing checks |
| Keep what a caller can observe or must do, once | Chosen: about 14,300 words |

Limits, formats, promises and procedures stayed. Flags whose `--help` says everything, and internal constants, left; commit 9714e956 has the longer pages.
The HTTP page shrank least, because `examples/run.sh` requires it to show both example programs. Metric names without their common prefix
were shorter, but a search for a name from a dashboard no longer found the monitoring page, so its names are whole.

A later pass replaced the HTTP page's copy of the shell example with a six-line transaction, and moved the remaining thresholds and the exact rule for old
disk images to [Mechanisms](mechanisms.md). It also rewrote sentences that an earlier pass had shortened until only their author understood them.
Running every shell block of the manual found one error: two `aws s3api` examples named no endpoint.

## Reasons that left the manual

| Rule | Reason |
|---|---|
| A restarted voter waits for a leader or all voters | It cannot tell its disk from an old image of it |
| A sole voter needs a seed before the cluster grows | On an old image, it could otherwise lead a second cluster |
| A restarted node is no complete repair source until it has compared its data | It may run on an old image |
| A recovery needs `--stopped` | The silent nodes may be a quorum of later voters |
| Back up a history before discarding it, and empty no node while data is unavailable | Either history may have reclaimed data, so a node may have the only copy of an object that both contain |
| A prefix token has only `read` and `write` | The other rights reveal or affect keys outside the prefix |
| Every token can list the nodes | Clients need the addresses for failover |
| A new RPC needs an entry in `rules` of `internal/gateway/publicapi` | Without one only root can call it. Tests fail for that, and for each new string field that a prefix token can send |
| A large commit is not sent to a third node | It may be why the first two closed their connections |
| A native object's S3 ETag ends with `-1` | No client then takes it for an MD5 |
| A multipart completion rewrites the body | It computes the object's SHA-256 |
| The first S3 read of a new object takes one commit longer | It writes the hidden record of the object's date |
| Dates just before a restored backup count as modified | A dropped version may have shared them |
| MinIO runs as one process in the comparison | In a container it refuses peers on loopback; elsewhere, use `--minio-distributed` |
| `quire_gateway_late_records_total` has no alert | Such a record is only proposed in a later log entry |
| Benchmark file names contain the file's id | A destination is then always absent |
| `old-snapshots` prefers unchanged folders | An old snapshot can commit only there |
| `overload` and `hot-folder` have their own generator limits | The generator's backlog must not count as recovery time, or delay other traffic |

## Figures of earlier releases

These were in the manual of 0.4.0, and were not measured again for this entry.

### Index maintenance

Six runs of Follow and three of Rebuild, on a shared, busy 32-core AMD EPYC machine, with `GOMAXPROCS` at 2 and 4 respectively:

```sh
go test ./internal/index/builder -run '^$' -bench Follow -benchtime 200x
go test ./internal/index/builder -run '^$' -bench Rebuild -benchtime 3x
```

| Benchmark | Load | Result |
|---|---|---|
| Follow | One partition of 700,000 objects, 10,000 commits/s. Each renames six notes and rewrites a 512-byte text manifest. Reading the journal and the standby's copy are not included | 35 to 43 µs of CPU and 151 to 177 disk bytes per commit; 188 to 192 MiB of index memory |
| Rebuild | One node with 100,000 notes of 2 KB and no other load | 42,000 to 49,000 notes/s |

### Queries

These are times for one core inside one partition, without the network. They were taken on a shared 32-core AMD EPYC
virtual machine while other jobs ran, with the benchmark's namespace:

```sh
go test ./internal/index/bindings ./internal/index/query -run '^$' -bench .
```

| First page | About 4,000 objects in scope | 1 million |
|---|---|---|
| Totals of a prefix | 2 µs | under 1 µs |
| `**/budget*.xlsx`, few or no matches | 11 µs | 13 ms |
| `**/*report*`, few or no matches | 19 µs | 20 ms |
| `**/*.md`, nearly every key matches | 88 µs | 51 ms |
| `**/*[0-9]?`, no literal | 0.44 ms | 146 ms |
| Text, a word in 1 of 10,000 objects | 0.43 ms | 37 ms on 4 cores |
| Text, a word in half of the objects | 0.72 ms | 46 ms on 4 cores |

| Path index | 2 million objects |
|---|---|
| Memory per object after a rebuild | 72 bytes |
| Memory per object under sustained moves | 102 bytes |
| CPU per changed key | 1.6 to 2.0 µs |
| Allocation per folder transaction | 3.7 KB |

### Watches

```sh
go build -o quire ./cmd/quire && go run ./bench/watches -binary ./quire -fill 2m -phase 20s
```

Three nodes and the client shared 32 AMD EPYC cores with other work, at load averages of 40 to 97. One node held all watches,
and took 400 to 700 commits of 13 keys per second.

| Case | Result |
|---|---|
| Resuming 20 quiet prefixes from 2 minutes ago, 3 runs | 3 to 10 ms for all, and no growth of memory |
| 100,000 idle watches, 8 runs with phases of 20 or 30 s | 0.2 to 0.7 cores, and 1.1 to 1.7 GiB |
| The p99 of commits, relative to the phase before those watches | 0.8 to 1.4 |
| The same for gets | 0.4 to 2.4. In the 4 runs with a control, gets through a node without watches changed alike, to within 6% |
