package lease

import (
	"iter"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// maxRecordStepCount bounds the comparisons with holders of all calls of one RangeGate.
const maxRecordStepCount = 1 << 18

// RangeGate is a copy of the holders of a RangeQueue. It admits records while that RangeQueue advances. The zero value admits all.
type RangeGate struct {
	protected keyspace.RangeSet
	// holders has the zero value for each removed one, and indexes has the others.
	holders   []gateHolder
	indexes   map[ID]int
	stepCount int
}

type gateHolder struct {
	RangeRequest
	isWaiting bool
}

// BuildGate follows Advance.
func (q *RangeQueue) BuildGate() RangeGate {
	gate := RangeGate{protected: q.protected, holders: make([]gateHolder, len(q.holders)), indexes: make(map[ID]int, len(q.holders))}
	for index, holder := range q.holders {
		gate.holders[index], gate.indexes[holder.ID] = gateHolder{holder.RangeRequest, holder.isWaiting}, index
	}
	return gate
}

// HasHolders is false if the gate admits every record.
func (g *RangeGate) HasHolders() bool { return len(g.indexes) > 0 }

// RemoveHolder ignores an unknown id.
func (g *RangeGate) RemoveHolder(id ID) {
	if index, isKnown := g.indexes[id]; isKnown {
		g.holders[index] = gateHolder{}
		delete(g.indexes, id)
	}
}

// AdmitRecord reports whether a record that writes writeKeys may be appended now. The caller must then end its lease id in the RangeQueue.
// It retains no key. Beyond maxRecordStepCount, the ranges of former holders block a record too, so it gets a lease.
func (g *RangeGate) AdmitRecord(id ID, writeKeys iter.Seq[string]) bool {
	index, isHolder := g.indexes[id]
	for key := range writeKeys {
		if !g.protected.Contains(key) || isHolder && !g.holders[index].isWaiting && g.holders[index].Writes.Contains(key) {
			continue
		}
		if g.stepCount >= maxRecordStepCount || slices.ContainsFunc(g.holders, func(holder gateHolder) bool {
			g.stepCount++
			return holder.ID != id && holder.protectsKey(key)
		}) {
			return false
		}
	}
	g.RemoveHolder(id)
	return true
}
