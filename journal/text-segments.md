# Text segments and query evaluation

All figures are from a shared, busy machine, where equal runs differ by up to 40%.

## Problem

Two loads matter: a segment of about 2,000 short-lived manifests every 100-200 ms, and bulk indexing at 5 to 15 times the
speed of bleve. Segments in files must need little memory, and scores must be exact for a scope.

## Dictionary and postings

The plan was vellum for terms and roaring for postings. For one segment of 2,000 manifests with 29,911 terms, three runs:

| Part | Library | Chosen |
|---|---|---|
| Dictionary | vellum: 46-111 ms, 379 KB | Front-coded blocks of 32 terms: 371 KB, including counts and lengths |
| Document lists | One roaring bitmap per term: 12-17 ms, 700 KB, without frequencies | Varint deltas with a skip table: 190 KB, with frequencies and position sizes |
| All of `Finish` | | 8-12 ms |

Either library alone costs more than the whole of `Finish`, and vellum needs its data resident or mapped, which `vfs` does not
offer. Neither is used for these parts. Roaring holds the document sets.

The writer records one term number per token and inverts with a counting sort. A list entry gives the size of its positions,
so a merge copies them without decoding. Page checksums are a table in the metadata, so file offsets equal body offsets.

## Steady load

`BenchmarkChurn`, per 512-byte manifest, with 2,000 per segment and merges by `PlanMerge`, before the prefetch below:

| Live documents | CPU | Bytes from `Finish` | Bytes from merges |
|---|---|---|---|
| 1,000 | 7.8 µs | 348 | 0 |
| 20,000 | 12.2 µs | 348 | 203 |
| 200,000 | 16.1 µs | 348 | 567 |

The largest item in the profile was the term hash table, at 19%. Loading the slots of a batch in a separate loop, so that the
cache misses overlap, gave 6.8 to 6.4, 8.9 to 7.6 and 7.8 to 7.2 µs in alternating runs with 1,000 live documents.

The policy has tiers of factor 10 by live size. In a simulation of 1,500 flushes it rewrote each byte 2.1 to 2.8 times, ended
with 13 to 24 segments and stored at most 1.3 times the live size. Liveness by document count alone would never reclaim one
dead 300 MB document among small ones, so large documents are weighed individually.

## Large documents

A document that adds 32 MiB to the writer is spilled as runs, which the ordinary merge joins. A position delta of 0 resets
the position, so parts are concatenated without decoding. One document of 300 MB:

| Body | Time | Peak heap, garbage included | Segment |
|---|---|---|---|
| dict-gcide, repeated | 5.8 s | 70 MB | 75 MB |
| `a a a ...` | 6.0 s | 194 MB | 143 MB |
| 33 million distinct words | 37 s | 226 MB | 498 MB, of which 32 MB stay in memory |

## Queries

Exact totals and per-scope document frequencies rule out top-k pruning. Each clause becomes a dense bit set over a segment's
ordinals; skip tables pass over blocks outside the scope. The scope's token count is summed over the documents inside or
outside it, whichever are fewer.

The first comparison, on 10 MB with cold queries, had `AND` at 0.7-0.8 times bleve's speed. Changes, as the best of three
alternating runs on 60 MB of 2 KB pieces, in µs:

| Version | Word | AND | OR | Phrase | Prefix |
|---|---|---|---|---|---|
| First | 171 | 169 | 369 | 361 | 218 |
| Branch-free decoding of short entries, position loop in registers | 150 | 197 | 346 | 310 | 162 |
| Also branch-free filters, cached dictionary lookups, results per segment | 152 | 145 | 300 | 323 | 150 |

Wrong guess: that mispredicted branches dominated. Both steps are within the noise of single runs, and the profile is flat:
decoding 22%, collecting matches 28%, file reads 12%. The ratio to bleve rose with the size of the index and with a warm-up; the two effects were not separated.
Two `pread` calls
per term and segment are a fixed cost that bleve avoids by `mmap`. On 30 MB without a warm-up, word and `AND` queries were 1.1
to 1.8 times as fast as bleve's, with a worst round of 0.7. On 63 MB with a warm-up of other queries for both engines, they
were 2.2 to 3.1 times as fast. A page cache would remove that cost, at the price of memory; it was not built.

Indexing measured 14.5 to 15.2 times bleve's speed. Its profile is flat too: tokenizer 28%, `Finish` 24%, hash table 18%.

On 12,273 real files (120 MB, dict-gcide as one document), 200 random queries with 288,307 matches equalled brute force in
matches and scores, under two random segmentations.
