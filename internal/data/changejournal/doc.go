// Package changejournal keeps the recent commits of one node's key ranges, in version order. It is
// the shard store's write-ahead log and the source of change streams.
//
// Append only adds to memory. Flush encodes the pending commits as compressed blocks and writes
// them to a wal.Log, so none of that work is on the path from a commit to its first read.
//
// A block may refer to the bundles in the node's bundle log instead of repeating them; see sharing.go.
//
// Each block has a filter of its key prefixes, so Read decodes few blocks that do not write into its
// range. A Subscription waits for a range, and only a commit in that range wakes it.
//
// Invariants:
//   - A block holds every commit in (after, through] that writes into the block's ranges, and only
//     the mutations in those ranges. A commit is never split between blocks.
//   - The bounds and commits of a block are validated when it is appended, written and read.
//   - Read returns every commit of the requested range in (after, Through], or JournalTruncated. The
//     journal knows from which version it has each key, also across range changes, gaps and damage.
//   - Trim never removes a block above the version that the store needs for its recovery.
//   - Appended commits are immutable and shared with readers.
package changejournal
