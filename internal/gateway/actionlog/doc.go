// Package actionlog records administrative calls as empty hidden objects under keyspace.ActionPrefix, and lists them.
// See journal/audit-log.md.
//
// Invariants:
//   - A call runs only after its intent is committed or, if the cluster cannot commit it, synced to the node's Spool,
//     and to those of up to f other nodes that answer.
//   - The call's result replaces its intent, and never the reverse: each commit depends on the keys that it writes.
//   - Until a call asks for a retention, nothing is committed to a cluster that has neither a retention nor a record.
package actionlog
