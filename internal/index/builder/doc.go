// Package builder keeps the index partitions of one node current, and publishes their generations
// to the node's catalog.
//
// A Host runs a partition for each range that the node builds, and a standby for each that it
// copies. A partition serves one lineage: a sequence of generations that share document ids. A
// rebuild runs a second lineage beside it. Each lineage has these goroutines:
//
//	follow.go    reads the change journals and publishes path generations; scan.go replaces a gap
//	tokenize.go  turns new bodies into segments and publishes text generations
//	deferred.go  does the same for each tenant's slow and unreadable bodies, in the slots of tenantslots.go
//	             (tenantcheckpoint.go publishes the versions that one tenant reaches)
//	backfill.go  finds the bodies that were not tokenized on arrival, through their keys
//	merge.go     merges the segments in memory; sweep.go forgets unbound content
//	persist.go   writes segments and manifests, and merges files; scrub.go checks them, and erasure.go follows a purge
//
// After a split, a merge or a move, handover.go keeps the old partition answering until the new
// ones have caught up. restore.go rebuilds a past generation for a paged search whose lease has ended.
// memory.go keeps all partitions within the node's memory, and obstacles.go tells the leader why a partition does not advance.
//
// Invariants:
//   - A generation equals the store at every version of its interval. Package coverage decides the
//     interval of text generations.
//   - An unindexed document delays only the searches whose range binds it: see partial.go.
//   - The follower never waits for text. When a queue is full or a read fails, it forgets the
//     descriptor and the document becomes missing. A bulk rebuild, a comparison, a restart and a
//     damaged segment all reduce to missing documents, so the backfill is the one recovery of text.
//   - No error or panic of a partition is fatal to the node, and nothing here holds back a journal.
package builder
