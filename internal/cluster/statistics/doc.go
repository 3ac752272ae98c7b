// Package statistics keeps five minutes of the cluster's commit rates, latencies and conflicts, and
// ten seconds of its load by tenant, folder and node.
//
// Each gateway counts in a Recorder, and sends the counts to every voter once a second unless they
// are zero. Each voter sums them in memory, so the history outlives any gateway and any leader.
// Only the leader has the load of all nodes.
//
// The figures are advisory: a report that fails is not sent again. A report carries a duration and
// no time, so clocks need not agree. Every table has a fixed bound.
package statistics
