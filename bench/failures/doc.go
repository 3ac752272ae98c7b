//go:build linux

// Command failures measures how faults and maintenance delay the standard workload on real processes, and
// compares each scenario with its target. docs/failures.md describes the method.
//
// It runs in an empty network namespace, which scripts/benchmark-failover.sh creates, and routes between one
// further namespace for each node. So a fault needs no proxy, and changes nothing outside these processes.
package main
