package outcomestore

import (
	"maps"
	"math"
	"slices"
	"testing"
)

func TestListChosenReturnsEachDecisionOnceAcrossFlushes(t *testing.T) {
	s, expected := newTestStore(t), map[Key]Value{}
	for range 3 * mergeWidth {
		for range s.random.IntN(400) {
			key := s.generateKey(s.random.IntN(2) == 0)
			if value := s.put(key); key.isChosen() {
				expected[key] = value
			}
		}
		actual, entryCount := map[Key]Value{}, 0
		for after, limit := [16]byte{}, 50+s.random.IntN(500); ; {
			entries, err := s.ListChosen(after, limit)
			s.requireNoError(err)
			for _, entry := range entries {
				actual[NewKey(0, entry.Hash)], after = entry.Value, entry.Hash
			}
			if entryCount += len(entries); len(entries) < limit {
				break
			}
			if s.random.IntN(4) == 0 {
				s.Advance(Floors{Generated: s.version / 2, Chosen: 1}, s.version)
				s.flush()
			}
		}
		if entryCount != len(expected) || !maps.Equal(actual, expected) {
			t.Fatalf("listed %d decisions, which differ from the %d expected", entryCount, len(expected))
		}
	}
}

func TestListChosenSinceAgreesWithTheFullList(t *testing.T) {
	s := newTestStore(t)
	for range 3 * mergeWidth {
		for range 100 {
			s.put(s.generateKey(s.random.IntN(2) == 0))
		}
		if s.random.IntN(4) > 0 {
			s.flush()
			s.Advance(Floors{Chosen: 1}, s.version/2)
		}
		all, err := s.ListChosen([16]byte{}, math.MaxInt)
		s.requireNoError(err)
		for _, minVersion := range []uint64{s.memoryFloor - 1, s.memoryFloor, s.version, 1 + s.random.Uint64N(s.version)} {
			actual, err := s.ListChosenSince(minVersion, [16]byte{}, math.MaxInt)
			s.requireNoError(err)
			if expected := slices.DeleteFunc(slices.Clone(all), func(entry Entry) bool { return entry.Version < minVersion }); !slices.Equal(actual, expected) {
				t.Fatalf("listed %d decisions since version %d, which differ from the %d expected", len(actual), minVersion, len(expected))
			}
		}
	}
}
