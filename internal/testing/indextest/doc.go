// Package indextest holds the end-to-end tests of search and watch: fault scenarios under recorded
// load, the refusal of bad queries, and a comparison of real text with a brute-force scan.
//
// The tests use only the Go client and the faults of package testcluster. Except in the comparison,
// the expected answers come from package history, which shares no code with the indexes.
package indextest
