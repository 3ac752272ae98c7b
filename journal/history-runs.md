# Sorted runs for history

## Problem

[History rows](retained-history.md) lived in the pages of the shard store. Beyond the cache, each of a transaction's 13 rows read and
wrote a page: 48 to 68 KB for each commit and replica, for 2 KB of rows. `changes` and a time also scanned a prefix's whole history.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Runs with a number before the key, in the same pages | Their directory stays in memory, and they evict live pages |
| Pebble | 17 to 19 µs for 13 keys before any compaction ([shard-store.md](shard-store.md)). It cannot return to the state of a deferred checkpoint, and its levels mix all ages |
| Size-tiered runs in files of their own, listed by the store's manifest | A read of a key visits each run |

The apply loop only copies rows to a buffer. Sorting and merging run beside it. A merge takes consecutive runs, so each covers an
interval of versions. Dropped ranges, expiry and purges are one operation: a mask from keys to versions on each run. It takes effect at
once and needs no space, and a run is rewritten once a third of it is masked, or after a purge. Tombstones would double the writes.

## Queries

Blocks of 8 KiB and sections of 64 blocks have bounds of their keys, versions and times. `changes` therefore reads only blocks with a
later write. That is not enough for a time: in the run that spans it, every block has earlier and later rows.

| Option for a time | Against |
|---|---|
| A second index in time order | A quiet prefix scans the commits of all others |
| One entry for each commit and enclosing folder | About 40% more rows, by arithmetic, and a folder's entries belong to no key range |
| Each section lists its distinct versions and times | Chosen. One small read for each 512 KiB of the prefix, only in the runs that span the time |

That is still linear, at about one read for 3,500 rows. Runs that a transfer or a restore has written span all times.
`changes` reads each write since its version, although it returns only the last of each key.

## Measurements

All ran on a shared 32-core machine at a load average of 30 to 105, so bytes and shares of a profile say more than times. Capacity
was not measured. `BenchmarkAddRows` takes about 16 µs of CPU and writes 2.5 KB for each commit of 1.7 KB, at 10 million rows.

`scripts/benchmark-history.sh compare "run --rate 3000 --duration 60s"`, with three nodes of two cores and 100,000 objects:

| Per commit, on all nodes | No retention | A retention on every tenant |
|---|---|---|
| Server CPU, µs | 1,374, 1,461, 1,535 | 1,291, 1,451, 1,499 |
| Disk KB | 15.8, 15.9, 20.1 | 23.6, 24.7, 25.1 |
| p99, ms | 129, failures, 54 | 393, 1,205, 206 |
| History in one node's profile | 0.25% | 8.9%, or 31 µs: merges 4.5%, sorts 2.5%, the apply loop 1.6% |

The totals hide that share in their noise. Pages had taken about 13%. The worse p99 may be noise, or merges on one of two cores.

`scripts/benchmark-history.sh scale`, with one node of four cores and 640,000 objects, in two runs that reached 9.8 and 9.5 million versions:

| Quantity | First run | Second run |
|---|---|---|
| All disk writes of the node, KB per commit, by quarter | 7.9, 9.1, 13.4, 10.0 | 8.1, 7.6, 13.2, 8.9 |
| Commits per second, of 5,000 offered | 4,664, 4,822, 4,982, 4,949 | 4,978, 4,945, 3,525, 4,434 |
| Resident memory, GB | 2.6, 4.0, 3.3, 3.2 | 3.6, 3.3, 3.1, 3.2 |
| Memory of history, MB | 22, 11, 26, 23 | 6, 17, 35, 5 |
| A file's versions over HTTP, p50 and p99, ms | 4.7, 16 | 5.7, 25 |
| An old listing of a folder | 2.6, 8.0 | 2.6, 16 |
| A time for the largest tenant; 144 ms in pages, at 5.6 million | 7.5, 12 | 8.5, 37 |
| Its changes in the last 100 commits, with their origins | 8.0, 15 | 21, 66 |
| A batched revert of 102,730 files into another prefix | | 1.5 s |
| In place, with 78,877 writes and 76,938 deletes | | 1.9 s |

A file's versions took 1.0 ms in pages. Each move now costs a visit of every run; there is no block cache and no filter.

The second run logged a stalled disk in its third quarter, which has the largest merge. The cause was not isolated. Removing a file
counts toward a stall and closing one does not, so runs are now unlinked while they are open. That change was not measured.
