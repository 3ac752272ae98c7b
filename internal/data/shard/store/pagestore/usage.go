package pagestore

import (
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
}

// SumUsage implements store.UsageReader. It visits the entries only of the two edge pages, and of the pages that
// were written after version or since their last sum.
func (s *Store) SumUsage(version keyspace.Version, keyRange keyspace.Range, deadline time.Time) (total object.Usage, nextStart string, err error) {
	var pages []*page
	var buffer []byte
	for keyRange = keyRange.Intersect(keyspace.FullRange); !keyRange.IsEmpty(); {
		if len(pages) == 0 {
			pages = s.directory.findPages(keyRange.Start)
		}
		var sum *pageUsage
		part, isCached := keyRange.Intersect(pages[0].keyRange), false
		if part == pages[0].keyRange {
			if sum, isCached, err = s.getPageUsage(pages[0], &buffer); err != nil {
				return total, "", err
			}
		}
		if sum == nil || sum.minVersion > version {
			sum, isCached = &pageUsage{}, false
			if sum.Usage, _, err = store.ScanUsage(s, version, part, time.Time{}); err != nil {
				return total, "", err
			}
		}
		total, keyRange.Start, pages = total.Add(sum.Usage), part.End, pages[1:]
		if !isCached && !deadline.IsZero() && !keyRange.IsEmpty() && time.Now().After(deadline) {
			return total, keyRange.Start, nil
		}
	}
	return total, "", nil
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
	for entries := entry(data); len(entries) > 0; entries = entries[entries.getSize():] {
		sum.Usage, sum.minVersion = sum.Add(object.GetUsage(entries.getDescriptor())), max(sum.minVersion, entries.getVersion())
	}
	return sum
}
