// Package textquery parses full-text queries, evaluates them on segments and ranks the matches.
// docs/text-search.md states the syntax, the ranking and the limits.
//
// Invariants:
//   - Evaluate matches exactly the documents in scope for which MatchBody is true, or fails.
//   - A score is a function of the query and of the objects in scope. It does not depend, even in
//     its last bit, on how documents are divided among segments and partitions, or on documents
//     outside the scope.
//   - The time and memory of a query are bounded.
//   - A Query is immutable and safe for concurrent use.
package textquery
