package outcomestore

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

const (
	// mergeWidth adjacent runs of one level become one run of the next level. At a flush every 5 s,
	// the levels span 5 s, 80 s and 21 minutes, and six hours are fewer than 50 runs.
	mergeWidth = 16
	// maxMergeCount bounds the outcomes, and thus the duration, of one merge.
	maxMergeCount = 100_000_000
)

// Flush writes table, which may be nil, to a run, merges runs, and drops the decisions below
// floors. It then calls commit, which must make the given list of runs and floors durable, and
// finally removes the files that the list no longer names. Tables are flushed in Freeze order.
func (s *Store) Flush(ctx context.Context, table *Table, floors Floors, commit func([]*certifierpb.OutcomeRun) error) (err error) {
	openRuns := slices.Clone(s.runs)
	defer func() { err = errors.Join(err, s.releaseRuns(openRuns)) }()
	merge := func(inputs []*run) (*run, error) {
		merged, err := s.mergeRuns(ctx, inputs, floors)
		if err == nil {
			openRuns = append(openRuns, merged)
		}
		return merged, err
	}
	expiredCount := sort.Search(len(s.runs), func(index int) bool { return s.runs[index].info.MaxVersion >= floors.Generated })
	archive, err := compactArchive(s.runs[:expiredCount], floors, merge)
	if err != nil {
		return err
	}
	runs := slices.Clone(s.runs[expiredCount:])
	if table != nil {
		flushed, err := s.writeTable(table)
		if err != nil {
			return err
		}
		runs, openRuns = append(runs, flushed), append(openRuns, flushed)
	}
	for needsMerge(runs) {
		start := len(runs) - mergeWidth
		merged, err := merge(runs[start:])
		if err != nil {
			return err
		}
		runs = append(runs[:start], merged)
	}
	if err := s.commitRuns(append(archive, runs...), commit); err != nil {
		return err
	}
	if table != nil {
		s.tableMutex.Lock()
		table.isFlushed = true
		s.tableMutex.Unlock()
	}
	return s.removeUnusedFiles()
}

func (s *Store) writeTable(table *Table) (*run, error) {
	info := &certifierpb.OutcomeRun{MinVersion: table.minVersion, MaxVersion: table.maxVersion}
	return s.writeRun(info, func(writer *runWriter) error {
		for _, it := range table.getSortedItems() {
			writer.add(it)
		}
		return nil
	})
}

// needsMerge reports whether the last mergeWidth runs should be merged.
func needsMerge(runs []*run) bool {
	if len(runs) < mergeWidth {
		return false
	}
	var outcomeCount uint64
	for _, r := range runs[len(runs)-mergeWidth:] {
		if r.info.Level != runs[len(runs)-1].info.Level {
			return false
		}
		outcomeCount += r.info.OutcomeCount
	}
	return outcomeCount <= maxMergeCount
}

// mergeRuns writes the decisions of inputs that are visible at floors to one run. Of two decisions
// for one key it keeps the newer: the older one was invisible when the newer one was made.
func (s *Store) mergeRuns(ctx context.Context, inputs []*run, floors Floors) (*run, error) {
	oldest, newest := inputs[0].info, inputs[len(inputs)-1].info
	info := &certifierpb.OutcomeRun{Level: newest.Level + 1, MinVersion: oldest.MinVersion, MaxVersion: newest.MaxVersion}
	return s.rewriteRuns(ctx, inputs, info, floors.isVisible)
}

// rewriteRuns writes the decisions of inputs that isKept accepts to one run with the level and the version bounds of info.
func (s *Store) rewriteRuns(ctx context.Context, inputs []*run, info *certifierpb.OutcomeRun, isKept func(item) bool) (*run, error) {
	var cursors []*runCursor
	for _, input := range slices.Backward(inputs) {
		if cursor := input.seekBlock(Key{}); cursor.advance() {
			cursors = append(cursors, cursor)
		} else if cursor.err != nil {
			return nil, cursor.err
		}
	}
	return s.writeRun(info, func(writer *runWriter) error {
		var previous Key
		for len(cursors) > 0 && ctx.Err() == nil {
			index := findSmallestCursor(cursors)
			cursor := cursors[index]
			if isKept(cursor.item) && (info.OutcomeCount == 0 || cursor.item.key != previous) {
				writer.add(cursor.item)
				previous = cursor.item.key
			}
			if !cursor.advance() {
				if cursor.err != nil {
					return cursor.err
				}
				cursors = slices.Delete(cursors, index, index+1)
			}
		}
		return ctx.Err()
	})
}

// findSmallestCursor returns the index of the first cursor that is at the smallest key.
func findSmallestCursor(cursors []*runCursor) int {
	smallest := 0
	for index := 1; index < len(cursors); index++ {
		if compareKeys(cursors[index].item.key, cursors[smallest].item.key) < 0 {
			smallest = index
		}
	}
	return smallest
}
