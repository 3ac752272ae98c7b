# PostgreSQL and etcd as peers

A ratio to a peer means little unless the peer is tuned. Both drivers implement `workload.Backend`, so the traffic,
the timing and the audit are Quire's own. Where a choice was open, it favors the peer.

All figures below are single closed-loop runs of 3 to 10 s on 200,000 objects with uniform traffic, on a busy 32-core
machine (load average 13 to 27). They guided the design and are not the comparison. Settings without a figure were
chosen by reasoning, and not measured separately.

## PostgreSQL 18.6

| Choice | Why |
|---|---|
| Version 18, even if an older one is on `PATH` | Debian 12 has 15 |
| Folder id instead of the prefix in the primary key | Short index entries; the id is also the lock key |
| Separate `bodies` and `manifests`, fill factors 80 and 50 | A move updates a narrow row, and a manifest rewrite is heap-only |
| Shared lock on the destination | The destination is not read, so moves into it need not wait for each other |
| One `UPDATE` for six moves; generic plans; no sequential scans | No planning per commit, and no plan cached from the empty table |
| 4,096 predicate locks per transaction and table | By default, 32 locks become a table lock, and a mean folder has 50 rows |
| Manifest written first | Two serializable transactions on a folder conflict at once, instead of deadlocking for 1 s |
| 8 GB of WAL, lz4 full pages, 15 minute checkpoints | Few checkpoints; three copies of more would need too much disk |
| Autovacuum every 10 s, cost limit 4,000 | Each commit leaves seven dead rows |
| No data checksums | They are on by default in 18, and log a full page for a hint bit. Quire does checksum its data |
| `VACUUM ANALYZE` and checkpoints after the load | The load's deferred work is not charged to a run |
| A started attempt ignores the operation's deadline | A canceled statement closes its connection, so overload would cause constant reconnects |
| Load by pipelined upserts, 256 per transaction, not `COPY` | A load must be repeatable, and `COPY` cannot overwrite. It loaded 55,000 to 83,000 objects/s |

| Mode | Clients | Commits/s | p99 | Server CPU per commit |
|---|---|---|---|---|
| Locks | 32 | 11,300 | 5.7 ms | 876 µs |
| Locks | 100 | 8,882 | 28 ms | 1,103 µs |
| Locks | 256 | 13,670 | 31 ms | 947 µs |
| `SERIALIZABLE` | 32 | 4,871 | 17 ms | 1,629 µs |
| `SERIALIZABLE` | 100 | 4,774 | 65 ms | 1,936 µs |

## etcd 3.7.4

| Choice | Why |
|---|---|
| Built from its Go module | conda-forge has 3.4.16 |
| A guard key per folder, rewritten by writes into it | Two point comparisons validate a listing. A range comparison would read the folder again in every member's apply loop, and would miss deletes |
| The listing is a local read | The `Txn` validates it, so it needs no quorum round |
| No check that a destination is absent | The workload guarantees it. PostgreSQL's primary key does check |
| 32 GiB quota, compaction every 5 minutes | Room for 2 million bodies. A shorter run pays for little or no compaction |
| `GOGC=400`, 5 s election timeout | Less garbage collection; a disk stall during the load causes no election |

The serial apply loop took about 250 µs per commit on each member, which bounds the rate near 4,000/s.

| Variant | Clients | Commits/s | Server CPU per commit |
|---|---|---|---|
| Reads on the leader | 32 | 2,156 and 2,298 | 3,829 and 2,987 µs |
| Reads on any member | 32 | 1,888 | 2,723 µs |
| Reads on the leader | 256 | 1,685 and 1,725 | 4,961 and 3,722 µs |
| Reads on any member | 256 | 2,679 | 2,853 µs |
| Reads on the leader | 64 | 2,512 | 3,116 µs |
| The same with `--backend-batch-limit 1000` | 64 | 2,075 | 3,677 µs |

Reads go to the leader up to 32 attempts in flight, and to any member beyond that. The smaller backend batch was meant
to make the copy of the read buffer cheaper; it did not help, so the default stays. An earlier prototype reached
4,130/s on 2 million entries. Whether the busy machine and the conflicts among 4,000 folders explain the gap is untested.

## Disk bytes

The first version summed `write_bytes` over the server processes, as Quire does. It reported 3.2 MB per PostgreSQL commit
with one client, and 200 KB with 100. The kernel charges a whole page cache folio when a clean one is written. In a
probe, a synced 8 KiB write into a file zero-filled in 1 MiB writes was charged 1 MiB, while the device received 8.4 KB;
in a file filled in 8 KiB writes it was charged 8 KiB, at the same latency. The drivers now read the device's counter:
11 to 13 KB per commit for PostgreSQL and 28 to 31 KB for etcd, other processes' writes included.
