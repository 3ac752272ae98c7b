// Package retention keeps the history of the keys under a retention as rows of the shard store.
//
// A row describes one write, and has the value that the write replaced (row.go). Every replica has the Table of all
// retentions and purges, which it derives from the commits of keyspace.RetentionRange. A Reader combines rows and live
// keys into earlier states, and lists writes. The package has no clock and no goroutine. See journal/retained-history.md.
//
// Invariants:
//   - Rows are transferred and dropped with their keys.
//   - A replica has a row for every write after the Horizon of a key that it holds, except for deletes of absent keys
//     outside versioned S3 buckets.
//   - An erasure of one write stays in the Table until the rows have its flags, and transferred rows have them at once.
//   - An erasure has the version of its commit, and a Reader ignores those above its HistorySnapshot.
//   - A Reader ignores the purges above its PurgeSnapshot. Their rows stay while the store's floor is below them.
//   - The Table keeps each erasure, purge and removed retention while the read window or a pin has an earlier version.
//   - A Horizon moves back only in an import (import.go) or by inheritance.go, and never past an erased row. Rows may therefore be derived under a later Table than that of their commit.
//   - A row is erased only after the Horizon has passed it. A read checks the Horizon after it has read the rows.
package retention
