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
over several partitions evaluates twice. Keeping the matches between the two calls would need a bounded cache on the builder;
tenant searches lie in one partition, so it was not built.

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
that. The cost: under heavy writes, a reader who pauses for many seconds after the first page gets `snapshot_too_old`.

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
