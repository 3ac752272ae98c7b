package bindings

import (
	"runtime"
	"sync/atomic"
)

var allocatedBytes atomic.Int64

// GetAllocatedBytes returns the memory of all pages and redo logs in the process that have not been garbage collected.
func GetAllocatedBytes() int64 { return allocatedBytes.Load() }

// trackAllocation counts byteCount for as long as owner is reachable.
func trackAllocation[T any](owner *T, byteCount int64) {
	allocatedBytes.Add(byteCount)
	runtime.AddCleanup(owner, func(byteCount int64) { allocatedBytes.Add(-byteCount) }, byteCount)
}

// CopyEstimator predicts the memory of the pages that an Apply would copy.
type CopyEstimator struct {
	set         *Set
	edits       map[*node]leafEdits
	copiedBytes int64
}

type leafEdits struct {
	putCount, putBytes, deleteCount int
	isCopied                        bool
}

// NewCopyEstimator returns a CopyEstimator for the first Apply on s.
func (s *Set) NewCopyEstimator() *CopyEstimator {
	return &CopyEstimator{set: s, edits: map[*node]leafEdits{}}
}

// GetCopiedBytes returns the estimate for the added changes.
func (e *CopyEstimator) GetCopiedBytes() int64 { return e.copiedBytes }

// AddChange adds a put or a delete of key.
func (e *CopyEstimator) AddChange(key string, isDelete bool) {
	leaf := e.set.root
	for leaf.branch != nil {
		leaf = leaf.branch.children[leaf.branch.findChild(key)]
	}
	edits := e.edits[leaf]
	switch {
	case edits.isCopied:
		return
	case isDelete:
		edits.deleteCount++
		edits.isCopied = 2*(int(leaf.totals.Count)-edits.deleteCount) < len(leaf.records)
	default:
		edits.putCount, edits.putBytes = edits.putCount+1, edits.putBytes+len(key)+maxEntryOverheadBytes
		edits.isCopied = !leaf.canAppend(e.set.lineageID, edits.putCount, edits.putBytes)
	}
	if e.edits[leaf] = edits; edits.isCopied {
		e.copiedBytes += 2 * leaf.getMemoryBytes() // A repack may include a sibling.
	}
}
