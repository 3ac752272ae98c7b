// Package workload loads, runs and audits the standard benchmark against a Backend.
// docs/benchmark.md describes the method.
//
// A run surveys its folders at one snapshot (audit.go), draws arrivals (mix.go, skew.go,
// scheduler.go), executes them (transaction.go, operations.go), adds each acknowledged commit to
// the expected state (ledger.go), and compares that state with a second snapshot.
//
// Invariants:
//   - Latency runs from the scheduled arrival. An arrival that fails, times out or is dropped is
//     infinitely slow; none is omitted.
//   - A folder's owner knows every commit to it before the audit: it is the only writer, or the
//     other parts have sent it their changes (sharedfolders.go). So each part's audit is exact.
//   - The ledger changes only by a known outcome. Unknown outcomes are resolved before the audit.
//   - Memory is proportional to the folder count, plus 1 bit per file in the audit and 4 bytes per
//     file in a mix that reads files.
package workload
