// Package tokenregistry keeps the access tokens in the cluster map, and tells each node which of
// them are valid.
//
// A node's table follows its View, which costs nothing. While tokens are in use, the node also has
// the leader confirm the table with a linearizable read.
//
// Invariants:
//   - No secret is stored or sent between nodes. Each node derives it from the cluster key.
//   - A token is accepted only from a table that was current at most maxTableAge ago.
//   - A token is rejected as revoked only by a table that is newer than the token, so a new token
//     works through every node at once.
//   - An access key id is never reused, and a token's prefix and rights never change.
package tokenregistry
