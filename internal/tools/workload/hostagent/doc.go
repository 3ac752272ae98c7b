// Package hostagent publishes a Linux host's CPU and network counters, and the files of one
// directory, over HTTP. It is read-only and has no authentication.
package hostagent
