// Package throttle holds the one budget of a node's background work. The budget is a delay of foreground
// operations: each share takes bytes per second until the latency exceeds the tolerance of that share.
//
// Invariants:
//   - A share's rate is at least its floor, so its work ends within the target duration under any load.
//   - Above its floor, a share takes only spare capacity. Repair has the highest tolerance, so the other shares
//     fall to their floors first.
//   - A baseline latency rises only while no share works above its floor.
//
// See journal/background-budget.md.
package throttle
