// Package pebblestore implements store.Store with one Pebble key per object version. It is the
// reference for the differential tests of package pagestore.
//
// Pebble's write-ahead log is disabled. Memtables are flushed in order, so a crash leaves a prefix
// of the write batches, and a checkpoint is a metadata write followed by a flush.
//
// The first byte of a Pebble key selects its table:
//
//	'd' key                    a key whose reclamation a lower floor has deferred -> version
//	'f'                        the floors
//	'm'                        the checkpoint metadata
//	'q' version hash           keys written at or below version, to reclaim when the floor passes it
//	'v' escaped key ^version   a descriptor, or empty for a delete
//
// Invariants:
//   - Writes are blind: Apply reads nothing from Pebble.
//   - Every key with a reclaimable version is in table 'q' or 'd', written in the same batch.
//   - A delete is removed in the same batch as all older versions of its key.
package pebblestore
