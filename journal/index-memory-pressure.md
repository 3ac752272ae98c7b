# Replaced index pages and the memory limit

[Paging](index-paging.md) has since replaced this design.

**Problem.** The limit of half of the memory counted only current keys; see [the earlier attempts](bugs/bug-C7-index-memory.md#replaced-pages). Four clients that stored 400,000 random keys of
960 bytes, with short texts, took a node with `--memory-mib 512` to 1,564 MiB. 1,200 MB of its heap were pages of the bindings, about five copies of the tree:
superseded generations, the checkpoints that wait for text, a persist and the base of the current round can each keep one. Compaction near the limit had made 456 MB of them.

| Option | Verdict |
|---|---|
| A bound for each holder | Tried before. Each estimate was loose, and another holder always remained |
| A limit of a quarter | It evicts idle indexes that fit, and bounds no copy |
| Pages in a mapped file | Rejected on paper. A page fault on a stalled disk blocks a processor of the Go scheduler, and with it commits |
| Pages on disk, read on demand | Not built. It would also let an index of any size answer, but the content table would have to follow, and every scan would gain an error path |
| **Measure the pages, and yield when the heap is full** | Chosen. It covers every holder, future ones too |

Each page and redo log is counted until the garbage collector frees it. The indexes may grow while the live heap is below the collector's soft limit, and always up to a quarter
of the memory. A round ends before the commit that would copy more than a quarter of what is available. With nothing available, the catalog drops superseded generations, the followers
wait for the other holders, and at last the largest partition is evicted. A scan applies its spool in steps, and shares its pages when it moves to a newer snapshot.

The same load then peaked at 503 MiB in two runs, and the partition was evicted at 120 MB of keys, since the rest of the node took over 300 MiB. With 1 GiB, 800,000 keys peaked at 945 MiB
during the load, while the index fell behind. 280,000 keys peaked at 797 MiB, and were all indexed 45 s later. A test on processes was dropped, since it took 48 s.

**Cost.** A node whose other parts fill the heap now evicts a partition that is below half of its memory. Leases of paged searches end early there.
