# Index builder

## Problem

A partition must follow up to 20,000 commits/s, publish exact path and text generations, and recover by four paths,
with bounded queues and without the path index ever waiting for a body. Target: 35 µs of CPU and 500 disk bytes per
commit for all indexing.

## One recovery for text

First plan: a pipeline for each recovery path, with the bulk rebuild tokenizing from its pinned snapshot. Rejected
before it was built, for three reasons:

- The pin would last as long as tokenizing (minutes), and the shard stores would keep that much history.
- A killed rebuild needs a cursor in a snapshot that has expired by the restart.
- A retry with a remembered descriptor can fail forever: the same content may still be bound under another key with
  other chunks, while the first key's chunks have been collected.

Chosen: a document gets its id when its key is bound, and is *missing* if nobody holds its descriptor. One backfill walks
the newest bindings, reads the descriptors of missing documents at that version and tokenizes them. A rebuild, a
comparison, a restart, a full queue, a failed read and a damaged segment only produce missing documents. A missing
document that a whole pass finds under no key is abandoned, and `from` rises. Ids ascend, so "this version is complete"
is one comparison with the lowest unindexed id. The cost is one point read per document, in addition to the scan.

## A scan that outlasts retention

Spooling the journal to disk costs the bytes that limit commits, and grows with the duration. The scan spools in memory
instead. When the spool exceeds the keys read, or the snapshot is a minute old, it folds the spool into the keys below
the cursor and moves the pin forward. Memory is bounded by the partition and pinned history by a minute.

Wrong at first: the scan waited for the throttle once per 1 MiB page, and read the journal between pages. While writing
the test with a 20 KiB/s throttle it became clear that one wait (50 s) would outlast a 20 s retention. It now waits in
128 KiB steps.

## Forgetting content

Reference counts need the old document of every overwritten key, and `Apply` does not return it. A sweep instead takes a
checkpoint that is at least 5 s old, collects its documents, and removes the table entries that are neither in it nor
stamped with a later round. The delay doubles as the grace period for rebinding. It costs about 1 µs per commit.
`CollectDocuments` was the first choice, but it covers the Set's whole interval: after a mass delete followed by silence,
nothing would be reclaimed. The sweep uses the state at `through`.

Ids are never reused, and 20,000 manifests/s use up 32 bits in 2.5 days. A lineage therefore replaces itself by a
rebuild when a quarter of the ids remain. Renumbering would avoid the tokenizing but has to rewrite bindings and segments
together; it is not built.

## Drop and rebuild

A fan-out misses a node that is down, whose copy could later come back through the standby path. Both commands instead
increment a counter in the cluster map. The drop count is part of each directory name, and the rebuild count is in each
manifest, so both survive restarts without further state.

## Measurements

`BenchmarkFollow`, 700,000 objects, 10,000 commits/s, uniform folders. Single runs on a busy machine (load 11-15). Stage
costs are profile time divided by all 700,000 commits of a run, warm-up included.

| Variant | CPU µs/commit | Disk B/commit | Note |
|---|---|---|---|
| First version, 4 threads | 58.8 | 145 | Binding 6.3 µs, mostly cache misses in the content table |
| Contents looked up in groups of 128 after a prefetch, 2 threads | 58.2 | 146 | Binding 4.4 µs. The total is within noise. Kept, also because hashing now runs outside the lock |
| The same, and segments over 1 MiB wait for the flush | 57.6 | 219 | Guess: most manifests die before a second merge. Merge time did not fall (15 µs in both). Dropped |

The CPU target is missed. Per commit: merges 15 µs, `bindings.Apply` 13, tokenizing and encoding the manifest 12, garbage
collection 6 (part of it the generator's), binding 4, sweep 1. The manifest is about half of the cost. It has about 110 tokens
here, a third of them from a vocabulary of 50,000. Untried: tokenizing manifests only when a text query or a persist
needs them, which trades text lag for CPU.

`BenchmarkRebuild`, one node, two tokenizers: 27,400 notes/s. Reads alone are then 57 MiB/s of the 64 MiB/s background
limit. The effect on commit p99 has not been measured.
