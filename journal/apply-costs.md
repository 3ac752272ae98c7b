# Costs of applying a commit

**Problem.** The [roofline](roofline.md) names the journal, the page store and the padding of the bundle log. A profile of three nodes at 5,000/s,
with 3 processors each on a machine at a load of 40, had 960 µs per commit. These are sums over the nodes:

| Stage | µs | Of which |
|---|---|---|
| Store: apply | 45 | 15 in prefetches of cold pages |
| Journal | 42 | S2 14, Huffman coding 9, prefix filter 10, write 6 |
| Loading bundles | 28 | Decoding 11, hashes 6, decompression 5 |
| Turn table | 12 | Locks and map lookups 5 |
| Relay and reading its frames | 16 | |

Each replica already decodes a bundle once. No item is above 1.6% of the total.

## Changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| The bundle log writes its synced length to a file that is never synced, and to the segment's header only every 256 KiB | Bytes written for a synced record of 10,000 | 18,190 | 14,250 |
| | Median µs on a recycled file, three alternating runs | 204, 143, 154 | 112, 155, 179 |
| Stored batches of 16 to 256 KiB get a stronger S2 search and Huffman coding. On an idle machine, disk bytes had stopped three nodes at 35,000/s | Bytes for each bundle and copy, in batches of 60; µs at the gateway | 955; 2.4 | 842; 7.1 |
| A replica beside a primary gets spaced frames | Blocks that a follower applied in a load and 22 s at 1,000/s, two alternating runs | 3,877, 9,682 | 1,481, 1,492 |
| | Apply loop and relay, µs | 154, 210 | 132, 141 |
| A cached batch is replaced by its decompressed form. The previous cache had 16 batches of up to 128 KiB | Decompressions of a larger batch | One for each page that names it | 1 |
| A replica that gets only its slices does not encode and decode them again | Not measured alone. On 59 machines, decoding took 2.1% of the storage nodes' CPU before | | |

Spaced frames showed no gain at 3,000/s on the busy machine. There, and at 4,000/s, their p50 was higher in all three pairs (18 to 33 ms against 13 to 20), and one run had a
p99 of 6 s. At 1,000/s it was lower in both. Runs of one build differed by more, so an idle machine must decide.

**The header.** The unsynced file survives a kill as the header did, so [damage to the last record](bugs/bug-L12-damaged-last-record.md) is still reported. After a power
loss, each record still proves the syncs before it. Only a loss of up to 256 KiB as a whole now passes for a torn tail, where it was one sync's
records. Holders compare inventories at each start, so that copy is repaired either way. A sole copy syncs its header as before.
The bundle log has since [stopped deferring](bugs/bug-L86-lost-bundle-tail-unreported.md).
**Wrong guess:** that the second page also costs measurable time.

**Checkpoints** of nodes that were loaded together began together each minute. Each node now moves to a phase that depends on its id, and so do the persists of each index partition. Checkpoint steps were paced
already. On 59 machines 39 disks stalled within 30 s, but during an overload and when all index partitions were due to be persisted, so the cause is not established.

## The serial loop

At 33,000/s a replica of all keys had its apply loop 70% busy. In profiles of three nodes, per commit and node:

| Change | µs that leave the loop | Cost |
|---|---|---|
| A holder decompresses and hashes a batch of 16 KiB or more while that is synced and certified | 4.7 | A goroutine for each batch. Pages of over 96 commits overlapped this work already |
| For 32 commits or more, the turn table observes a block beside the load of the next | 2.0 to 3.8 | A goroutine for each block |

The machine was too busy to show an effect on latency or capacity. The journal now [refers to the bundle log](shared-bundles.md), which this entry had rejected.

## Not built

| Option | Reason |
|---|---|
| Bundles compressed once by the gateway, and journaled as they are | Saves 23 µs, and adds 0.9 KB on disk: 1,058 bytes each, against 966 in a batch and 859 in a block |
| No Huffman coding | Saves 9 µs, and adds 0.26 KB |
| Filters from the encoded bundles | At most 4 µs |
| No rewrite of the last partial page at each sync | It needs direct I/O |
| Changes to the page store | Its time is cache misses on pages that it prefetches already |
