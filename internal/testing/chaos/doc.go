// Package chaos runs randomized clients that record a history, and injects faults meanwhile.
//
// A Load is a set of workers on a small, contended key space. Each uses a Client, which records
// every request and reply. Load.Finish resolves the unknown outcomes and reads the whole store,
// after which history.Check can decide the history. InjectFaults applies a seeded schedule to any
// Cluster: real processes, or nodes inside a testing/synctest bubble.
//
// The workers keep every history decidable: they read before they write within a transaction, and
// send different writes under one id only after a reply has shown its outcome.
package chaos
