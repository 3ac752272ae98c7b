package rowstore

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// timeSearch lowers selection.Through below each row after timeMs that it finds, which prunes the remaining summaries.
// In a file it reads blocks only at the ends of the range.
type timeSearch struct {
	*cursor
	timeMs uint64
}

// FindFirstVersion implements store.Rows.
func (s *Store) FindFirstVersion(keyRange keyspace.Range, timeMs uint64) (keyspace.Version, error) {
	selection := &store.RowSelection{Range: keyRange, Through: math.MaxUint64 - 1}
	err := s.readRuns(func(runs []maskedRun) error {
		for _, source := range runs {
			search := timeSearch{acquireCursor(source, selection, s.config.Disk), timeMs}
			err := search.searchSections()
			if releaseCursor(search.cursor); err != nil {
				return err
			}
		}
		return nil
	})
	return selection.Through + 1, err
}

func (t timeSearch) searchSections() error {
	for index := range t.sections {
		next := &t.sections[index]
		if t.applySummary(&next.summary) {
			continue
		}
		isDecided, err := t.searchTimeline(next)
		if err == nil && !isDecided {
			err = t.searchBlocks(next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applySummary reports whether bounds decide the search among their rows.
func (t timeSearch) applySummary(bounds *summary) (isDecided bool) {
	hasAny, _ := bounds.matchRows(t.selection, t.source.erased)
	if !hasAny || bounds.maxTimeMs <= t.timeMs {
		return true
	}
	return bounds.minTimeMs > t.timeMs && t.acceptVersion(bounds, bounds.minVersion)
}

// acceptVersion takes the version of an unknown row within bounds, if that row is certainly in the range and not erased.
func (t timeSearch) acceptVersion(bounds *summary, version keyspace.Version) (isAccepted bool) {
	if _, highest := bounds.getErasureBounds(t.source.erased); version <= highest || !t.coversKeys(bounds) {
		return false
	}
	t.selection.Through = min(t.selection.Through, version-1)
	return true
}

func (t timeSearch) coversKeys(bounds *summary) bool {
	return bounds.firstKey >= t.selection.Range.Start && bounds.lastKey < t.selection.Range.End
}

func (t timeSearch) searchTimeline(next *section) (isDecided bool, err error) {
	if !t.coversKeys(&next.summary) {
		return false, nil
	}
	encoded, err := t.source.readBytes(t.guard, next.timeline, &t.sectionBuffer)
	for point := range decodeTimeline(encoded) {
		if point.timeMs > t.timeMs {
			return t.acceptVersion(&next.summary, point.version), nil
		}
	}
	return false, err
}

func (t timeSearch) searchBlocks(next *section) error {
	err := t.loadSection(next)
	for err == nil && len(t.blocks.GetRemaining()) > 0 {
		if block := readSummary(&t.blocks); !t.applySummary(&block) {
			for err = t.loadBlock(&block, false); err == nil && t.readRowInBlock(); {
				if getRowTime(t.row.Descriptor) > t.timeMs {
					t.selection.Through = t.row.Version - 1
				}
			}
		}
	}
	return cmp.Or(err, t.checkDecoding())
}

// EstimateRows implements store.Rows. It counts the sections of files whose last key is in keyRange.
func (s *Store) EstimateRows(keyRange keyspace.Range) (byteCount uint64, splitKey string) {
	type sample struct {
		key       string
		byteCount uint64
	}
	var samples []sample
	for _, source := range s.listRuns(isInFile) {
		sections := source.findSections(keyRange)
		for index := range sections {
			if next := (sample{sections[index].lastKey, sections[index].estimateLiveBytes(source.erased)}); next.key < keyRange.End {
				samples, byteCount = append(samples, next), byteCount+next.byteCount
			}
		}
	}
	slices.SortFunc(samples, func(first, second sample) int { return cmp.Compare(first.key, second.key) })
	var precedingBytes uint64
	for _, next := range samples {
		if precedingBytes += next.byteCount; 2*precedingBytes > byteCount && next.key > samples[0].key {
			return byteCount, next.key
		}
	}
	return byteCount, ""
}
