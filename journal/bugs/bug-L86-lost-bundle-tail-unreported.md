# A lost end of the bundle log passed for a torn tail (L86, partly fixed)

Listed as KL15 by a model-made review, and reproduced in a test. After a power loss, up to 256 KiB of synced batches could vanish from a holder without a report.
Its start compares inventories with its peers, so a commit was lost only if that happened on all f+1 copies.

**Cause.** To save a page in each sync, the log [deferred its header](../apply-costs.md) to a file that is never synced. Only the header proves that the last records were synced.

**Fix.** The bundle log writes its header after each sync again, and the next sync makes it durable. A start still reads the header that a killed 0.5.0 has deferred. The Raft log keeps deferring, since its tail markers prove its length.

**Cost.** About 4 KB more for each sync of a bundle log. The entry above measured 18,190 bytes against 14,250 for a record of 10,000, and no difference in time. It was not measured again.

**Open.** The records of the very last sync before a power loss still have no proof. A disk that loses them equals one on which that sync never finished, so only a second sync before the acknowledgment can tell them apart.
A sole copy has that. On every copy it would double the syncs of a commit, and still only report a loss that needs more than f faulty disks. The replicas then stop at that commit, since the Raft log names its batch.

**Tests.** `TestLossOfTheLastBatchesAfterAPowerLossIsReported` fails without the fix. `TestKnownIssueLossOfTheLastSyncAfterAPowerLossIsNotReported` shows the rest.
