package query

import "math/bits"

// documentsPerGroup consecutive ids share one slot of a scoreTable.
const documentsPerGroup = 32

// scoreTable maps documents to scores. It is probed once for every key in scope, where a Go map would
// cost several times as much as the rest of the scan. Ids are hashed by group, so that the table of a
// common word stays in the processor's cache.
type scoreTable struct {
	// groups is an open-addressing hash table.
	groups []documentGroup
	shift  uint
	// scores is in the order of the ids.
	scores []float64
}

type documentGroup struct {
	number uint32
	// members has a bit for each document of the group. It is 0 in an unused slot.
	members uint32
	// firstIndex is the index in scores of the lowest member.
	firstIndex uint32
}

// newScoreTable returns a table of documents, which are ascending.
func newScoreTable(documents []uint32) scoreTable {
	var groupCount uint64
	for index, document := range documents {
		if index == 0 || document/documentsPerGroup != documents[index-1]/documentsPerGroup {
			groupCount++
		}
	}
	// A small table is kept very sparse, so that the branch on a probe is predictable.
	const sparseSlotsPerGroup, maxSparseSlotCount = 64, 1<<13 - 1
	slotBits := bits.Len64(max(groupCount+groupCount/2, min(sparseSlotsPerGroup*groupCount, maxSparseSlotCount)))
	table := scoreTable{groups: make([]documentGroup, 1<<slotBits), shift: uint(64 - slotBits), scores: make([]float64, len(documents))}
	for index, document := range documents {
		group := table.findGroup(document)
		if group.members == 0 {
			group.number, group.firstIndex = document/documentsPerGroup, uint32(index)
		}
		group.members |= 1 << (document % documentsPerGroup)
	}
	return table
}

// findGroup returns the slot of the group of document, or the unused slot in which it belongs.
func (t *scoreTable) findGroup(document uint32) *documentGroup {
	number := document / documentsPerGroup
	slot := int(uint64(number) * 0x9e3779b97f4a7c15 >> t.shift)
	for t.groups[slot].members != 0 && t.groups[slot].number != number {
		slot = (slot + 1) & (len(t.groups) - 1)
	}
	return &t.groups[slot]
}

// findScore returns nil if the table does not have document.
func (t *scoreTable) findScore(document uint32) *float64 {
	group, bit := t.findGroup(document), uint32(1)<<(document%documentsPerGroup)
	if group.members&bit == 0 {
		return nil
	}
	return &t.scores[int(group.firstIndex)+bits.OnesCount32(group.members&(bit-1))]
}

// setScore sets the score of a document of the table.
func (t *scoreTable) setScore(document uint32, score float64) { *t.findScore(document) = score }
