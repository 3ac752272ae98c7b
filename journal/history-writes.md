# Fewer disk writes for history

## Problem

With a retention, a folder transaction wrote 22 to 24 KB on three nodes, against 10 KB without one, and one machine's capacity is bound by its disk.
A sample of the [runs](history-runs.md) had 1.6 KB for each commit. They left memory as files of 25 MB, and eight files were merged at a time, so
each row was written two to three times. All replicas receive the same rows, so they began each merge together, at full speed.

The floor is about 1.3 KB before compression: twelve names, six descriptors with their digests, and a manifest of 512 bytes.

## Options

| Encoding of 8 KiB blocks, on a real run | Size | MB/s | Verdict |
|---|---|---|---|
| S2 | 0.70 | 577 | Chosen: 3 µs for each commit |
| S2, better | 0.67 | 272 | |
| Zstandard, fastest | 0.61 | 117 | 14 µs, more than half of all that history costs |
| S2 with 16 KiB blocks | 0.66 | 650 | Each read would decode twice as much |
| One time, principal and source for a commit's rows in a block | 0.79, by arithmetic | | A format of our own for less than the library gives |

Writes of each row and the most files at a time, by a simulation of the merge policy:

| After | Flushes at 32 MiB, merges of 8 | Flushes at 128 MiB, and under load no merge below 48 files |
|---|---|---|
| 10 million versions | 2.4 (11) | 1.0 (13) |
| 3 minutes at 30,000 commits/s | 2.8 (21) | 1.6 (49) |
| 50 million commits | 3.5 (50) | 2.0 (49) |

The postponed merges run a minute after the last flush, so a short benchmark omits them. Only a node with 16 GiB gets the largest flush.

Files are now paced by the rows that arrive: 32 MiB/s, plus those rows' size. That needs no estimate of a rate, and cannot fall behind.
A paced flush lasts for seconds, so a checkpoint would often have written the same rows again. It now takes over the flush's file.

More files slow the listing of versions, which visited every run for each move. The row of a move's delete has the version of the
write before it, so each step now reads two runs.

## Measurements

One node on three cores of a shared machine, at a load average of 40 to 330. Old and new did not alternate, and the gain of the pacing was not measured.

| Quantity | Before | After |
|---|---|---|
| All disk writes of the node up to 9 or 10 million versions, KB per commit, by quarter | 7.9, 9.1, 13.4, 10.0 and 8.1, 7.6, 13.2, 8.9, with notes of 2 KB | 5.7, 6.4, 4.9, 6.0, with notes of 256 bytes |
| History in the CPU profile, with 100,000 objects | About 5%, with one merge | 5.5%, without one |
| A file's versions, p50 and p99, before and after the shorter steps alone | 7.4 and 29 ms | 4.3 and 13 ms |

Without a retention the node wrote 4.9 KB per commit with 100,000 objects. Compression and larger sorts take the CPU time that the merges saved.

## Flushes that fall behind

A file grew by 256 KiB for each round trip to the disk. At a latency of 30 ms that is 9 MB/s, against 28 MB/s of rows from 16,000 commits/s. At three
times the flush size, the apply loop waited for the flush and then ran the next one itself, paced. In simulated time it was blocked for 3.5 s during 3 s of
rows (`TestSlowWritebacksDoNotBlockAddRows`).

| Change | Gain by itself |
|---|---|
| The apply loop flushes only if the memory is still above the limit | Blocked for 2.9 s |
| Then, a writeback is as large as the file's lag behind the arriving rows, and near the limit nothing is paced | Never blocked |
| Rows are sorted as integers of five key bytes, group by group | The sort took 3.9% of a follower's CPU profile at 5,000 commits/s, and takes 2.0%. All history fell from 15.7% to 12.5% |
| Sorts continue during a flush, and hand their buffer back | Not measured alone. Growing buffers had been 0.1% of the profile, in the apply loop |

What remains is the merge into a file (5.1%, of which compression is 1.5%), encoding the sorted rows (2.1%) and the apply loop (2.2%).

## Wrong guesses

- A lasting collapse was blamed on these flushes. It was [in the Go client](bugs/bug-unresolved-commits-collapse.md).
- Several runs slowed down as their history grew, and one committed a third of its rate. That one had met a full disk. With the files in memory
  and a steadier machine, 4,000/s held for 110 s with a retention, and the run without one had the failures.
- The first backup of 10 million versions takes 248 s, and the reads of old bodies were suspected. The node is then below one core;
  the backup's own process is the busier one. It was not profiled.
