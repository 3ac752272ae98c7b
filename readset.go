package quire

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readSet holds what a transaction has read from its snapshot. A nil readSet records nothing.
type readSet struct {
	keys []string
	// witnesses holds one key under each listed child prefix, of which only the existence matters.
	witnesses []string
	scans     []*scanRecord
	// destinations holds the keys of addKeyRange.
	destinations []string
}

// scanRecord is the part of one listing that a transaction has seen. A nil one records nothing.
type scanRecord struct {
	reads         *readSet
	prefix, start string
	isRecursive   bool
	// lastKey is the last item seen, or "". The record ends after it unless isComplete is set.
	lastKey      string
	isLastPrefix bool
	isComplete   bool
	// children holds the child prefixes seen. The record excludes the keys under them.
	children []string
}

func (r *readSet) addKey(key string) {
	if r != nil {
		r.keys = append(r.keys, key)
	}
}

// addKeyRange records the range that holds only key.
func (r *readSet) addKeyRange(key string) {
	r.beginScan(listQuery{prefix: key, start: key}).lastKey = key
	r.destinations = append(r.destinations, key)
}

func (r *readSet) beginScan(query listQuery) *scanRecord {
	if r == nil {
		return nil
	}
	record := &scanRecord{reads: r, prefix: query.prefix, start: query.start, isRecursive: query.isRecursive}
	r.scans = append(r.scans, record)
	return record
}

// addItem extends the record through item. witness is the stored key that proves item, or "".
func (s *scanRecord) addItem(item *ListItem, witness string) {
	if s == nil {
		return
	}
	s.lastKey, s.isLastPrefix = item.Key, item.IsPrefix
	if item.IsPrefix {
		s.children = append(s.children, item.Key)
	}
	if witness != "" {
		s.reads.witnesses = append(s.reads.witnesses, witness)
	}
}

// markComplete extends the record to the end of its prefix.
func (s *scanRecord) markComplete() {
	if s != nil {
		s.isComplete = true
	}
}

func (s *scanRecord) appendRanges(ranges []keyspace.Range) []keyspace.Range {
	scanned := keyspace.Range{Start: s.start}
	switch {
	case s.isComplete:
		scanned.End = keyspace.NewPrefixRange(s.prefix).End
	case s.lastKey != "":
		scanned.End = getItemEnd(s.lastKey, s.isLastPrefix)
	}
	if len(s.children) == 0 {
		return append(ranges, scanned)
	}
	// A child prefix selects the same subtree as its witness does.
	return append(ranges, keyspace.GetListingGaps(s.prefix, scanned, s.children)...)
}

// buildDependencies returns the read set without duplicates. Without acceptsWitnesses, each witness is an ordinary key.
func (r *readSet) buildDependencies(acceptsWitnesses bool) []*quirev1.ReadDependency {
	var ranges []keyspace.Range
	for _, scan := range r.scans {
		ranges = scan.appendRanges(ranges)
	}
	rangeSet := keyspace.NewRangeSet(ranges...)
	// A node recognizes a destination by its range of one key, so one that was merged is also sent separately.
	var mergedDestinations []keyspace.Range
	slices.Sort(r.destinations)
	r.destinations = slices.Compact(r.destinations)
	for _, key := range r.destinations {
		keyRange := keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}
		index, isFound := slices.BinarySearchFunc(rangeSet, key, func(merged keyspace.Range, key string) int { return strings.Compare(merged.Start, key) })
		if !isFound || rangeSet[index] != keyRange {
			mergedDestinations = append(mergedDestinations, keyRange)
		}
	}
	if !acceptsWitnesses {
		r.keys, r.witnesses = append(r.keys, r.witnesses...), nil
	}
	slices.Sort(r.keys)
	slices.Sort(r.witnesses)
	r.keys, r.witnesses = slices.Compact(r.keys), slices.Compact(r.witnesses)

	dependencies := make([]*quirev1.ReadDependency, 0, len(r.keys)+len(r.witnesses)+len(rangeSet))
	for _, key := range r.keys {
		dependencies = append(dependencies, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Key{Key: key}})
	}
	for _, witness := range r.witnesses {
		if _, isRead := slices.BinarySearch(r.keys, witness); !isRead {
			dependencies = append(dependencies, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Witness{Witness: witness}})
		}
	}
	for _, scanned := range append(rangeSet, mergedDestinations...) {
		keyRange := &quirev1.KeyRange{Start: []byte(scanned.Start), End: []byte(scanned.End)}
		dependencies = append(dependencies, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Range{Range: keyRange}})
	}
	return dependencies
}
