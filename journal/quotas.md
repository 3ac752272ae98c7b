# Usage and quotas

## Problem

A platform bills and limits each tenant, and could only list all its keys. A tenant spans many stripes on many nodes, so no replica knows its sum.
The folder transaction may pay at most 3%.

## Usage

| Option | Verdict |
|---|---|
| A counter object for each tenant | Every commit of a tenant would conflict |
| Sums that the apply path maintains and checkpoints store | Every write pays, used or not, and the format changes. Patches of evicted pages would need the old values |
| A sum for each page, computed by the first reader and valid for the page's revision | Chosen. Writes pay nothing |

A sum also has the lowest version at which a read sees exactly its entries. Older versions and the two edge pages use the ordinary scan.
The price: the first call after a restart reads the prefix's pages, and each call walks their directory entries.

`history_bytes` at first scanned the rows, since their expiry depends on the time, purges and erasures.

| Option | Verdict |
|---|---|
| Sums in the index of each run | At first rejected. A row can be in two runs. Blocks are in key order, so every block of the oldest run straddles the horizon |
| A cached sum, corrected by scans of the new and of the expired versions | The second scan reads the whole oldest run, which is most of the history |
| A cached sum for each 131,072 rows under the same rules, with a list of the oldest 1/64 | Built first: 0.4 bytes for each row. It scanned after each restart, transfer or erasure, and when that list had expired |
| Sums for each block and section, and for each version in a section's timeline | Chosen. It needs no cache |

The comparison with a scan found a negative sum: an erasure invalidated the cache when it was added, but not when it was forgotten.
With 2,000,000 rows on three processes, three calls through any node took 450, 287 and 29 ms. Each replica had its own cache.

Both objections to stored sums had an answer. The [timeline](history-runs.md) of a section that straddles the horizon gives its sum in one small read. A row
in two runs is subtracted by a join, which the runs' version bounds limit to rewritten and transferred rows. Rows are still read in the sections at a
prefix's two ends, and for the keys with a pending erasure of an S3 version; above 1,024 of those, also between them, until a sweep has stored them.

## Enforcement

| Option | Verdict |
|---|---|
| In the certifier | Exact, but records have no sizes, and a blind overwrite does not know what it frees |
| A periodic measurement of every quota | Costs 100,000 sums for each period, and bounds the overshoot only by rate times period |
| A measurement for each commit | A read round and a call for each stripe, on every write |
| Each gateway spends a share of 1% of the limit between its own measurements | Chosen. The bound needs no clock, and an idle quota costs nothing |

The share is charged with an estimate that needs no read: every put counts as new, and a move within the prefix as nothing. A commit that does not fit is decided
exactly, from the usage and its replaced values at one fresh version. The commit's own snapshot would not do, since a blind delete could be credited repeatedly.
If only commits in flight take the room, it waits for them, because a measurement may already include them.

At first, a commit did not depend on the values that it was credited with. A concurrent rename kept such a value, and a quota of 10 objects ended at 205.
Their keys are now read dependencies, but only if the estimate does not fit, so blind overwrites below the limit still never abort.

Quotas are hidden objects, so backups have them. The certifier notes the last commit that wrote one, and each read round carries that version. A gateway
that is behind reads the change journal, or all quotas. A cluster that never had a quota pays two atomic loads and one key comparison for each commit.

## Cost

Three processes on a busy machine set 100,000 quotas in 40 s, took a first put under each in 20 s, and refused 5,000 of 5,000 second puts.
`ListUsage` of all took 2 s. In `TestQuotaOvershootIsBounded`, twelve writers on three nodes passed a limit of 30,000 bytes by 120, and four on one node by 0.
There the commits in flight outweigh the 1%. `TestStaleGatewaysExceedAQuotaByAtMostOnePercent` has none, and makes four of five gateways spend a stale share: 0.76%.
`quire usage` of 5,000,000 objects on one process took 70 ms, and then 27 ms.

With a quota on each of 26 tenants and 3,000 folder transactions a second, the checks and sums took 0.9% of the samples in the three nodes' CPU profiles.
That omits the read rounds that they cause. Three alternating runs resolved nothing, since the machine's load average rose above 100: a commit took
1,409, 1,236 and 5,325 us of CPU without quotas, and 1,175, 1,392 and 6,435 us with them. Many nodes have smaller shares, and were not measured.

Limits at twice the usage cost more, since each overwrite of a manifest is charged as a new object and uses up a small share. These are the samples of three
nodes' profiles at 4,000 commits/s, with 150 tenants and a token among 100,000, in one run each on a busy machine:

| Change, cumulative | Quotas, µs per commit | Share of that run's CPU time |
|---|---|---|
| None | 56 | 5.3% |
| Cached sums of edge pages, no key comparison for inner pages, and a prefetch | 33 | 3.3% |
| Shares of 1% over the other nodes instead of all, and no lookup of prefixes longer than any quota | 24 | 1.3%, of twice the total |
| The same with limits far above the usage | 8 | 0.4% |

The larger shares let four stale gateways of five pass a limit by 0.96%. Tokens took 0.5 to 0.6%, after checkpoints stopped walking an unchanged table, which had taken another 0.5%.
With stored sums, the first `usage` of 2,000,000 history rows after a restart took 73 ms, and the next 52 ms.
