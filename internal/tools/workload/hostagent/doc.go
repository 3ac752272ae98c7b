// Package hostagent publishes a Linux host's CPU and network counters, and the files of one
// directory, over HTTP. It is read-only, runs no command and has no authentication. It also samples the counters each second.
package hostagent
