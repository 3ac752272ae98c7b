// Package disktest holds the tests of reclamation, and of disks that are damaged, stalled, failing
// or full. It has no other code.
//
// Each test runs on package scenario, under recorded load, and ends by checking the history.
// docs/testing.md describes how to run them.
package disktest
