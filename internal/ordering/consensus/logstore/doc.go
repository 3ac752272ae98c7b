// Package logstore stores the Raft log.
//
// Log is the in-memory side: the term and disk position of every entry, the configurations, and a
// bounded cache of recent entries. It does no I/O. Files is the disk side: a wal with one record
// per entry, and a metadata file that names the base and the first record after it.
//
// Invariants:
//   - An entry stays in the cache until its record is synced.
//   - A record whose index is already in the log replaces that entry and all later ones.
//   - A record's commit index never exceeds the last index of the log up to that record, so every
//     prefix of the records is a state that the node once had.
//   - The metadata file is replaced before any segment that it no longer needs is removed.
//   - A tail marker beside the directory covers every entry that is reported as synced.
//   - The metadata and the segment headers are stored twice, so damage to one file loses no intact record.
//   - A damaged log stays on the disk until the first write, because the damage may be transient.
package logstore
