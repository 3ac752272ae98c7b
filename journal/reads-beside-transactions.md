# The reads of `peak` beside the transactions

**Problem.** [On 300 nodes](full-size-outages.md), 225,000 reads/s doubled the transactions' latency, to 61 and 244 ms. No profile of that run exists. The analysis is model-made, and **nothing here has run on separate machines.**

## Packets

Twelve clients and 15 gateways leave 1,250 reads/s for each connection. Writes were spaced by at most 1 ms, so most requests and replies were packets of their own: by calculation, as many as all the transactions send at a gateway.

`TestSimulatedPeakTraffic`, edited to that density: 420 commits/s, 3 gateways, 150,000 objects, and hops of 2 to 4 ms. One run each.

| Spacing, as a share of the median call | Writes between client and gateways, per commit | Stat p50, p99 ms |
|---|---|---|
| 1/16, as before | 15.5 | 14.3, 17.5 |
| 1/8 | 12.4 | 14.9, 18.3 |
| 1/4 | 9.1 | 16.5, 21.0 |
| 1/2 | 6.7 | 20.2, 26.5 |
| Growing with the median from 1/16 to 1/4 (65580999) | 10.2 | 16.0, 20.2 |
| **The same for read-only requests alone** | 11.0, against 15.4 with leases | 15.4, 19.9 |

Since leases, a transaction's first read uses that connection too. So only read-only requests wait, and any other request takes them along. The transactions had 41.6 and 73.6 ms, against 41.8 and 73.5.

A node spaces its read requests to another node by half of their duration, once the misses of `peak` make them dense. A transaction's calls to replicas therefore use the commit lane.

## Invalidation by key: not built

A model had the benchmark's 60 million objects, 25,000 commits/s, its two Zipf distributions, destinations drawn uniformly in the tenant, and the cache of one of 15 gateways. It ran for 60 s after 60 s of warmup.

| Table of recent writes | Cache, MiB | Misses of keys | Of listings |
|---|---|---|---|
| **Folders in 2^20 buckets, as today** | 64 | 0.45 | 0.35 |
| Folders and keys in 2^20 | 64 | 0.46 | 0.43 |
| Folders and keys in 2^22 | 64 | 0.41 | 0.35 |
| Folders in 2^22 | 64 | 0.42 | 0.30 |
| Folders and keys, nearly without collisions | 64 | 0.38 | 0.28 |
| As today | 256 | 0.43 | 0.32 |
| Folders and keys, nearly without collisions | 256 | 0.29 | 0.22 |

**Wrong guess: that writes to a folder cause the misses.** Most are the tail of the distribution, and the popular folders of readers are not those of writers. The 13 keys of a commit would more than double the summaries on the leader's link,
and fill the table so much sooner that it loses. A table of four times the size gains a tenth, for 24 MiB more on each gateway and a new format. The benchmark has no files in a parent folder, where the rule by subtree costs most.

## Unchanged

- Misses were already hedged, both lookups and chunks.
- Searches and index work already run under leases of at most half of the processors, and yield to waiting requests.
- No function took over 7% of the gateways' or the storage nodes' CPU in a profile of `peak`. The largest were the scheduler and socket writes. That machine was overloaded, so only the shares count.

## CPU of a commit on three nodes

0.6.0 and the new build ran at the same time, with data in memory, on a machine at a load of 50 to 90. One run each.

| Load | New build | µs per commit in 0.6.0 | In the new build |
|---|---|---|---|
| 4,000/s offered, which neither sustained | Before leases | 740 | 776 |
| 256 clients, about 4,000/s | With leases | 463 | 442 |

The first difference was in admission (6 µs), the timers that watched calls to homes (5) and the growth of stacks. Leases removed the turn table (13 µs) and those timers.
What remains is flat: the page store has 68 µs, the transport 48, the journal 12 and the feed 9, and no function has over 4%. None of these was changed, and the saturated rate was not measured.
