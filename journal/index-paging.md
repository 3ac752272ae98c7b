# Paging the indexes

**Problem.** Bindings and content tables were resident, at 100 to 200 bytes for each object. A node above its limit evicted whole partitions, which refused every search:
with 12 million objects, 6 to 10 of 16 partitions answered at 1 GiB, and none at 512 MiB. [Five mechanisms](index-memory-pressure.md) decided what to evict, and all are now deleted.

| Option | Verdict |
|---|---|
| A mapped file | Rejected on paper again. A page fault on a stalled disk cannot be preempted, so it would stop the next garbage collection and the whole node |
| Bindings in the shard store or in Pebble | Rejected on paper. Generations share pages by copy-on-write, and scans rely on the page format |
| Buffers with pins and reference counts | Rejected on paper. Generations, checkpoints, persists, tables and queries all hold trees, and one missing count gives a wrong answer |
| **Pages that the garbage collector frees** | Chosen. A leaf points to a handle, whose buffer may be evicted. A reader's buffer stays valid while it is reachable, and a cleanup frees the extent of a dead handle |

Leaves, redo logs, content tables and the document tables of segments share one cache. The queues, spools, pages of changes, segments in memory and the scratch memory of loads and persists each have a budget for the node.

- **A failed read is a panic**, which builders and searches already recover from. So no scan gained an error path. The partitions load again from their files, and tokenize nothing.
  One trap: `sync.Once` counts a panic as done, so a view would have kept a part of its documents for the next search.
- **The file is encrypted with a key of the process.** Dead pages would otherwise keep purged keys. The tag replaces a checksum, and also detects a lost write.
- **Victims are random**, with a second chance. Text searches scan their scopes repeatedly, and with LRU a scope slightly above the cache would never hit.
- Whoever creates a page writes the excess, so there is no background writer, and a slow disk slows only its cause.

## The limit: two wrong guesses

One node of 512 MiB with all roles loaded objects of 32 bytes until it had indexed about 2.5 million. Each row is one run, on a machine with a load average near 35.

| Limit of the cache | Peak resident, MiB | Note |
|---|---|---|
| A quarter of the memory | 676 | The voter and the replica took over 200 MiB during the load. Spools were also undercounted |
| What the heap's soft limit leaves | 511 | No room remained for garbage, and the collector took 63% of the processors |
| The same minus a sixth of the memory, between an eighth and a half | 492 | Chosen |

With that little memory, indexing fell to 8,000 to 13,000 objects/s, and was 100 s behind the load. A new body reads and writes a random page of the content table, and the read leaves 6 KB of garbage.
Loading a table did the same for each entry, and now sorts them by page. Not built: a filter with buffered inserts, which would save an estimated three quarters of those pages.

## Searches

One node restarted with 3.57 million objects in four partitions, whose indexes take 590 MB. The searches cover the whole store, except the prefix. Two runs each; every answer equaled that of the first row.

| Build and memory | Peak resident, MiB | Glob, ms | Prefix, ms | `a*` with 2.1 million matches, s |
|---|---|---|---|---|
| Paged, 4 GiB | 1,213 | 200, 167 | 38, 41 | 1.5, 1.8 |
| Paged, 1 GiB | 645 | 482, 397 | 48, 34 | 8.1, 15.1 |
| Paged, 512 MiB | 358 | 880, 949 | 30, 48 | `overloaded` |
| Before, 1 GiB | 761 | 240, 143 | 50, 37 | `overloaded`, 6.3 |
| Before, 512 MiB | 487 | `index_unavailable` | 114, 49 | `index_unavailable` |

The last column showed another defect: the parts of one search waited behind each other for the node's search memory, and timed out after 1 s at every attempt.
A coordinator now calls the refused parts of a builder again, one at a time, if that builder has answered another part. The table precedes that change. After it, `a*` found 1.7 million of 2 million objects at 512 MiB in 3.2 and 2.3 s. 12 million objects were not run.

**Cost without paging.** Each leaf has one more indirection. `BenchmarkPeakSearch`, three simultaneous pairs with equal checksums, in ms:

| | Before | After |
|---|---|---|
| Text | 6.2, 6.3, 5.4 | 7.3, 6.8, 5.8 |
| Glob | 1.54, 1.52, 1.32 | 1.93, 1.76, 1.56 |

Globs were 33 to 61% slower until a table loaded each level of indirection for 64 rows at a time. `BenchmarkFollow` took 24 and 19 µs per commit before, and 23 and 28 after, on a busy machine.

## What is not paged

A page keeps an estimated 512 bytes in memory, or about 10 for each object. When those reach three eighths of the memory, the node's partitions stop advancing, and answer at the versions that they have.
That is an estimated 18 million objects for 512 MiB, and 290 million for 8 GiB. Paging the lowest branches would remove that limit.
