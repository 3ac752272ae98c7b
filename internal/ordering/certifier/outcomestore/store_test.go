package outcomestore

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

type testStore struct {
	*Store
	t         *testing.T
	random    *rand.Rand
	infos     []*certifierpb.OutcomeRun
	version   uint64
	readCount int
}

func newTestStore(t *testing.T) *testStore {
	s := &testStore{t: t, random: rand.New(rand.NewPCG(1, 2)), version: 1}
	s.open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			s.readCount++
		}
		return nil
	})), Floors{Generated: 1, Chosen: 1})
	t.Cleanup(func() { s.requireNoError(s.Close()) })
	return s
}

func (s *testStore) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testStore) open(fileSystem vfs.FS, floors Floors) {
	var err error
	s.Store, err = Open(fileSystem, "/", s.infos, floors)
	s.requireNoError(err)
}

func (s *testStore) flush() {
	s.requireNoError(s.Flush(context.Background(), s.Freeze(), s.GetFloors(), func(infos []*certifierpb.OutcomeRun) error {
		s.infos = infos
		return nil
	}))
}

func (s *testStore) generateKey(isChosen bool) Key {
	var hash [16]byte
	binary.LittleEndian.PutUint64(hash[:], s.random.Uint64())
	binary.LittleEndian.PutUint64(hash[8:], s.random.Uint64())
	if isChosen {
		return NewKey(0, hash)
	}
	return NewKey(s.version-s.random.Uint64N(min(s.version, 500)), hash)
}

func (s *testStore) put(key Key) Value {
	value := Value{Reason: uint8(s.random.IntN(5)), WritesDigest: [8]byte{7: byte(s.random.Uint32())}}
	s.version += s.random.Uint64N(3)
	value.Version = s.version
	s.Put(key, value)
	return value
}

func (s *testStore) get(key Key) (Value, bool) {
	value, isFound, err := s.Get(key)
	s.requireNoError(err)
	return value, isFound
}

func TestStoreMatchesMap(t *testing.T) {
	for _, retention := range []uint64{300, 3000, 1 << 40} {
		s := newTestStore(t)
		expected := map[Key]Value{}
		keys := []Key{s.generateKey(true)}
		for flushIndex := range 2 * mergeWidth * mergeWidth {
			for range s.random.IntN(150) {
				keys = append(keys, s.generateKey(s.random.IntN(2) == 0))
				for _, key := range []Key{keys[len(keys)-1], keys[len(keys)-1-s.random.IntN(min(len(keys), 1<<s.random.IntN(17)))]} {
					value, isFound := s.get(key)
					floor := s.GetFloors().Generated
					if key.isChosen() {
						floor = s.GetFloors().Chosen
					}
					if isVisible := expected[key].Version >= floor; isFound != isVisible || isFound && value != expected[key] {
						t.Fatalf("Get(%v) = %v, %t at floor %d, expected %v", key, value, isFound, floor, expected[key])
					}
					if !isFound {
						expected[key] = s.put(key)
					}
				}
			}
			floors := Floors{Generated: s.version - min(s.version, retention)}
			if flushIndex < 100 {
				floors.Chosen = floors.Generated
			}
			s.Advance(floors, s.version-min(s.version, 200))
			s.flush()
			if flushIndex%37 == 0 {
				s.requireNoError(s.Close())
				s.open(s.fileSystem, s.GetFloors())
			}
			if names, _ := s.fileSystem.List("/"); len(names) != len(s.infos) || len(names) > 3*mergeWidth {
				t.Fatalf("the directory has %d files for %d runs", len(names), len(s.infos))
			}
		}
		s.Advance(Floors{Generated: s.version + 1}, s.version+1)
		s.flush()
		for _, info := range s.infos {
			if info.OutcomeCount != info.ChosenIdCount || len(s.infos) > 12 {
				t.Fatalf("one of %d archived runs is %v, expected few runs with only chosen ids", len(s.infos), info)
			}
		}
		s.Advance(Floors{Generated: s.version + 1, Chosen: s.version + 1}, s.version+1)
		if s.flush(); len(s.infos) != 0 {
			t.Fatalf("%d runs remain below the floor, expected 0", len(s.infos))
		}
	}
}

func TestDiskCosts(t *testing.T) {
	const outcomeCount = 50_000
	for _, testCase := range []struct {
		isChosen                         bool
		maxBytesPerOutcome, maxReadCount int
	}{{false, 20, 0}, {true, 31, outcomeCount / 500}} {
		s := newTestStore(t)
		for range outcomeCount {
			s.put(s.generateKey(testCase.isChosen))
		}
		s.flush()
		s.Advance(Floors{}, s.version-500)
		s.readCount = 0
		for range outcomeCount {
			s.get(s.generateKey(testCase.isChosen))
		}
		bytesPerOutcome := float64(s.infos[0].FileBytes) / outcomeCount
		t.Logf("isChosen=%t: %.1f bytes per outcome, %d reads for %d new ids", testCase.isChosen, bytesPerOutcome, s.readCount, outcomeCount)
		if bytesPerOutcome > float64(testCase.maxBytesPerOutcome) || s.readCount > testCase.maxReadCount {
			t.Errorf("costs exceed %+v", testCase)
		}
	}
}

// FuzzReadRun gives the parser sections with valid checksums and arbitrary content.
func FuzzReadRun(f *testing.F) {
	block := appendItem(nil, item{key: Key{snapshot: 5}, value: Value{Version: 6}}, 5, 0)
	f.Add(block, []byte{runFormatVersion, 1, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, byte(len(block) + checksumBytes), 0})
	f.Fuzz(func(t *testing.T, block, metadata []byte) {
		s := newTestStore(t)
		content := binary.LittleEndian.AppendUint32(append([]byte{}, block...), codec.ComputeChecksum(block))
		info := &certifierpb.OutcomeRun{FileNumber: 1, MaxSnapshot: 6, MetadataOffset: uint64(len(content))}
		content = binary.LittleEndian.AppendUint32(append(content, metadata...), codec.ComputeChecksum(metadata))
		info.FileBytes = uint64(len(content))
		s.requireNoError(s.createFile(1, func(file vfs.File) error {
			_, err := file.Write(content)
			return err
		}))
		if r, err := s.openRun(info); err == nil {
			defer r.file.Close()
			_, _, _ = r.findValue(s.generateKey(true))
			_, _, _ = r.findValue(Key{snapshot: 6})
		}
	})
}
