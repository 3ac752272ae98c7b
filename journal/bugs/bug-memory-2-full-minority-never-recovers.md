# A replica on a full disk never recovered

**Found by** a model-made test of memory and disks. One of three nodes had a smaller disk, which puts filled. It stayed stalled after all objects were deleted.

**Cause.** A full minority stops no puts. Its replica paused before them, and so never reached the deletes. It should then have copied its ranges from a peer, but it
learned of the truncated feed only from a poll, and it no longer polled.

**Fix.** Each wait for space in the replica ends once the disk is full and the feed has dropped commits that the replica has not applied, or cannot sync. The replica then empties its store, after the usual proof that peers have all of it.

That alone did not pass on real processes: the reset waited for the space of its own manifest. It now removes the data files first if the manifest does not fit. A crash in between leaves
a damaged store, which is replaced from peers as well. A checkpoint that holds the lock is canceled.

The replica also paused only by memory, so its journal took the reserve and the ballast, and a restart then waited for space. It now pauses 1 MiB of puts after half of the reserve is used.
That applies only to a minority of each of its shards: on disks that are all full, accepted puts precede the deletes, so every replica would wait. See `TestOnlyAFullMinorityPausesPutsForSpace`.

In the next run the copy itself filled the disk, with old versions, until its checkpoint no longer fitted. An import now stops at half of the reserve, and drops its unfinished part after 20 s.
See `TestImportWithoutSpaceIsAbandoned`.

## A checkpoint without space

Found by reading. If another program filled the disk during a checkpoint, its write waited under the lock that the reclamation of old versions needs.
The store's writes now return `ENOSPC`, and the checkpoint retries each second without that lock. It lists the history again each time, so expired versions need no space.

**Cost and limits.** While the data exceeds its disk, such a replica repeats the copy about once in each read window. A restart while not even the ballast is left was not tested.

**Tests.** `TestFullReplicaCopiesItsRangesOnceTheFeedHasPassedIt`, `TestReplicaWithoutAnySpaceFreesItByAReset` and `TestHistoryExpiresWhileACheckpointLacksSpace` fail without the fixes.
The reproduction script `full-minority-never-recovers` passes, also with `--slow`.
