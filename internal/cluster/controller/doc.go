// Package controller manages the cluster from the leader.
//
// It keeps no state. Each pass reads the replicated map and the nodes' reports, asks package
// placement what should change, and proposes that through the log. A map change applies only on
// top of the epoch that it was computed from, so a deposed leader's proposal changes nothing.
//
// Its computations run within a cpuBudget, and the callers of the status share them.
//
// It also serves the operator's commands. They go to the leader, except for the forced recovery,
// which any node coordinates because there is no leader.
package controller
