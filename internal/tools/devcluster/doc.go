// Package devcluster runs a cluster of `quire server` child processes on loopback, without TLS or
// credentials.
//
// A cluster directory contains:
//
//	layout.json    the node count and base port, which are fixed once the nodes have data
//	cluster.json   the running nodes; exists from when the cluster accepts commits until Close
//	node-N/        the data directory of the node with index N-1
//	node-N.log     its standard output and error, appended across restarts
//
// One Cluster at a time holds the directory's lock. A node that exits stays down until Restart.
// On Linux the kernel kills the nodes if the parent process dies without calling Close.
package devcluster
