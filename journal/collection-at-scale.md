# Collection in a large cluster

## Problem

A cycle scans every version on every replica. Any delete or upload started one, at most 10 minutes after the last, so a cluster with
a billion objects would have scanned all the time to free a few megabytes. The marks were Go slices of 16 bytes for each id, plus their slack,
on each scanner and again on the sweeper, whatever the memory limit. Both are from reading the code.

## Scheduling

| Source of the estimate | Against |
|---|---|
| The count of deletes | One deleted terabyte among a billion notes would wait for 6 hours |
| The replicas, as they apply commits | They do not read the old value, and a move looks like a delete in one shard |
| Stored minus referenced bytes | Only a scan knows the second |
| **A sample of the replaced descriptors, at the gateway** | It overestimates for copies and retained versions, which costs an early cycle |

The gateway already read the old values of up to 50 commits a second, to learn whether a manifest had chunks. It now does so for deletes and
overwrites too, sums the chunks' sizes, and weights each sample by the commits and keys that it skipped. Abandoned uploads are the written
minus the committed bytes, which the leader sums, since the two may happen at different gateways.

A cycle starts when the estimate whose floor has passed reaches 2% of the bytes that the last scan found referenced. Any hint suffices while a disk is
short of space or a purge is pending, and if no node scanned more than 16 MiB, so small clusters behave as before. A new leader, a returning holder, an audit,
a sweep proof, a hint from release 0.6.0 and 6 hours without a cycle start one as before. The end of a pin counts the bytes that the last cycle
had expected, once; otherwise the moving pin of a backup follower would start cycles for ever.

Expired history has no estimate, and neither has a commit with an unknown outcome. In a large cluster they wait for up to 6 hours.

## Marks

| Store | Against |
|---|---|
| A temporary Pebble database | It repeats a failed flush without end, and collection must work on a full disk |
| A Bloom filter | Rejected [before](garbage-collection.md); audits also need the exact ids |
| **Sorted runs in one unlinked file** | 200 lines |

A set buffers a 64th of the node's memory. The length and checksum of each block of 1,024 ids stay in memory, so neither a truncated nor a damaged
file can pass for a shorter list. A failed write keeps the blocks in memory. Scanners serve their blocks unmerged, which a sweeper of 0.6.0 accepts,
and the sweeper merges them while it sends pages to the holders. A merge that fails sends no last page, whose end would be unbounded.

`BenchmarkMarks` marks, fetches and merges random ids in 64 groups, with the buffer of a node that has 512 MiB. One run each, on a busy machine:

| Ids | Time for each | Live heap | File, for each id | Before, by arithmetic |
|---|---|---|---|---|
| 1 million | 0.94 µs | 10 MB | 8 bytes | 32 MB or more |
| 10 million | 0.82 µs | 11 MB | 11 bytes | 320 MB or more |
| 100 million | 0.97 µs | 19 MB | 11 bytes | 3.2 GB or more |

The heap still has 48 bytes for each block. A billion chunks on 300 nodes are 10 million ids on each.

One real node with 2 processors ran the cycle that follows its start, over notes without chunks. One run each:

| Objects | Scanned | Cycle | For each object |
|---|---|---|---|
| 300,000 | 32 MB | 0.56 s | 1.9 µs |
| 1 million | 108 MB | 1.64 s | 1.6 µs |
| 3 million | 325 MB | 5.26 s | 1.8 µs |

The two halves were measured apart, since a chunk has over 32 KiB and millions did not fit the disk. No whole cycle has run with spilled marks on real processes.
The leader logs `collected chunks` with the duration of each cycle that scans over 16 MiB on a node.
