# A failed sync of an index file stopped the node

**Found by** a model-made test that recorded clients under disk faults. With errors only for the syncs under `index/`, two or three of three nodes exited.

**Cause.** The builder used the node's `disk.Guard`, for which every failed sync is fatal.

**Fix.** It uses a view of the Guard that returns the error instead. A builder already wrote files under new names after any error, and verifies checksums when it loads them.
Bypassing the Guard was rejected, since it also detects stalls and full disks. The fix has no cost.

**Test.** `TestFailedSyncOfAnIndexFileStopsNoNode` failed before. The reproduction script `record-2-index-sync-error-stops-node` passes.
