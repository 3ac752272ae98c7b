package transaction

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ReadSet holds what a transaction has read from its snapshot. A nil ReadSet records nothing.
type ReadSet struct {
	keys []string
	// witnesses holds one key under each listed child prefix, of which only the existence matters.
	witnesses []string
	scans     []*ScanRecord
	// destinations holds the keys of AddKeyRange.
	destinations []string
}

// ScanRecord is the part of one listing that a transaction has seen. A nil one records nothing.
type ScanRecord struct {
	reads         *ReadSet
	prefix, start string
	// lastKey is the last item seen, or "". The record ends after it unless isComplete is set.
	lastKey      string
	isLastPrefix bool
	isComplete   bool
	// children holds the child prefixes seen. The record excludes the keys under them.
	children []string
}

// AddKey records a read of key.
func (r *ReadSet) AddKey(key string) {
	if r != nil {
		r.keys = append(r.keys, key)
	}
}

// AddKeyRange records the range that holds only key.
func (r *ReadSet) AddKeyRange(key string) {
	r.BeginScan(key, key).lastKey = key
	r.destinations = append(r.destinations, key)
}

// BeginScan records an empty part of the listing of prefix from start.
func (r *ReadSet) BeginScan(prefix, start string) *ScanRecord {
	if r == nil {
		return nil
	}
	record := &ScanRecord{reads: r, prefix: prefix, start: start}
	r.scans = append(r.scans, record)
	return record
}

// AddItem extends the record through an entry or a child prefix. witness is the stored key that proves it, or "".
func (s *ScanRecord) AddItem(key string, isPrefix bool, witness string) {
	if s == nil {
		return
	}
	s.lastKey, s.isLastPrefix = key, isPrefix
	if isPrefix {
		s.children = append(s.children, key)
	}
	if witness != "" {
		s.reads.witnesses = append(s.reads.witnesses, witness)
	}
}

// MarkComplete extends the record to the end of its prefix.
func (s *ScanRecord) MarkComplete() {
	if s != nil {
		s.isComplete = true
	}
}

// GetItemEnd returns the smallest bound above an entry, or above every key under a child prefix.
func GetItemEnd(key string, isPrefix bool) string {
	if isPrefix {
		return keyspace.NewPrefixRange(key).End
	}
	return keyspace.GetSuccessor(key)
}

func (s *ScanRecord) appendRanges(ranges []keyspace.Range) []keyspace.Range {
	scanned := keyspace.Range{Start: s.start}
	switch {
	case s.isComplete:
		scanned.End = keyspace.NewPrefixRange(s.prefix).End
	case s.lastKey != "":
		scanned.End = GetItemEnd(s.lastKey, s.isLastPrefix)
	}
	if len(s.children) == 0 {
		return append(ranges, scanned)
	}
	// A child prefix selects the same subtree as its witness does.
	return append(ranges, keyspace.GetListingGaps(s.prefix, scanned, s.children)...)
}

// BuildDependencies returns the read set without duplicates. Without acceptsWitnesses, each witness is an ordinary key.
func (r *ReadSet) BuildDependencies(acceptsWitnesses bool) []*quirev1.ReadDependency {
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
