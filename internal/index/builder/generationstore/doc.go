// Package generationstore keeps persisted index generations on a node's disk, and copies them
// between nodes.
//
// Each lineage of a partition has one directory, with immutable files and a manifest that gives
// their sizes and checksums. A builder's directory and a standby's copy have the same format, so
// either node can start from what it holds.
//
// Invariants:
//   - A manifest is replaced atomically, after the files that it names are durable.
//   - One goroutine at a time writes a directory. Anyone may read it, and must expect missing files.
//   - Everything here is derived data: any file may be deleted or damaged at any time.
package generationstore
