// Package paging keeps the byte buffers of a node's indexes within a memory limit, and the others in a temporary file.
//
// The garbage collector decides when a Page is dead, so the immutable structures that share it need no reference counts.
// A reader pins nothing either: an evicted buffer stays valid for as long as it is reachable.
//
// Invariants:
//   - The file is never read after a restart, so it is never synced.
//   - It is encrypted with a key that exists only in memory. So its dead pages keep nothing that a purge
//     has removed, and a damaged, stale or misplaced page is always detected.
//   - No sync.Mutex is held during I/O.
//   - A page that cannot be read panics with a LossError, at that and at every later access.
//
// See journal/index-paging.md.
package paging
