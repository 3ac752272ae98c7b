// Package costtest bounds the messages, bytes and syncs of a folder transaction, in simulated time. The transport counts
// for the whole process, so these tests have a package of their own and do not run in parallel.
package costtest
