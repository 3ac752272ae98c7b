// Package txnrequest parses and commits the JSON request of `quire txn`.
//
// Parsing is strict: an unknown, repeated or misplaced field is an error, because ignoring a
// misspelled "reads" would commit a transaction without its conflict check. Every error has the
// code invalid_argument or too_large, and names the field and its line and column. A request is
// committed at most once, exactly as written: a conflict after its stated snapshot is retried only if
// none of its reads and operands has changed.
package txnrequest
