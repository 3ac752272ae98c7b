// Package driver holds what the PostgreSQL and etcd drivers share: the process entry point, the
// retry policy and the resource counters of the server processes.
//
// An attempt that has started is not canceled by its operation's deadline, so an outcome is unknown
// only if a server fails.
package driver
