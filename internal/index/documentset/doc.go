// Package documentset holds the sets of document ids that a text query probes once for each key in scope.
//
// A set is a hash table of groups of 64 consecutive ids. Its memory is proportional to the number of groups,
// however sparse the ids are, and dense ids need one probe.
//
// Invariant: a Set is not modified once it has a Subset.
package documentset
