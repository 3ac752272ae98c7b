# Full, stalled and damaged disks

## Full disks

A node has about ten writers: four logs, the certifier, the shard store, Pebble, the indexes and the identity. Most
treated ENOSPC as fatal, so a full node would crash at each start.

| Option | Verdict |
|---|---|
| Handle ENOSPC in each writer | Ten recovery paths, one of them inside Pebble. Not built |
| Admission control alone | Does nothing when another program fills the disk. Not enough |
| Make the write wait, in one wrapper of the file system | Chosen. A full disk becomes a stalled one, which every component must survive anyway |

Admission keeps a node's own writes out of its reserve. The ballast file gives deletes and compaction room when
something else took that. It starts at 8 MiB, because 200 processes with 64 MiB each would take 12.8 GB of one machine.

The gateway refuses, from the leader's list of full nodes, and only when most voters or most replicas of a shard are full.
Asking for a write quorum instead would let one full node stop a shard with f = 2, whose quorum is three of three.

Segments and packs are at most 1/256 of the disk, so that on a small disk one of them fits the ballast.

## Stalls

Local calls run on the caller's goroutine and cannot be abandoned. A goroutine per local read would put a handoff on
every read. Instead the wrapper counts running operations in two slots, which needs no clock, and after 0.5 s reads
bypass the local disk. In release 0.1.0, reads that had entered the disk before that waited for it.

| Option for those reads | Verdict |
|---|---|
| Every local read on its own goroutine | A handoff on the usual path, which reads only memory. Not built |
| A timeout on each file read | A disk that is merely slow would fail every read on every replica. Not built |
| Hand off only the reads that reach a file, and release their callers when the stall is detected | Chosen. The routers need no change, since they avoid a stalled disk already |

Pages and history in memory cost nothing more. A chunk read or a page miss pays one handoff, 1.4 to 1.6 µs in a
microbenchmark on a busy machine.

The stage timeouts of a commit added up to 16 s: snapshot 4, resolve 4, chunks 4, bundle 2, log 2. A small commit now has
2.5 s to reach its batch and 4.8 s in all. A recursive one is exempt, since its size is unknown in advance.

## Memory

During a bulk load of 60 million objects of 256 bytes on 300 nodes, a storage node with 8 GiB and a slow disk was killed at
7.9 GB resident. It left no heap profile. Six local processes showed the same growth under the same kind of load, in a build that
assumed 4 GiB of memory and delayed one node's writes and syncs. That node was the builder of the growing index partition.
Its live heap was 1.7 GB after 100 s, with four causes:

| Cause | In the profile | Bound before | Bound now |
|---|---|---|---|
| Blob writes, which a timeout of the caller does not end | Most of 435 MB of frames, and 165 MB for their items | 1 GiB of frames in each lane | Refused at 1/16 of the memory for chunks and 1/32 for batches, with 256 bytes for each item |
| Index partitions. A split waits for disks, and the predecessor follows its whole range meanwhile | 485 MB | None | A lineage pauses while the node's unpersisted index memory exceeds 1/16 |
| Commits in the journal, which retained the mutations of other ranges and outgrown arrays | 162 MB without their frames | 64 MiB times an unbounded factor | About twice the counted size |
| The collector's target | As much again | Twice the live heap | A soft limit of 5/8 of the memory, which stays a quarter above the live heap |

Reading found a fifth: each remote blob read holds its buffer while the disk stalls, up to 32,768 in a lane, and an answer
retained whole batches. Reads now take a slot, and bundles are copied. The page store, its checkpoints, imports, backfills and
standby copies already block their writers at a budget.

Peak resident MiB in samples every 10 s, from one run each on a busy machine. The new build lacked the change to the journal's commits.

| The disk | Slow node, old | New | Largest other node, old | New |
|---|---|---|---|---|
| Takes 200 ms for each write and sync | 3,638 | 2,834 | 4,571 | 2,714 |
| Stalls | 3,407 | 2,378 | 3,991 | 2,884 |

Each run took 140 s. **Wrong guess:** that only the slow node grows. The builder of the next
growing range grew more, with a healthy disk.

Pausing at a multiple of the partition size was not built: it counts no bytes, and a paused partition might never split.
A persist always lifts the chosen pause, except in a predecessor, which the controller drops once it lags and its successors have loaded.

Still without a budget: a scan holds the bindings of its whole range, a successor decodes all of its predecessor's before it
clips them, and the persisted bindings of a node's partitions are all in memory.

## Background rate

This is now the share of maintenance in [one budget](background-budget.md).
Additive increase and multiplicative decrease, on the mean latency of four sources against a baseline each. A fixed
target was rejected because disks differ a hundredfold. Only a model was measured (`go test -v ./internal/storage/throttle`):

| Foreground, 2 ms alone | Background | Latency |
|---|---|---|
| None | 256 MiB/s | |
| Slows above 60 MiB/s | 52 MiB/s | 2.1 ms |
| Slows at any rate | 10 MiB/s | 2.5 ms |

## Damage

A voter moves a corrupt certifier state aside and opens an empty one. The Raft log then starts above the checkpoint,
which it already treats as damage, so the existing recovery does the rest. That made a new failure possible: if every
voter did so at once, they would agree on an empty history. A voter now reports damage in its recovery answer, and a
damaged majority admits nobody.

## What failed

- Pebble repeats a failed flush at once: 43,048 attempts while one full node stopped. Its next table now waits 100 ms.
- Pebble takes flipped bits in a short manifest for a torn write, and opens an earlier state without an error. Replay
  repaired that, but nothing reported it. A clean close now records the index's checkpoint in a separate file.
- Pebble's `Fatalf` now returns after a failed manifest write, with the store's files frozen. Release 0.1.0 still panicked on a
  broken invariant, and if the directory sync of a manifest rotation failed. Both now fail the chunk index, which is
  Pebble's only use in a node, and stop the node with an error.
- Returning from `Fatalf` after a failed manifest write was not enough. Pebble keeps the interval indexes of the version
  that it did not install, and its own checks panic on them under `-race`. Errors of manifests, markers and the
  directory are now hidden from Pebble, and the chunk index disregards every later result.
- Failing each file operation of the chunk index in turn found three more defects. `pebble.Open` never returned if its
  flush for the previous, empty write-ahead log kept failing; those logs are now removed first. A failed `Open` leaked a
  goroutine. An I/O error on a table was retried without end instead of causing a rebuild from the packs. Flipping
  bits throughout each of the index's files found nothing.
- **A damaged change journal was not copied back.** With all three journals of a range destroyed within 3.3 s, a
  watch got `journal_truncated` inside the retention, and the checker reported it. The test then waited one retention
  between nodes. Backfills (range-transfer.md) have since fixed the cause, and the wait is gone.
- A replica that answers one version early passed both seeds of the random faults on 5 nodes, because the load rarely
  reads the key of the newest version. `TestReadWaitsForLaggingReplica` was added for it.
