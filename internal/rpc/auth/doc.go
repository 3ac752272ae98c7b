// Package auth derives a cluster's credentials from one key file, and defines principals and rights.
//
// The ClusterKey is a certificate authority. Each node issues itself a certificate from it at
// start; clients trust its public certificate and present a bearer token.
//
// Invariants:
//   - Only a holder of the cluster key passes AuthenticatePeer. A token never grants peer access.
//   - Secrets for different purposes are independent, and none reveals the key.
//   - Certificates have no validity window, so a wrong clock never disconnects a node. Only a
//     new cluster key revokes them and the root token. Package tokenregistry revokes other tokens.
//   - Tokens are compared in constant time and never appear in an error.
package auth
