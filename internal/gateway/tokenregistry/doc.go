// Package tokenregistry changes the voters' tokentable.Table, and keeps a copy of its valid tokens on each node.
//
// A node fetches the changed rows when its watermarks show a later revision. While tokens are in use, it also has
// the leader confirm its copy with a linearizable read.
//
// Invariants:
//   - No secret is stored or sent between nodes. Each node derives it from the cluster key.
//   - A token is accepted only from a copy that was current at most maxTableAge ago.
//   - A token is rejected as revoked only by a copy that is newer than the token, so a new token
//     works through every node at once.
//   - An access key id is never reused, so a revocation holds in every history of the cluster.
//   - Expiry follows the later of commit time and the clocks of a majority of the voters.
package tokenregistry
