# A replica that emptied its store on a full disk was never replaced

**Found by** a model-made test of storage. Another program filled one disk of five. Seven of 13 shards then stayed at two copies, although other nodes had space.

**Cause.** The replica dropped its store, and had no room to copy it again. The planner replaced a full replica only if full ones were a majority of its shard.

**Fix.** It also replaces a running member that has no current copy, if its disk is full or stalled. Such a member stays until its successor has the data, and the move removes no current copy.

**Cost.** A disk that stalls for longer than the read window now loses its shards to other nodes. It had to copy them again anyway.

**Tests.** `TestReplicaThatCannotStoreItsLostCopyIsReplaced` failed before. The reproduction script `full-replica-is-never-replaced` passes.

## The lease of an import without space

Where no other node can take the shard, the import timed out and restarted every 20 s, which renewed its lease of 30 s. A sole source then never reclaimed old versions.
The timeout is now 35 s, so the unfinished part stays for 15 s longer. `TestImportWithoutSpaceLetsItsSourceReclaimOldVersions` failed before; there was no run on real processes.
