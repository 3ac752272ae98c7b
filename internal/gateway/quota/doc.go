// Package quota decides on each gateway whether a commit fits the quotas of its keys. A quota is a hidden object
// under keyspace.QuotaPrefix. The package has no goroutine, and a quota without writes costs only its memory.
//
// Invariants:
//   - A commit is refused only if, at one fresh version, it would raise a usage above its limit.
//   - Between two of its measurements of a usage, a gateway admits at most its share of 1% of the limit, besides
//     the commits that it has checked against the measurement. The shares of any node's peers sum to at most 1.
//   - A commit with an unknown outcome is in flight until its id is decided, or its snapshot is below the conflict floor.
//   - The usage therefore exceeds a limit by at most 1%, plus the commits that other gateways had in flight
//     during the last successful check.
package quota
