// Package heartbeat carries each node's report to the voters, and the cluster map and watermarks
// back to the node.
//
// A node reports to every voter, so a new leader knows at once which nodes are up and what they
// hold. A map reaches the node's View only after it is synced to the node's disk.
//
// A member is up only with a recent report, and down only after a silence in which the voter could have heard it.
//
// A report has the signals from which the leader decides, with package outlier, which nodes are slow.
package heartbeat
