// Package homebalance moves the homes of folders off the storage nodes that answer more slowly than their peers.
//
// Every replica can be a folder's home, so this shifts load within a second and copies nothing. Gateways measure their
// registrations with a Meter, the leader's Policy turns the reports into Penalties, and snapshots carry those to gateways and clients.
// See journal/home-penalties.md.
//
// Invariants:
//   - Penalties are advisory. While two nodes disagree on them, transactions of a moved folder may abort and retry.
//   - A node is compared with the median of its peers, so uniform slowness moves nothing.
//   - A node keeps some homes at any penalty, so its recovery is observed.
package homebalance
