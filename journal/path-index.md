# The path index: a copy-on-write tree of slotted pages

## Problem

The path index must be exact at every version of an interval, give the count and bytes under a prefix without a scan,
answer globs, and list the text documents of a scope. It receives 400,000 changes a second, clustered in folders: a commit
deletes six keys in one folder, puts six in another and overwrites one. The targets were 1 µs per change and 100 bytes per
object, with few pointers.

## Options

The first two were rejected on estimates and were not built.

| Option | Estimate | Verdict |
|---|---|---|
| Sorted immutable runs with [first, last) versions and tiered merges | A subtree total needs the old size of each changed key, so each change is a lookup in every run. Every query merges 8 to 10 runs, and a 4,000-object scope pays for all their dead entries | Rejected |
| Copy-on-write tree of prefix-compressed leaves | Six random deletes touch every leaf of a 50-file folder, so a commit decodes and rewrites about 8 KB | Rejected |
| Copy-on-write tree of append-only slotted pages | A delete copies a 256-byte node. A put appends to spare capacity that older copies never read. Repacking is amortized over about 30 puts | Chosen: 3.7 KB per commit measured, redo log included |

Keys are stored as a directory, once per page, and a name. That permits binary search and lets the glob matcher process a
directory once. A namespace with one file per directory gets no compression from it.

Bindings carry no version intervals. A Set has the trees at both ends of its interval and a redo log, and an inner version
replays the log in its key range. Every query then runs on a plain tree. Only queries over several partitions ask for inner
versions. Half of a 2,000-commit batch replays in 0.8 ms for a 4,000-object scope, and in 43 ms for a whole partition,
because the replay copies each page that it appends to. The result is cached behind a weak pointer.

## Apply

`BenchmarkApply`: batches of 2,000 commits, folders drawn uniformly, after every object has moved twice. All figures are from
a busy shared machine (load 4 to 25 on 32 cores). Variants ran alternately.

| Step, at 200,000 objects | ns per change |
|---|---|
| First version | 1,740, 1,929, 1,931, 1,784, 1,920 |
| Load each cache line of a page before searching it | 1,461, 1,612 |
| Also write the redo log in the same pass | 1,730, 1,556, 1,378, 1,398, 1,441 (no clear gain by itself) |
| Also load the keys of 64 changes together, and the two ends of the page first | 1,272, 1,102, 1,164 |

I had estimated 500 to 700 ns. The estimate missed the cost of cache misses: in the first version 41% of Apply was the binary
search in a cold page, a chain of dependent loads.

At 2 million objects the result is 1,268, 1,479, 1,514 and 1,730 ns, so the 1 µs target is missed. Packing each branch's
separators into one allocation and preloading them gave 1,243, 1,374 and 1,538 ns beside 1,268, 1,514 and 1,479, which is within
the noise, and was removed. About 60% of what remains is the descent and the first loads of the page. Not tried: prefetch
instructions for the next commit's pages, and huge pages.

## Memory

| Objects | After a bulk load (estimate) | Under sustained moves (measured heap) |
|---|---|---|
| 200,000 | 70 B per object, 14 MB | 98 B per object, 20 MB |
| 2,000,000 | 70 B per object, 143 MB | 98 B per object, 199 MB |

`GetMemoryBytes` is within 1% of the measured heap. There are four allocations per leaf, and only one contains pointers.

## Globs

A separate name index would double the work of every move. Instead each page gets a 1 KiB Bloom filter of its 4-byte
substrings when it is packed, which is 6 to 7% of Apply. Bytes appended since then are searched directly.

| 1 million objects | First version | With preloading per 32 leaves | Final run |
|---|---|---|---|
| Visit every entry | 20 ms | 8 ms | 10 ms |
| List the documents | 35 ms | 20 ms | 18 ms |
| `**/budget*.xlsx` | 19 ms | 10 ms | 13 ms |
| `**/*.pdf` | 28 ms | 18 ms | 22 ms |
| `**/*.md`, nearly all match | 192 ms | 165 ms | 51 ms |
| `**/*[0-9]?`, no literal | 160 ms | 142 ms | 146 ms |

The last gain for `**/*.md` comes from deciding a final `*suffix` once per directory. A literal of four bytes has one filter
bit, so `**/*.pdf` still searches many pages; a filter twice as large would take memory past 100 bytes per object.

Globs are translated to regular expressions, so that the standard library gives a linear-time reference matcher. Glob
libraries were not measured: they match whole strings, and the index also needs the literal prefix, the required literals and
a state that is reusable after a directory. The index runs a lazy DFA over the same compiled program, and a fuzz test
compares the two.
