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
The cost is memory: on such a disk, what the deletes dirty stays in memory without a limit. A checkpoint after a change of ranges or journal damage still has no space check.

## Dirty pages that do not fit: open

Puts stay refused until the dirty pages fit, through more deletes in the same key ranges or more space.
`TestKnownIssueScatteredDeletesFreeNoSpace` shows it, and the reproduction script `scattered-deletes-fill-disk` still fails on its puts with one node.
With three nodes and the default windows it passed its one run.

No fix was implemented. A checkpoint that releases files in steps stores pages of different versions, while the replay assumes one
applied version for the store. It needs a version for each directory group, which changes the format. Refusing such deletes
would remove the only way to free the disk.
