// Package processor keeps the index work of a node on half of its processors, and on a sixth while requests
// need the rest.
//
// The Go scheduler has no priorities. While every processor runs a long task, a request waits for a
// preemption, and nothing polls the network. So builders and searches compute only under a Lease, and large
// transfers and commits call Yield between their steps.
//
// A lease expires by itself. A holder that blocks on a disk therefore delays the others only briefly, and
// the limit affects no result.
package processor
