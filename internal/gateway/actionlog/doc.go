// Package actionlog records administrative calls as empty hidden objects under keyspace.ActionPrefix, and lists them.
// See journal/audit-log.md.
//
// Invariants:
//   - A call never fails because of its record, and waits for it for at most recordTimeout.
//   - Nothing is committed while the cluster has neither a retention nor a record.
//   - A batch commits at most once: its keys are fixed before the first attempt, and each attempt depends on one's absence.
package actionlog
