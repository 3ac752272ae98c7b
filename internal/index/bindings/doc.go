// Package bindings is the path and prefix index: an immutable map from keys to object sizes,
// versions, times, attributes and text documents that is exact at every version of an interval.
//
// The map is a copy-on-write B+ tree with object and byte totals in every node. A leaf is a slotted
// page. Its data and records are append-only and shared with the leaf's earlier copies; only its
// one-byte slots, which give the live records in key order, are copied on a write. A page is
// repacked when it is full or half dead, and then gets a new 4-gram filter for glob queries. Pages and redo
// logs belong to a paging.Cache, so any method may read or write its file, and may panic with a paging.LossError.
//
// A Set holds the trees at both ends of its interval and a redo log of the changes between them.
// A View at an inner version replays the part of the log in its key range. An Overlay adds a
// columnar index to a View that is searched often.
//
// Invariants:
//   - A node is modified only by the editor that created it, before any reader can reach it.
//   - Only the lineage that owns a page appends to it, beyond the length of every earlier copy.
//     The first Apply on a Set inherits its lineage, and any other starts a new one.
//   - No leaf is empty, unless it is the only one.
package bindings
