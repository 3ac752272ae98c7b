package bindings

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/index/glob"
)

// maxComputedSignatureCount bounds what one query spends on the signatures that later ones reuse.
const maxComputedSignatureCount = 1 << 15

// NameFilter describes the names that a text query may match. It has a literal and a mask for each clause.
type NameFilter struct {
	// Literals are lower-case words. An ASCII name with the clause contains its literal, in any case.
	Literals [][]byte
	// Masks have the bits that the signature of every name with the clause has.
	Masks []uint64
	// ComputeSignature is the same function in every call, and never returns 0. Pages cache its results.
	ComputeSignature func(name []byte) uint64
}

func (f *NameFilter) matchSignature(signature uint64) bool {
	for _, mask := range f.Masks {
		if signature&mask == mask {
			return true
		}
	}
	return false
}

// VisitNames visits entries in key order, with the part of each key after the last "/". It may omit
// the names that filter excludes. It returns ctx.Err() if ctx ends first.
func (v *View) VisitNames(ctx context.Context, filter NameFilter, visit func(entry Entry, name []byte)) (err error) {
	var lowered []byte
	computedCount, hasEmptyMask := 0, slices.Contains(filter.Masks, 0)
	visitSlots := func(leaf *node, start, end int) bool {
		mayContainLiteral := slices.ContainsFunc(filter.Literals, leaf.filter.mayContain)
		if mayContainLiteral && (hasEmptyMask || computedCount == maxComputedSignatureCount) {
			lowered = appendLowered(lowered[:0], leaf.data)
			mayContainLiteral = slices.ContainsFunc(filter.Literals, func(literal []byte) bool { return bytes.Contains(lowered, literal) })
		}
		for slot := start; slot < end; slot++ {
			index := leaf.slots[slot]
			signature := atomic.LoadUint64(&leaf.nameSignatures[index])
			if signature != 0 && !filter.matchSignature(signature) || !mayContainLiteral && leaf.filter.hasASCIIName(index) {
				continue
			}
			entry := leaf.getEntry(slot)
			if signature == 0 && computedCount < maxComputedSignatureCount {
				signature, computedCount = filter.ComputeSignature(entry.getName()), computedCount+1
				if atomic.StoreUint64(&leaf.nameSignatures[index], signature); !filter.matchSignature(signature) {
					continue
				}
			}
			visit(entry, entry.getName())
		}
		err = ctx.Err()
		return err == nil
	}
	requirements := []glob.Requirement{filter.Literals}
	v.visitLeaves("", leafVisitor{visitSlots: visitSlots, prefetchLeaves: func(leaves []*node) {
		prefetchFilters(leaves, requirements)
		prefetchSignatures(leaves)
	}})
	return err
}
