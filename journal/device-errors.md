# Failed syncs and unreadable sectors

## A restart after a failed sync

When a sync fails, Linux marks its pages clean and keeps them readable. The node stops and a service manager restarts it.
Recovery then read the records from the page cache, called a sync that had nothing to write, and sealed the segment at
their length. After the next reboot the segment had a hole, and a sole node refused to start. `TestFailedSync` cut the
power before the restart, which hid this. `internal/testing/faultfs` now models those pages.

| Option | Verdict |
|---|---|
| Write a marker file at the failure | The device has just refused a write, and the process may be killed first |
| Read with `O_DIRECT`, or drop the cache with `posix_fadvise` | The first depends on the file system, and the second is only advice |
| Cut the log at the last proven sync | No record proves the last successful sync, so this drops acknowledged records |
| Rewrite the whole last segment | Up to 64 MiB for each log after every crash, over data that was safe |
| Rewrite from the last proven sync (chosen) | The bytes of the last sync and the unsynced tail |

The tail is scanned again after its sync, since a page may be evicted before it is rewritten. The header is always
rewritten: if the sync of `Close` failed, it reads as closed and is not.

| Other file | Result |
|---|---|
| Checkpoints, manifests, metadata, identity | Safe: renamed only after their sync |
| Store pages, outcome runs | Safe: referenced only after their sync |
| Chunk index | Safe: derived from the packs. A test with a failed sync of its manifest passed without a change |
| Index files that no manifest names | Were verified from the cache and synced; now rewritten |
| A backup's partial body | The same |

A failed sync of a directory is not modeled, and is left to the file system's journal.

## EIO on a read

Only chunk reads and the chunk index treated EIO as damage. `TestUnreadableFiles` failed for the other 10 of 12 kinds of
file. EIO now wraps each package's corruption error, so the existing repairs apply.

Returning zeros for an unreadable sector in `internal/storage/disk` would have covered every file in one place. It was
rejected because zeros in the last synced record of a log look like a torn tail, which is dropped without a report.
The log's scanner instead repeats a failed read in 4 KiB sectors. It keeps the records around the bad sector, reports a
record that overlaps it, and ignores a bad sector beyond the end of the log. A damaged segment is not recycled.

All of this is tested on the model, and not on a failing device.
