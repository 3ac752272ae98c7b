// Package faulttest holds the tests that inject faults into a whole cluster. It has no other code.
//
// Each test runs under the randomized load of package chaos, and ends by checking the history.
// All but the test of a suspended process run inside testing/synctest, on internal/testing/testcluster.
// docs/testing.md describes how to run and replay them.
package faulttest
