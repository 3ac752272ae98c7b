// Package membershiptest tests an operator's commands, and the placement on hosts, in a simulated cluster.
// The package has no code besides its tests.
package membershiptest
