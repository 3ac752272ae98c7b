// Package wal is the segmented, append-only log under the Raft log, the bundle log, chunk packs and
// the change journal.
//
// Invariants:
//   - After a crash, Open replays a prefix of the appended records that includes every synced one,
//     and everything that it replays is durable.
//   - A segment is synced, with its final length in its header, before its successor exists. The
//     exception is a segment whose recovery met EIO: no result of a failed read is stored, so the next
//     Open or ScanSegment repeats that recovery.
//   - Sync writes the durable length into the header, or its deferred copy, before it returns. Each record carries the
//     length that was durable when it was appended. An invalid record below either is damage and is
//     reported. Any other invalid record starts a torn tail, which is dropped. A record whose read
//     returns EIO is always damage.
//   - Checksums are seeded with the segment number, a random salt and the record offset. Stale
//     content of a recycled file never validates, even if a client chose that content.
//   - Open starts a new segment, so a dropped tail is never overwritten in part and revived.
//   - After a failed sync the log accepts nothing more. The next Open may read the pages of that sync
//     from the page cache, so it rewrites everything above the last proven sync.
//
// A device is assumed to write an aligned 512-byte sector atomically. No file I/O runs under a
// sync.Mutex, so a stalled disk blocks goroutines durably in the sense of testing/synctest.
package wal
