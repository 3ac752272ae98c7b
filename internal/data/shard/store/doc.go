// Package store defines the storage engine of a shard replica: a map from keys to descriptors that
// can be read at any version at or above a per-key floor.
//
// A store has no write-ahead log and does not know which ranges are complete. The replica keeps
// that in the checkpoint metadata, and replays its change journal after a crash.
//
// Invariants:
//   - A read at a version at or above the floor of its keys sees exactly the newest write at or
//     below that version. A read below the floor returns unspecified entries; the caller checks the
//     floor after the read.
//   - Nothing is reclaimed where the floor is 0, so history can be imported under newer writes.
//   - After a crash the store has every write before its last finished checkpoint, and may have a
//     prefix of the later writes. Applying those commits again is harmless.
//   - Damaged data yields ErrCorrupt, never a wrong entry.
//
// Package storetest checks an implementation against these invariants.
package store
