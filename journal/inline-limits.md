# Manifests inline or by reference

**Problem.** A body of up to 32 KiB is stored in its descriptor if the transaction also read its key. The limit came from the
starting design and had not been compared with another. An inline body passes through the bundle log, the change journal and
the shard store. A body by reference is written once to each holder, but before the bundle, and is read after the descriptor.

The comparison is the default against a build with `maxInlineBodyBytes = 0`. Each figure is one run. Latency and network
bytes come from the simulation of [hot-folders.md](hot-folders.md), with `-manifest-size`, 30,000 objects and 300
transactions/s. That network has no bandwidth limit and its nodes use no CPU time. Disk bytes and the last column come from
three real nodes at 500/s on a busy machine, where the padding of syncs adds about the same to every row.

| Manifest | Stored | p50 and p99 ms, separate machines | p50 ms, three nodes | KB between nodes: separate, three nodes | Disk KB | Real p50 ms |
|---|---|---|---|---|---|---|
| 512 B | Inline | 31.6, 90 | 3.4 | 18.6, 4.7 | 31 | 4.4 |
| | By reference | 42.0, 125 | 4.5 | 18.0, 5.4 | 36 | 7.6 |
| 4 KiB | Inline | 31.4, 78 | 3.4 | 45.7, 10.9 | 55 | 5.7 |
| | By reference | 42.1, 123 | 4.5 | 35.7, 15.2 | 46 | 7.9 |
| 32 KiB | Inline | 31.4, 78 | 3.4 | 252, 59 | 253 | 12.5 |
| | By reference | 42.2, 126 | 4.5 | 174, 93 | 123 | 17.3 |

By reference, an attempt on separate machines takes up to two more sequential round trips and a third sync. They fall inside
the turn, so p99 grows more than p50. Each rewrite also leaves a chunk for the collector.

**Choice: 32 KiB stays.** Inline was faster at every size, and costs less disk below a size between 512 B and 4 KiB. At 32 KiB it
writes twice the bytes, so a cluster that its disks limit would commit more by reference. That was not measured at
saturation, and the workload's manifests have 512 bytes.
