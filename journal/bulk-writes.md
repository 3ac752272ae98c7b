# Bulk writes beside commits

Every figure here is from one 32-core virtual machine with one ext4 disk, while other work kept its load average between
20 and 70. The figures rank options; they are not the system's speed.

## Large bodies

With 1% of the commits carrying 50 MB, at 200 commits/s, the p99 of the others was 23 ms against 9.3 ms. A pack handed
each 4 MiB chunk to the device at once, and every bundle and Raft sync queued behind it.

A small program modelled the disk alone. Three writers each appended 48 MiB twice a second. A fourth ran two rounds of
three parallel 2 KB syncs, like a commit, and waited for two of each. Each option ran twice, for 3 s.

| Bulk writes | Commit p90, ms | Commit p99, ms | Time for 48 MiB, ms |
|---|---|---|---|
| None | 3.0, 3.4 | 5.8, 7.2 | |
| 4 MiB with an asynchronous writeback, as before | 8.7, 5.9 | 15.0, 10.5 | 237, 238 |
| Wait for the writeback of each 1 MiB | 5.1, 4.4 | 10.3, 9.6 | 250, 228 |
| The same for each 256 KiB (chosen) | 3.8, 3.8 | 7.8, 7.7 | 165, 172 |
| A sync after each 512 KiB | 4.7, 3.8 | 8.4, 6.0 | 273, 409 |
| Direct I/O of 256 KiB | 4.3, 3.8 | 7.4, 5.7 | 134, 133 |
| 256 KiB, then idle for as long | 3.8, 2.8 | 8.3, 5.8 | 468, 491 |
| 256 KiB at 150 MiB/s | 4.2, 2.8 | 11.1, 4.9 | 320, 320 |

Direct I/O is slightly better, but it needs aligned records, which is a new pack format, and a body that was just written
would no longer be in the page cache. The last two options halve an upload's speed for a gain within the noise.

A pack waits for the previous piece just before it starts the next, so the copy of a piece overlaps the I/O of its
predecessor. One small write in flight would limit a disk with a high latency, so a pack is paced only while its node has
served a commit in the last 200 ms. The wait consumes a writeback error, so that error fails the log like a failed sync.

The real scenario ran for 8 s on three nodes with 30,000 objects, old and new alternately, with seven large bodies a run:

| Run | No large bodies: p99, ms | Old: p99, ms | New: p99, ms | Large commit's p50, old and new, ms |
|---|---|---|---|---|
| 1 | 10.2 | 60.5 | 21.2 | 254, 272 |
| 2 | 23.4 | 19.0 | 320.5 | 473, 1,568 |
| 3 | 14.1 | 31.9 | 12.0 | 178, 170 |

The second run is unexplained. Other programs wrote to the same disk, and its reference is slow too.

## Repair

`scripts/benchmark-repair.sh` separates the phases of a repair. These two runs, with paced packs, had 500,000 objects on
five nodes, and lasted 45 and 42 s. Each cell is the median of the per-second p99, with its maximum, in ms.

| Commits/s | Before | Repair | After | Full redundancy |
|---|---|---|---|---|
| 5,000 | 90 (115) | 36 (73) | 26 (29) | 27 s |
| 1,500 | 10.6 (14.0) | 13.1 (37.1) | 10.8 (16.9) | 18 s |

The first run shows only the machine's other load. In its profile, repair took about 6% of a node's CPU, so the remaining
peaks probably come from the size of its steps: 4 MiB of notes for a blob fetch, and 1 MiB for a shard page.

Blob fetches now take 512 KiB. On an idle machine at 5,000/s, alternating, the median per-second p99 before and during the repair was
177 and 79 (the host withheld CPU), 16.3 and 20.6, and 16.9 and 16.6 ms with 4 MiB; and 18.4 and 24.1, 17.8 and 16.1, and 20.9 and 18.4 ms
with 512 KiB. The worst second of a repair fell from 43–45 to 27–36 ms; the medians do not differ beyond the noise.
