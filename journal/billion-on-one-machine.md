# What grows before a billion objects

**Question.** A billion objects of 100 bytes are to be loaded on 300 nodes of 8 GiB. A storage node then has 10.7 million keys and chunks, and indexes 3.6 million.
What grows faster than the data, or past a limit? Each figure is from one run on a busy machine.

**`quire-bench` refused over 900 million objects**, since a file's id had five digits. Larger namespaces now have six, and smaller ones keep their names.
Each part of a run also kept a ledger and a balance for the folders of all parts. `BenchmarkPartMemory` builds one of 12 parts:

| Objects | Live MB before | After | MB for each 30 s of skew, before | After |
|---|---|---|---|---|
| 10 million | 35 | 19 | 19 | 9 |
| 100 million | 342 | 177 | 202 | 91 |
| 900 million before, 1,000 million after | 3,072 | 1,804 | 1,792 | 871 |

By reading, `peak` adds 4 GB to each part, and `--shared-folders` about as much. A part surveys and audits 83 million objects, which may need a longer `--audit-timeout`.

**One node of 8 GiB with all roles:**

| Objects | CPU s of the load | Peak resident, MiB | Heap after a restart, MB | Blob, shard and index files, MB | Audit, s |
|---|---|---|---|---|---|
| 0.5 million | 17 | 1,615 | 247 | 115, 38, not yet persisted | 0.6 |
| 1 million | 31 | 2,105 | 351 | 229, 75, 155 | 0.5 |
| 2 million | 88 | 3,141 | 469 | 459, 342, 313 | 2.0 |

The heap grows by about 150 bytes for each object, which is the size of its [pageable](index-paging.md) index. The last load took 44 µs for each object instead of 32, and had two splits of its index; the cause was not isolated.
The shard files also jumped, and were not examined. With three copies and a standby, the last row extrapolates to 1.5 TB, or 5.4 GB for each storage node. No node was run with its real share.

**The map.** By reading, the limit of a stripe doubles with the data, so their number stays near the 54,560 of 60 million objects. [The planner's model](index-spreading.md#results) ends with 1,579 index partitions, which take 82 KB.
