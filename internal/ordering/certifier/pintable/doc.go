// Package pintable holds the pins of the replicated state. A pin keeps the versions from its own
// onward readable in a key range. A hold is a pin that keeps only chunks.
//
// Invariants:
//   - Every result depends only on the set of pins, not on the order in which they were added.
//   - Adding, renewing and removing a pin take logarithmic time.
package pintable
