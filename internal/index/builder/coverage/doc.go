// Package coverage assigns document ids to text bodies, and decides at which versions the text
// segments of a partition are complete. It is a state machine without I/O, clock or goroutine.
//
// A round binds the content of some commits and ends with a Checkpoint. A document is in one of
// these states:
//
//	queued   a tokenizer has its descriptor, or its job was canceled since no key binds it
//	missing  it is in no segment and nobody has its descriptor; a backfill finds one through a key
//	indexed  it is in a segment
//	removed  its content left the table; the id is never used again, and merges drop it
//
// Invariants:
//   - Ids ascend, so a checkpoint is complete when every queued or missing document is newer than it.
//   - No removed document is bound at a version from the floor on. Each removal raises the floor
//     first, and spares the documents that were bound after the checkpoint on which it relies.
package coverage
