// Package textquery parses full-text queries, evaluates them on segments and ranks the matches.
// docs/text-search.md states the syntax, the ranking and the limits.
//
// Invariants:
//   - Evaluate matches exactly the documents in scope for which MatchBody is true, or fails.
//   - A score is a function of the query and of the objects in scope. It does not depend, even in
//     its last bit, on how documents are divided among segments and partitions, or on documents
//     outside the scope.
//   - Evaluate has no limit on terms, postings or hits: segments and partitions are shared, so such a
//     count would depend on documents outside the scope. Its context bounds its time, and its memory
//     is a few bytes for each pair of a clause and a document in scope.
//   - A Query is immutable and safe for concurrent use.
package textquery
