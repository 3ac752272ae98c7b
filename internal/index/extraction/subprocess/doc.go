// Package subprocess runs extraction in a child process of low priority, so that the parsers share
// neither a heap nor a scheduler with commits. The two speak HTTP/2 over the child's standard streams.
//
// Invariants:
//   - The child starts with the first document, and again after it has ended. It ends with its parent.
//   - A failure of the child is a transient error, never an extraction.SkipReason.
package subprocess
