// Package tokentable is the replicated table of access tokens. The certifier changes it, and its checkpoint stores it.
//
// Invariants:
//   - A Table is immutable. A change returns another one, which shares all but O(log n) of its memory.
//   - Each change of a row takes the next revision, so the rows above a revision are the changes since then,
//     unless the table has dropped a former token above it.
//   - A former token never becomes valid again, and a token's prefix, rights and expiry never change.
package tokentable
