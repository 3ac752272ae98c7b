# Scattered deletes on a nearly full disk stopped a node for good

Found by a model-made test of disks. On a disk of 400 MiB with 101 MiB free, every second one of 120,000 inline objects was deleted.
Puts then got `no_space`. After a clean stop the node did not start again.

The deletes dirty every page of the shard store. A checkpoint writes all dirty pages before it releases a file, and they did not fit.

## The restart: fixed

A periodic checkpoint does not begin without that space, but the one in `Replica.Close` did. It took the last byte and the ballast,
and timed out. `Close` now makes the same check, and the next start replays the journal, as after a crash. That replay is the cost.
`TestNodeRestartsWithoutSpaceForItsDirtyPages` shows it, and that further deletes then free the disk.

The next run of the script showed that this replay filled the disk too: it wrote the old versions between two polls of the free space.
Each such optional write now measures the space first. `TestHistoryIsNotWrittenToADiskThatFilledSinceTheLastPoll` shows it, and
the script has 62 MiB free after the restart instead of none.

## Spare files: fixed

If a checkpoint began partway through the deletes and did fit, the store kept the released files as spares. They counted as used space, so the
next checkpoint did not begin, and only that one would have removed them. A full disk now keeps no spares, and a start removes the files
that its checkpoint omits. `TestFullDiskKeepsNoSpareFiles` shows both. The cost is the creation of new files instead of their reuse.

## Evictions: fixed

A model-made test of membership repeated the steps with a page cache smaller than the store. Evictions wrote dirty pages until the
disk and the ballast were used up, deletes failed, and the node did not start again. Pages and old versions are now written for eviction
only while twice the ballast's maximum size is free. The checkpoint that evictions trigger got the space check of a periodic one, from reading and without a test.
`TestEvictionWritesNothingUntilAFullDiskHasSpace` failed before, and the reproduction script `evictions-fill-disk` passes with 11 MiB free.

## Dirty pages that do not fit: fixed

After those fixes, puts stayed refused, and what the deletes dirtied stayed in memory. A model-made test deleted half of 400,000 objects on a disk of 1,200 MiB, with
`--memory-mib 512` and a watchdog that killed the node above that size. It did. Another found that a restart could still fill the disk; which write did so was not isolated.

**Fix.** On a full disk, a delete no longer copies anything. The stored page stays, and the directory holds a bitmap of its removed entries, so the page is clean and can be evicted.
Small puts join that patch, up to half of the cache's size. The old version refers to the stored page, whose file is kept until it expires.
A checkpoint then writes only the directory. Further ones move as many sparse files as fit, and each frees the space for the next.

The first version used the free space of the last poll. A delete directly after another program had filled the disk still dirtied every page, and the test passed
only if the journal expired in time. The space is now measured again as pages become dirty.

Where that does not help, as on a full minority that still receives puts, the replica stops applying at three times its cache, or at twice its budget of old versions.
Checkpoints after a change of ranges or journal damage now wait for space before they take a lock, and count the old versions.

| Rejected | Reason |
|---|---|
| A checkpoint of a part of the tree | Each part needs its own applied version, and a file has pages of all parts |
| Refusing or delaying the deletes | They are the only way to free the disk |
| Patches on every disk | Old versions would retain each copy of a hot page for the read window |

**Tests.** `TestScatteredDeletesFreeSpace` was the expected failure. `TestScatteredWritesOnAFullDiskStayWithinTheMemoryBudgets`, `TestFullDiskMatchesPebbleStoreThroughPowerLosses`,
`TestFullReplicaFallsBehindInsteadOfExceedingItsMemory` and `TestCheckpointOfARangeChangeWaitsForSpace` are new. The reproduction scripts `scattered-deletes-fill-disk`,
`evictions-fill-disk` and `restart-fills-disk` pass. The test with the watchdog peaked at 369 MiB, with five crashes during the compaction.

**Cost and limits.** The directory format rises. On a full disk each edit reads its page, and compaction may write 30 bytes for each that it frees. It slows down once twice the reserve is free, so the
rest of the space returns when puts need it. Fast overwrites can still get `no_space` until it catches up. Pages that were dirty before another program filled the disk must still fit, or be deleted.

## Restarts and the ballast: fixed

Each start on a full disk released another quarter of the ballast, since only the process remembered the release. It now shrinks the file to three quarters of its full size.
This was found by reading, and `TestRestartsOnAFullDiskReleaseNoFurtherBallast` shows it.
