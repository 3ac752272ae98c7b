# The segmented log

## Problem

Four logs need cheap syncs and a recovery that drops a torn tail but reports lost synced data. Blocks of an
unsynced tail reach the disk in any order, so "a valid record after an invalid one" does not prove damage.

## Recycling

`BenchmarkAppendAndSync`, 4 KiB per sync, three runs on a busy machine (load average 29):

| File | Per append and sync |
|---|---|
| Growing | 460, 278, 409 µs |
| Recycled | 148, 147, 264 µs |

Removed segments are kept as spares, at most 16. Zero-filling ahead was rejected without a measurement: it doubles
the bytes written, and bytes limit the main job. The price is that a new log syncs at the slower rate until its first
segments are removed.

## Torn tail or damage

| Option | Verdict |
|---|---|
| Any invalid record in the last segment is a torn tail | Silently drops synced records after a flipped bit |
| Any valid record after an invalid one is damage | Reports damage after an ordinary power loss |
| Each record carries the segment's synced length (chosen) | 4 bytes per record; exact except for the last sync before a crash |

Rotation and Close write the final length into the header, which also exposes a truncated file. Damage within the
last sync before a crash was at first indistinguishable from a torn tail; see [bug-L12-damaged-last-record.md](bugs/bug-L12-damaged-last-record.md).

Binding checksums to the segment number alone was the first plan. A client could then upload bytes that form a valid
record of a future segment, which a recycled file would replay. Each segment therefore also has a random salt. The
price is that a damaged header loses its whole segment.

Open always starts a new segment. Appending after a dropped tail could revive a later record of that tail.

## Rotation and writeback

Rotation is synchronous: three syncs (old segment, new header, directory) while appends wait. That keeps recovery to
one possibly torn segment. Its effect on tail latency has not been measured; preparing the next segment in the
background is the next step if it shows.

Each 128 KiB of unsynced data (at first 1 MiB; see [deferred-checkpoints.md](deferred-checkpoints.md#writeback)) starts
writeback with `sync_file_range`. Pebble's `SyncTo` was not used because it waits for
earlier writeback, and falls back to a full sync on some file systems.
