// Package clientflags defines the connection flags that every Quire command-line tool shares, and
// turns them into a quire.Config.
//
// A flag takes precedence over its environment variable. A token is never a flag value, because
// argument vectors are visible to other users of the machine.
package clientflags
