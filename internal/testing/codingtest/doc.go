// Package codingtest holds the tests of erasure coding in a simulated cluster. It has no other code.
//
// Its disk checker finds replicas and fragments by searching the nodes' files for their bytes, so it trusts no index and no report.
package codingtest
