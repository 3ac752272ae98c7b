# Search queries: one version across partitions and pages

## Problem

An answer must equal a scan at one version, although partitions advance independently, a paged answer spans many generations,
and any node may serve the next page.

## Choosing the version

Under load, two partitions almost never have the same newest version. Evaluating optimistically in the first round trip then
does the work twice. So the choice depends on the cost of the query:

| Query | Round trips for the first page | Later pages |
|---|---|---|
| Any, in one partition | 1 | 1 |
| Prefix, several partitions | 1 if their versions agree, else 2; the evaluation costs microseconds | 1 |
| Glob, several partitions | 2: coverage, hits | 1 |
| Text, several partitions | 3: coverage, statistics, hits | 1; the token carries the statistics |

An ordered page makes one more call for each further partition from which it needs more hits than it has. A first text page
over several partitions at first evaluated twice, on the guess that tenant searches lie in one partition. At 60 million objects
the largest tenants do not, so the builder now keeps the matches between the two calls, behind a weak pointer.

A mistake found in review: a `min_version` wait for one partition can outlast the 10 s history of another, so the chosen version
was gone in the second round trip. The coordinator now starts again once.

## Paging

The token holds the version, the totals, the last hit and the text statistics, with a digest over them and the query. A cursor
on the server would tie the pages to one coordinator. With the totals in the token, a later glob page stops at its last hit, and
reading all pages is linear.

Most first pages have a next page that nobody requests, so at peak load nearly every generation is leased. At 3.7 KB per commit,
60 s of 10,000 commits a second are 2.2 GB. The catalog therefore has a memory bound and evicts in this order: unleased
generations, first-page leases, leases of readers who asked for a later page, and last the newest second, which queries over
several partitions need. A single leased generation costs at most one copy of its partition, and the bound always has room for
that. At first, under heavy writes, a reader who paused for about 7 s after the first page therefore got `snapshot_too_old`.
These remedies were compared by reasoning.

| Option | Problem |
|---|---|
| Lease only the part of the tree in scope | The busy tenants are also the searched ones, so nearly the same pages stay |
| Keep undo logs instead of old trees | An estimated 700 bytes per commit, and as much again for old segments: 20 s instead of 7 |
| The client says that it will page | A person with a "next" button does not know in advance |
| Restore the version from the store, which keeps 2 minutes anyway | The page costs a listing of its scope. Chosen |

A restored generation covers only the scope, reuses the current segments, and adds one for the content that has died
since. Scores stay equal, because the token carries the statistics. Leases are now a cache, and a token also survives a
restart, a move and a drop.

## From documents to keys

There is no index from documents to keys, since every move would have to update it. A text query scans the records of its scope
twice: to list the documents, and to find the keys of the matches. Keys are decoded only for the hits of the page.

`BenchmarkTextQuery`, on a busy shared machine, with nothing cached and freshly packed pages:

| Objects in scope | Word in 1 of 10,000 | Word in half |
|---|---|---|
| 3,591 | 0.18 ms | 0.39 ms |
| 147,214 (the largest tenant) | 4.0 ms | 11 ms |
| 1,000,000 | 18 ms | 127 ms |

BM25 statistics over the scope need the first scan anyway, so a reverse index could save at most about half of the rare-word case.

## The largest tenant

Under `peak` at 2 million objects, the largest tenant has 272,000 objects, and its scans set the p99. In a profile, 43% of a text
query was matching, 36% finding the keys of the matches and 12% listing the documents. 43% of a glob was its DFA, which after
`**/` could never reject a name early. Three changes followed:

- A name starts in a DFA state without the instructions that need a further `/`.
- A record holds the object's size, so `total_bytes` loads no page data. That costs 4 bytes per object.
- Idle workers take up to three quarters of the scope, by key range. Each decodes the same postings where ids are scattered, so it
  costs CPU and is used only while workers are idle. No step exceeded half of the time, so no single one could give as much.

Medians of 15 first pages in ms, on that tenant's index files after about a million commits, in three alternating runs at a load of 6:

| Query | Before | The first two changes | And four workers |
|---|---|---|---|
| The most common word | 54, 57, 58 | 32, 45, 55 | 19, 21, 21 |
| Two common words | 53, 67, 69 | 49, 54, 54 | 25, 25, 27 |
| A phrase of the two most common words | 148, 190, 194 | 159, 161, 166 | 64, 66, 67 |
| The word of rank 2,000 | 12, 12, 15 | 10, 10, 13 | 5.2, 5.4, 5.9 |
| `**/el*.md` | 32, 32, 32 | 8.6, 11, 12 | 3.7, 3.7, 3.9 |

With the matches kept between the two steps, a common word over 147,000 objects on one core took 7.7, 8.3 and 8.4 ms for both,
against 7.1, 8.2 and 9.6 ms for the hits alone. Before, these were 11.0, 14.2 and 17.5 ms against 8.1, 10.4 and 12.0 ms.

Whole `peak` runs on the busy machine had commit p99s of 52 ms to 3.7 s, and showed nothing about the search p99. Phrases of common
words still exceed 50 ms: 40% of the profile of these queries is reading positions.
