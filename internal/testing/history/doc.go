// Package history records what clients sent and received, and checks the record against the
// store's guarantees.
//
// A history is a file of JSON lines: a Header, then one Operation per request. Check reads it
// twice. The first pass collects the outcome of every transaction id and replays the commits, in
// version order, into a multi-version model. The second pass compares each answer with the model at
// the version that the answer states, so memory grows with the commits and not with the reads.
//
// The package imports nothing from the rest of the module: a defect in the server's range, listing,
// tokenizer or ranking logic cannot also be in the model. Each Rule has a test that makes it fail.
//
// To check a new kind of answer, add a Kind, return its version from getObservedVersion, and add a
// case to checkOperation that compares it with the model at that version.
package history
