package coverage

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
)

// simulation interleaves the steps of a follower, tokenizers, a backfill, sweeps and merges.
type simulation struct {
	tracker *Tracker
	set     *bindings.Set
	version uint64
	// changes have been bound in a round that has not finished.
	changes []bindings.Change
	queued  []uint32
	// segments holds the documents of all segments.
	segments *roaring.Bitmap

	sweepBase, passStart Checkpoint
	sweep                *Sweep
	unseen               *roaring.Bitmap
}

func collectBound(set *bindings.Set, version uint64) *roaring.Bitmap {
	return set.GetView(version, keyspace.FullRange).BuildDocumentBitmap()
}

func (s *simulation) bindChange(t *rapid.T) {
	s.version++
	change := bindings.Change{Binding: bindings.Binding{Key: fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "key")), Version: s.version}}
	if change.IsDelete = rapid.IntRange(0, 2).Draw(t, "kind") == 0; !change.IsDelete {
		var isNew bool
		if change.Document, isNew = s.tracker.BindContent(contenttable.ContentID{rapid.ByteRange(0, 5).Draw(t, "content")}); isNew {
			s.queued = append(s.queued, change.Document)
		}
	}
	s.changes = append(s.changes, change)
}

func (s *simulation) finishRound(*rapid.T) {
	s.set, s.changes = s.set.Apply(s.changes, s.version), nil
	s.tracker.FinishRound(s.set, nil)
}

func (s *simulation) finishJob(index int, isReadable bool) {
	document := s.queued[index]
	if s.queued = append(s.queued[:index], s.queued[index+1:]...); isReadable {
		s.segments.Add(document)
		s.tracker.MarkIndexed(roaring.BitmapOf(document))
	} else {
		s.tracker.MarkMissing(document)
	}
}

func (s *simulation) stepBackfill(*rapid.T) {
	if s.unseen == nil {
		s.passStart, s.unseen = s.tracker.GetNewestCheckpoint(), s.tracker.CopyMissingDocuments()
		return
	}
	found := roaring.And(s.unseen, collectBound(s.set, s.tracker.GetNewestCheckpoint().Through))
	s.tracker.MarkQueued(found)
	s.queued = append(s.queued, found.ToArray()...)
	s.tracker.AbandonDocuments(s.passStart, roaring.AndNot(s.unseen, found))
	s.unseen = nil
}

func (s *simulation) stepSweep(*rapid.T) {
	switch {
	case s.sweep != nil:
		if !s.tracker.ContinueSweep(s.sweep, 32) {
			s.sweep = nil
		}
	case s.sweepBase.Bindings == nil:
		s.sweepBase = s.tracker.GetNewestCheckpoint()
	default:
		s.sweep, s.sweepBase = s.tracker.BeginSweep(s.sweepBase, collectBound(s.sweepBase.Bindings, s.sweepBase.Through)), Checkpoint{}
	}
}

func (s *simulation) restart(t *rapid.T) {
	through := s.tracker.GetNewestCheckpoint().Through
	tracker, err := DecodeTracker(nil, s.tracker.AppendEncoding(nil), s.segments, collectBound(s.set, through))
	if err != nil {
		t.Fatal(err)
	}
	loader := bindings.NewLoader(nil, through)
	s.set.Scan(through, keyspace.FullRange, func(binding bindings.Binding) bool {
		loader.Add(binding)
		return true
	})
	*s = simulation{tracker: tracker, set: loader.Finish(), version: through, segments: s.segments}
	s.tracker.FinishRound(s.set, nil)
}

// checkCoverage runs a merge first, which drops whatever the tracker allows.
func (s *simulation) checkCoverage(t *rapid.T) {
	s.segments = s.tracker.SelectLiveDocuments(s.segments)
	checkpoint, isFound := s.tracker.FindCompleteCheckpoint()
	for version := checkpoint.From; isFound && version <= checkpoint.Through; version++ {
		if lacking := roaring.AndNot(collectBound(checkpoint.Bindings, version), s.segments); !lacking.IsEmpty() {
			t.Fatalf("version %d is covered without documents %v", version, lacking)
		}
	}
	if isFound && checkpoint.From > checkpoint.Through {
		t.Fatalf("the interval is [%d, %d]", checkpoint.From, checkpoint.Through)
	}
}

func TestCoveredVersionsHaveAllDocuments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &simulation{tracker: NewTracker(nil), set: bindings.NewLoader(nil, 1).Finish(), version: 1, segments: roaring.New()}
		s.tracker.FinishRound(s.set, nil)
		for range 300 {
			switch choice := rapid.Uint64().Draw(t, "choice") % 41; {
			case choice < 10:
				s.bindChange(t)
			case choice < 16:
				s.finishRound(t)
			case choice < 24 && len(s.queued) > 0:
				s.finishJob(rapid.IntRange(0, len(s.queued)-1).Draw(t, "job"), choice < 22)
			case choice < 30:
				s.stepBackfill(t)
			case choice < 39:
				s.stepSweep(t)
			case choice == 39:
				s.tracker.MarkLost(s.segments)
				s.segments = roaring.New()
			default:
				s.restart(t)
			}
			s.checkCoverage(t)
		}
		s.finishRound(t)
		for range 4 {
			for s.stepBackfill(t); len(s.queued) > 0; {
				s.finishJob(0, true)
			}
		}
		if checkpoint, _ := s.tracker.FindCompleteCheckpoint(); checkpoint.Through != s.version {
			t.Fatalf("coverage ends at version %d, expected %d", checkpoint.Through, s.version)
		}
	})
}

func TestDecodeRestoresIDSupply(t *testing.T) {
	encoded := NewTracker(nil).AppendEncoding(nil)
	binary.LittleEndian.PutUint32(encoded, math.MaxUint32-5)
	if tracker, err := DecodeTracker(nil, encoded, roaring.New(), roaring.New()); err != nil || tracker.GetRemainingIDCount() != 5 {
		t.Errorf("decoded %+v, error %v", tracker, err)
	}
	if _, err := DecodeTracker(nil, encoded, roaring.New(), roaring.BitmapOf(1)); err == nil {
		t.Error("a bound document without content was accepted")
	}
}
