// Package demo is the guided tour of `quire demo`.
//
// It starts three node processes on free loopback ports, runs folder transactions while it kills
// the leader, and checks the store against what the clients were told. It stops the processes and
// removes their data whether it succeeds, fails or is interrupted.
package demo
