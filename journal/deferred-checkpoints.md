# History that is never written

## Problem

Three nodes on one machine wrote 13 to 15 KB per folder transaction, on a disk that takes about 250 MB/s into blocks
that were never written. The bytes that passed through the nodes' files, counted by directory in an instrumented build
(2 million objects, 7,900 commits/s for 120 s, summed over three nodes):

| Directory | Bytes per commit | Blocks |
|---|---|---|
| Shard store | 4,921, of which history is about 3,200 | New for the first 2 to 3 minutes |
| Bundle log | 3,106 | Recycled after 40 s |
| Change journal | 2,917 | New until 4 GiB |
| Raft log | 2,030 | Recycled after 40 s |
| Indexes | 1,770, or 14 MB/s at any rate | New |
| Outcomes | 104 | New |

Almost all history expires after two minutes without having been read from disk.

## Options

Only the last was built. The others are arithmetic, per node and commit.

| Option | History bytes | Why not |
|---|---|---|
| Zstandard instead of S2 | About 800 instead of 1,065 | A quarter, for three times the CPU time |
| Old values as references into the journal | 100 to 300 | An export would read up to seven journal blocks per commit, and the collector and every transfer export. Journal damage would become store damage |
| The newest checkpoint without history, and a second store that rebuilds it in the background | 0 | It restarts fastest, but reads, exports, drops and pins would have to span two stores |
| Write history without a sync, and remove it before the kernel's writeback | 0 | Linux writes dirty pages after 30 s by default |
| Keep history in memory, and recover from a checkpoint that is older than all of it | 0 | Chosen |

## Design

A checkpoint needs the history between its floors and its version. So it writes its pages and stays open. Two minutes
later the floors have passed it, and its manifest, with those floors, lists no history. A crash recovers from that
checkpoint, and the replay of the journal rebuilds the history. The file format is unchanged.

One rule covers the other cases: a checkpoint finishes when none of its history is only in memory. History is written when
it exceeds its budget or is 150 s old, at the rate at which it was made. A small machine, a pin or a long read window
therefore costs the old bytes, only later. A checkpoint is not deferred below 32 MiB of history, after journal damage,
or when the held ranges change. It also finishes when its replay reaches twice the journal's byte limit.

Up to three checkpoints are open at once. With only one, the replay would be two to four minutes instead of two to three.
That needs three precautions, and the differential test fails without each of them: a checkpoint records the floors at its
end; it shares directory groups only with its immediate predecessor; and the files that it releases leave the candidate
lists of its successors, because they are reused.

With the new journal compression, the same count at 7,900 commits/s for 180 s gave 11,344 bytes instead of 14,848: 1,525 in
the store, all of them pages, and 2,530 in the journal. Pages and indexes cost bytes per second, not per commit. Each count is one run.

The cluster fault tests make too little history to defer a checkpoint. They were run once with every checkpoint deferred, and
passed, except that `TestFailedSync` then waits in vain for a sync of the store within two minutes.

## Costs

- Memory: 1.2 KB per commit of the read window, or 4.4 GB at 30,000/s. The budget rose from 1/32 of the machine's memory
  and at most 1 GiB to 1/16 and 8 GiB. The buffers moved out of the Go heap, where they would have counted twice.
- A restart replays two to three minutes instead of at most one, also after a clean stop under load. The replay therefore
  decodes blocks concurrently and applies 16 MiB at a time on all processors. For 860,000 commits on 12 processors of a busy
  machine, alternately: 19.9, 17.1 and 14.0 s before, and 5.0, 3.6 and 3.2 s after. Reading during the applies, and copying
  history records outside their mutex, gave 3.2, 3.1 and 3.4 s against 5.4, 4.7 and 5.9 s by themselves. Three minutes at
  30,000/s would take about 20 s; that was not run.
- The first checkpoint of a range transfer writes all history at once, at half of the disk's speed. That is about 10 s at
  10,000 commits/s on a disk like this one, by arithmetic, and delays the transfer.
- A journal block that is damaged without notice forces a copy from a peer during three times as long a period.

## Writeback

A probe on a busy machine: six threads each overwrite and sync 25 KB every millisecond, while three append to new files.
Sync latency in ms, weighted by time, in two rounds:

| Background | p90 | p99 |
|---|---|---|
| None | 1.7, 2.6 | 7.6, 14.3 |
| 75 MB/s in steps of 3,750 KiB | 2.6, 2.1 | 10.3, 5.4 |
| 75 MB/s in steps of 1,024 KiB | 1.3, 1.2 | 3.9, 4.0 |
| 75 MB/s in steps of 256 KiB | 1.3, 0.7 | 4.0, 2.5 |
| 75 MB/s in steps of 64 KiB | 1.1, 0.8 | 6.4, 4.1 |
| 180 MB/s in steps of 3,750 KiB | 2.8, 70 | 6.9, 125 |
| 180 MB/s in steps of 256 KiB | 1.4, 2.1 | 4.1, 5.6 |

The first row shows the noise. Still, large steps were worse at p90 in all four pairs. The journal wrote 4 MB every 150 ms,
an index generation 8 MiB at a time, and all three nodes began a checkpoint of 300 MB at the same commit, at half of the
disk's speed each. All three now write steps of about 256 KiB, and a periodic checkpoint takes up to 30 s.

Removing a file of 64 MiB held up one sync for 6 to 14 ms in four trials, against 1 to 3 ms when it was truncated in steps. The logs and the
store recycle their files, and index generations free about 14 MB/s, so that is 0.2% of the time. It was left as it is.

## Compression of the journal

40,000 commits from the journal of a benchmark run, in blocks of 100. Bytes and CPU µs per commit, on a busy machine:

| Layout | None | S2 | S2 and Huffman | S2 "better" | Zstandard 1 | Zstandard 3 |
|---|---|---|---|---|---|---|
| Bundles as they are | 1,468 | 930, 2.6 | **844, 3.1** | 877, 6.1 | 800, 10.2 | 768, 22.7 |
| Each moved name once | 1,256 | 911, 2.2 | 822, 4.5 | 855, 5.5 | 773, 9.7 | 746, 21.8 |
| The same, and descriptor headers apart from text | 1,256 | 901, 2.8 | 774, 3.2 | 847, 6.6 | 711, 9.4 | 689, 13.1 |

The times omit the encoding, which the first layout does not need. I expected much from a compact bundle, but S2 already
finds the repeated names: a new format would save 2%. A third of the rest is hashes and chunk ids. Blocks of 400 commits
save 1% more, and a bundle compressed alone takes 1,041 bytes.

Preparing zero-filled journal segments was rejected by arithmetic: an idle node would write 4 GiB that it may never need.

## Two more reasons to write history

A model that had not written this design reviewed it, and found no lost commit or wrong read. With real processes at 1,200
commits/s, a listing of 100,000 objects at an old version had the same hash on every node after all were killed behind a deferred
checkpoint. So had another after a join, a drain and a second kill. It found two defects in the use of disk space.

**Unwritten history had no space.** Admission counts only the bytes on disk, and the reserve is at most 1 GiB, against up to 8 GiB
of history. The checkpoint before the drop of a range writes all of it, and a write that finds the disk full waits while it holds
the lock that reclamation needs. History is now written once the free space above the reserve is less than its size, which also
ends the deferral. This came from reading; the test checks the rule, and does not reproduce the stall.

**Small histories were written in one burst.** Below 32 MiB no checkpoint is deferred, so each wrote whatever the pins held at that
instant: 2.7 to 10.9 MB per node under the steady load of `TestSteadyChurnLevelsOff`. The files followed the largest recent burst.

| Small histories are written | Failed runs | Peak of three stores in a phase, MB |
|---|---|---|
| By the checkpoint | 3 of 10 | 29 to 56 |
| As they arise, as in 0.1.0 | 0 of 20 | 69 to 91, and at most 13% growth within a run |

The second takes more space in that test, whose read window is 8 s. With a window above the checkpoint interval, such as the default,
all of that history was written anyway. Deferring every checkpoint was not built: every restart of a quiet node would replay three minutes.
