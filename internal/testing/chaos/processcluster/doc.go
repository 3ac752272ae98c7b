// Package processcluster runs real node processes on loopback as a chaos.Cluster.
//
// Each node advertises the address of a TCP proxy, which learns the source of a connection from its
// upgrade request. A blocked link behaves like total packet loss: bytes and closes wait until it is
// unblocked. Connections of clients are never blocked.
package processcluster
