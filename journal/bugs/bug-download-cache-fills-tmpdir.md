# The cache of downloads took the space that a restore needed

**Found by** a model-made tester of [the faster restores](../backup-speed.md), on real processes, before any release had it.

**Cause.** The cache takes half of the free space in `$TMPDIR`, and the log's parts fill it while their bodies go to the scratch database in the same directory.
A restore therefore needed about twice the space, and failed with the cluster fenced. One run each, with a log of 300 MB on MinIO:

| `$TMPDIR`, MiB | 0.6.0 | With the cache | Fixed |
|---|---|---|---|
| 340 | No space | Not run | Restored |
| 400 and 550 | Restored | No space | Restored |
| 700 | Restored | Restored | Not run |

| Option | Against |
|---|---|
| A smaller share | It moves the threshold |
| Reserve the size of the log | Compactions and the history's database have no known bound |
| **A failed write of the database discards the cache, and is repeated once** | Later passes download again, as in 0.6.0 |

The cache is closed, not truncated: a concurrent write at a high offset would leave zeros where earlier blocks were, which would pass for damage.

**Tests.** `TestScratchDatabaseTakesTheSpaceOfTheDownloadCache`, and the case `DiscardedCacheRepeatsDownloads` of `TestS3Faults`.
