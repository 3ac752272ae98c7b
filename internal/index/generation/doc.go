// Package generation hands immutable index generations from the builders of a node to its queries.
//
// Invariants:
//   - A generation's segments stay open while the Catalog or a query refers to it.
//   - The last published generation of a partition and kind stays until it is withdrawn.
//   - Superseded generations stay for some seconds, so that partitions have a version in common,
//     and longer under a lease. Their memory is bounded, and the bound overrides leases.
package generation
