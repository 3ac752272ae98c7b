//go:build unix

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/documentset"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

const hitCount = 10

// quireEngine writes one synced segment file per batch, and merges by segment.PlanMerge.
type quireEngine struct {
	directory string
	fileCount int
	writer    *segment.Writer
	segments  []*segment.Segment
	documents *roaring.Bitmap
	scope     *documentset.Set
}

func openQuire(directory string) (engine, error) {
	e := &quireEngine{directory: directory, writer: segment.NewWriter(), documents: roaring.New(), scope: documentset.NewSet(0)}
	e.writer.SetSpill(vfs.Default, directory)
	return e, nil
}

// addSegment adds the segment that create writes to a new path.
func (e *quireEngine) addSegment(create func(path string) (*segment.Segment, error)) error {
	e.fileCount++
	path := filepath.Join(e.directory, fmt.Sprint(e.fileCount))
	s, err := create(path)
	if err == nil {
		s.SetOnRelease(func() { _ = os.Remove(path) })
		e.segments = append(e.segments, s)
	}
	return err
}

func (e *quireEngine) addBatch(firstID int, bodies [][]byte) error {
	for index, body := range bodies {
		e.writer.AddBytes(uint32(firstID+index), body, "text/plain; charset=utf-8")
	}
	s, err := e.writer.Finish()
	if err != nil {
		return err
	}
	defer s.Release()
	e.documents.Or(s.GetDocuments())
	e.scope.AddIDs(s.GetIDs(), func(uint32) {})
	err = e.addSegment(func(path string) (*segment.Segment, error) {
		if err := s.WriteFile(vfs.Default, path); err != nil {
			return nil, err
		}
		return segment.Open(vfs.Default, path)
	})
	if err != nil {
		return err
	}
	return e.finishMerges()
}

func (e *quireEngine) finishMerges() error {
	for {
		plan := segment.PlanMerge(e.segments, e.documents)
		if plan == nil {
			return nil
		}
		err := e.addSegment(func(path string) (*segment.Segment, error) {
			return segment.Merge(context.Background(), plan, e.documents, segment.MergeOutput{FS: vfs.Default, Path: path})
		})
		if err != nil {
			return err
		}
		e.segments = slices.DeleteFunc(e.segments, func(s *segment.Segment) bool { return slices.Contains(plan, s) })
		for _, s := range plan {
			s.Release()
		}
	}
}

func (e *quireEngine) getByteCount() (byteCount int64) {
	for _, s := range e.segments {
		byteCount += s.GetByteCount()
	}
	return byteCount
}

func (e *quireEngine) searchText(query textQuery) (uint64, error) {
	format := [queryKindCount]string{"%[1]s", "%s AND %s", "%s OR %s", `"%s %s"`, "%[1]s*"}[query.kind]
	parsed, err := textquery.Parse(fmt.Sprintf(format, query.first, query.second))
	if err != nil {
		return 0, err
	}
	matches, err := parsed.Evaluate(context.Background(), e.segments, textquery.Scope{Documents: e.scope})
	if err != nil {
		return 0, err
	}
	var best [hitCount]struct {
		id    uint32
		score float64
	}
	matches.VisitScores(matches.Statistics, func(id uint32, score float64) {
		index := hitCount - 1
		if score <= best[index].score {
			return
		}
		for ; index > 0 && best[index-1].score < score; index-- {
			best[index] = best[index-1]
		}
		best[index].id, best[index].score = id, score
	})
	return matches.Count, nil
}

func (e *quireEngine) Close() error {
	for _, s := range e.segments {
		s.Release()
	}
	return nil
}
