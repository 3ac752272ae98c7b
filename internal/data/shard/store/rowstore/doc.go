// Package rowstore implements store.Rows with immutable sorted runs. See journal/history-runs.md.
//
// New rows are appended to a buffer, which is sorted into a run in memory. Those runs are merged into a file, and
// consecutive files into larger ones, so each run covers about one interval of versions. A run has two levels of
// summaries, which bound the keys, versions and times below them, and sum their weights. An erasure is a mask on each
// run until that is rewritten.
//
// The package has no manifest: its owner stores the result of Checkpoint.WriteRuns, and passes it to Open.
//
// Invariants:
//   - Runs are in the order of their rows' arrival, so files precede the runs in memory.
//   - A mask applies only to the rows that were added before its erasure.
//   - A merge replaces its inputs only if the store still has all of them, so merges need no mutual exclusion.
//   - A file is removed only once no read, merge, open checkpoint or durable checkpoint refers to it.
//   - Erased rows are not read unless they share a block or section with others, so an erasure ends their damage.
//   - No file I/O runs under a sync.Mutex.
package rowstore
