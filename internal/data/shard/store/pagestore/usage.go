package pagestore

import (
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// pageUsage sums the entries of one revision of a page. The first SumUsage after a write computes it, so writes
// pay nothing. It outlasts an eviction.
type pageUsage struct {
	object.Usage
	revision uint64
	// minVersion is the lowest version at which a read sees exactly these entries.
	minVersion keyspace.Version
	// edges has the last sums of a start of the page, and of any other part.
	edges [2]atomic.Pointer[partUsage]
}

type partUsage struct {
	object.Usage
	keyRange keyspace.Range
}

// SumUsage implements store.UsageReader. It visits the entries only of the pages that were written after version or
// since their last sum, and of an edge page whose last sum was for other bounds.
func (s *Store) SumUsage(version keyspace.Version, keyRange keyspace.Range, deadline time.Time) (total object.Usage, nextStart string, err error) {
	var buffer []byte
	for keyRange = keyRange.Intersect(keyspace.FullRange); !keyRange.IsEmpty(); {
		pages := s.directory.findPages(keyRange.Start)
		pages = pages[:sort.Search(len(pages), func(index int) bool { return pages[index].keyRange.Start >= keyRange.End })]
		for index, p := range pages {
			part := p.keyRange
			if index == 0 || index == len(pages)-1 {
				part = part.Intersect(keyRange)
			}
			usage, isCached, err := s.sumPart(p, part, version, &buffer)
			if err != nil {
				return total, "", err
			}
			total, keyRange.Start = total.Add(usage), part.End
			if !isCached && !deadline.IsZero() && time.Now().After(deadline) && !keyRange.IsEmpty() {
				return total, keyRange.Start, nil
			}
		}
	}
	return total, "", nil
}

func (s *Store) sumPart(p *page, part keyspace.Range, version keyspace.Version, buffer *[]byte) (usage object.Usage, isCached bool, err error) {
	sum, isCached, err := s.getPageUsage(p, buffer)
	switch {
	case err != nil:
		return usage, false, err
	case sum == nil || sum.minVersion > version:
		usage, _, err = store.ScanUsage(s, version, part, time.Time{})
		return usage, false, err
	case part == p.keyRange:
		return sum.Usage, isCached, nil
	}
	edge := &sum.edges[1]
	if part.Start == p.keyRange.Start {
		edge = &sum.edges[0]
	}
	if cached := edge.Load(); cached != nil && cached.keyRange == part {
		return cached.Usage, true, nil
	}
	if usage, _, err = store.ScanUsage(s, version, part, time.Time{}); err == nil {
		edge.Store(&partUsage{usage, keyspace.Range{Start: strings.Clone(part.Start), End: strings.Clone(part.End)}})
	}
	return usage, false, err
}

// getPageUsage returns nil if p is retired or in repair.
func (s *Store) getPageUsage(p *page, buffer *[]byte) (sum *pageUsage, isCached bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var data []byte
	if isCached = p.usage != nil && p.usage.revision == p.revision; !isCached {
		data, err = s.getContent(p, buffer, true)
	}
	if repaired := s.skipped.repairedRange.Load(); p.isRetired || repaired != nil && repaired.Overlaps(p.keyRange) {
		return nil, false, nil
	}
	if !isCached && err == nil {
		p.usage = sumPage(data, p.revision, p.head.version)
	}
	return p.usage, isCached, err
}

func sumPage(data []byte, revision uint64, headVersion keyspace.Version) *pageUsage {
	sum := &pageUsage{revision: revision, minVersion: headVersion}
	prefetchSlice(data)
	for entries := entry(data); len(entries) > 0; entries = entries[entries.getSize():] {
		sum.Usage, sum.minVersion = sum.Add(object.GetUsage(entries.getDescriptor())), max(sum.minVersion, entries.getVersion())
	}
	return sum
}
