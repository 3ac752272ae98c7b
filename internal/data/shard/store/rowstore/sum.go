package rowstore

import (
	"cmp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// weightSum is the state of one call of SumWeights.
type weightSum struct {
	store     *Store
	selection store.RowSelection
	minTimeMs uint64
	weight    uint64
}

// SumWeights implements store.Rows. In a file it reads rows only at the ends of the range, and where another run may
// have replaced them.
func (s *Store) SumWeights(keyRange keyspace.Range, after, through keyspace.Version, minTimeMs uint64) (uint64, error) {
	sum := weightSum{store: s, selection: store.RowSelection{Range: keyRange, After: after, Through: through}, minTimeMs: minTimeMs}
	err := s.readRuns(func(runs []maskedRun) error {
		var earlierVersion keyspace.Version
		for index, source := range runs {
			bounds, err := sum.addRun(source)
			if err == nil && bounds.maxVersion > 0 && bounds.minVersion <= earlierVersion {
				overlap := store.RowSelection{Range: keyRange, After: max(after, bounds.minVersion-1), Through: min(through, earlierVersion, bounds.maxVersion)}
				err = sum.subtractReplacedRows(runs[:index], source, overlap)
			}
			if earlierVersion = max(earlierVersion, bounds.maxVersion); err != nil {
				return err
			}
		}
		return nil
	})
	return sum.weight, err
}

// addRun returns the bounds of the sections that may have a selected row.
func (w *weightSum) addRun(source maskedRun) (bounds summary, err error) {
	reader := acquireCursor(source, &w.selection, w.store.config.Disk)
	defer releaseCursor(reader)
	for index := 0; index < len(reader.sections) && err == nil; index++ {
		next := &reader.sections[index]
		hasAny, isDecided := w.addSummary(source, &next.summary)
		if hasAny {
			bounds.addBounds(&next.summary)
		}
		if !isDecided {
			isDecided, err = w.addTimeline(reader, next)
		}
		if !isDecided && err == nil {
			err = w.addBlocks(reader, next)
		}
	}
	return bounds, err
}

// addSummary decides if none or all of the rows within bounds count.
func (w *weightSum) addSummary(source maskedRun, bounds *summary) (hasAny, isDecided bool) {
	hasAny, hasOnly := bounds.matchRows(&w.selection, source.erased)
	if !hasAny || bounds.maxTimeMs < w.minTimeMs {
		return false, true
	} else if hasOnly && bounds.minTimeMs >= w.minTimeMs {
		w.weight += bounds.weight
		return true, true
	}
	return true, bounds.weight == 0
}

// addTimeline decides if it depends only on its version whether a row of next counts.
func (w *weightSum) addTimeline(reader *cursor, next *section) (isDecided bool, err error) {
	if isInMemory(reader.source) || next.firstKey < w.selection.Range.Start || next.lastKey >= w.selection.Range.End {
		return false, nil
	}
	encoded, err := reader.source.readBytes(reader.guard, next.timeline, &reader.sectionBuffer)
	lowestErased, highestErased := next.getErasureBounds(reader.source.erased)
	var weight uint64
	for point := range decodeTimeline(encoded) {
		if point.version <= max(w.selection.After, lowestErased) || point.version > w.selection.Through || point.timeMs < w.minTimeMs {
			continue
		} else if point.version <= highestErased {
			return false, nil
		}
		weight += point.weight
	}
	w.weight += weight
	return true, err
}

func (w *weightSum) addBlocks(reader *cursor, next *section) error {
	err := reader.loadSection(next)
	for err == nil && len(reader.blocks.GetRemaining()) > 0 {
		block := readSummary(&reader.blocks)
		if _, isDecided := w.addSummary(reader.source, &block); !isDecided {
			for err = reader.loadBlock(&block, false); err == nil && reader.readRowInBlock(); {
				w.weight += w.getRowWeight(reader.row)
			}
		}
	}
	return cmp.Or(err, reader.checkDecoding())
}

func (w *weightSum) getRowWeight(row object.Entry) uint64 {
	if getRowTime(row.Descriptor) < w.minTimeMs {
		return 0
	}
	return w.store.config.GetRowWeight(row)
}

// subtractReplacedRows joins the rows that earlierRuns and later have in overlap. Each side skips to the other's key.
func (w *weightSum) subtractReplacedRows(earlierRuns []maskedRun, later maskedRun, overlap store.RowSelection) error {
	laterSelection := overlap
	reader := acquireCursor(later, &laterSelection, w.store.config.Disk)
	defer releaseCursor(reader)
	hasRow, readErr := reader.readRow()
	if !hasRow {
		return readErr
	}
	overlap.Range.Start = string(reader.keyBuffer)
	err := scanRuns(earlierRuns, overlap, reader.guard, func(earlier object.Entry) string {
		if reader.row.Key < earlier.Key {
			laterSelection.Range.Start = strings.Clone(earlier.Key)
		}
		for reader.row.Key < earlier.Key || reader.row.Key == earlier.Key && reader.row.Version < earlier.Version {
			if hasRow, readErr = reader.readRow(); !hasRow {
				return keyspace.MaxBound
			}
		}
		if reader.row.Key > earlier.Key {
			return string(reader.keyBuffer)
		} else if reader.row.Version == earlier.Version {
			w.weight -= w.getRowWeight(earlier)
		}
		return ""
	})
	return cmp.Or(err, readErr)
}
