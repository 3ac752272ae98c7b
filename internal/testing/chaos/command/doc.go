// Package command is the command line of quire-chaos. docs/testing.md is its reference.
package command
