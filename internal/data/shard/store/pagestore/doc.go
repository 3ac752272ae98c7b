// Package pagestore implements store.Store with packed pages of the latest state and a separate
// history log.
//
// The key space is divided into pages of a few KiB. The directory of pages is always in memory;
// the contents of a page may be evicted. A write that replaces or deletes a value appends the old
// value, with the interval of versions in which it was current, to the history log. The records of
// one page form a chain from the newest to the oldest. A read at version V takes the entries of the
// page that were written at or below V, and the old values whose interval contains V from the
// records above V. The cost of a read therefore depends on the writes since V, and not on the floor.
// Shortcuts in memory skip the runs of records whose values all start above V.
//
// Pages and history segments are appended to numbered files. A checkpoint writes the dirty pages,
// the changed parts of the directory and a manifest, whose format version covers all files. History
// is written only when it exceeds its memory budget or HistoryDelay, or when a checkpoint that needs
// it finishes. A checkpoint that stays open until the floors pass it therefore writes none.
//
// The rows of retained history are in a rowstore.Store, whose files share the directory and the manifest.
//
// On a full disk, edits copy nothing: a page becomes a patch of its stored form, and old values refer to
// that form. Checkpoints then compact a few files at a time.
//
// Invariants:
//   - A put of an absent key writes no history: without an old value, the key was absent.
//   - Versions do not rise along a chain. The parts of a split page share its chain, so a record
//     may hold keys of other pages. Pages are merged only when their chains are below their floors.
//   - A record is removed only if it is at or below every floor in the range of its page. A missing
//     record ends its chain.
//   - After a crash the store is exactly as it was when its last finished checkpoint began, except
//     that its floors may be as high as they were when that checkpoint finished.
//   - A file is reused only after a durable checkpoint omits it. Each reference to stored bytes
//     holds their checksum, so a read that races with the reuse fails its check and is repeated.
//   - A page that missed a write because it was damaged is unreadable until RepairDamage has applied
//     that write. A checkpoint stores it as lost.
//   - No file I/O runs under a sync.Mutex.
package pagestore
