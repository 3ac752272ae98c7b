package segment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// positionIndex maps a term and a document id to positions.
type positionIndex map[string]map[uint32][]uint64

func (index positionIndex) addPosition(term string, id uint32, position uint64) {
	if index[term] == nil {
		index[term] = map[uint32][]uint64{}
	}
	index[term][id] = append(index[term][id], position)
}

type failer interface{ Fatalf(string, ...any) }

func requireNoError(t failer, err error) {
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func readIndex(s *Segment) (positionIndex, error) {
	index := positionIndex{}
	var terms TermIterator
	var postings PostingIterator
	terms.Reset(s)
	postings.Reset(s)
	for terms.Next() {
		for postings.Start(terms.Info); postings.Next(); {
			postings.StartPositions()
			for position := postings.SeekPosition(1); position != 0; position = postings.SeekPosition(position + 1) {
				index.addPosition(string(terms.Term), s.GetIDs()[postings.GetOrdinal()], position)
			}
		}
	}
	return index, errors.Join(terms.Err(), postings.Err())
}

func checkSegment(t failer, s *Segment, bodies map[uint32][]byte) {
	ids := slices.Sorted(maps.Keys(bodies))
	if !slices.Equal(s.GetDocuments().ToArray(), ids) || !slices.Equal(s.GetIDs(), ids) {
		t.Fatalf("documents %v, expected %v", s.GetIDs(), ids)
	}
	expected := positionIndex{}
	for ordinal, id := range ids {
		terms := analysis.ListTerms(bodies[id], "")
		for index, term := range terms {
			expected.addPosition(term, id, uint64(index)+1)
		}
		if actual := s.GetTokenCounts()[ordinal]; int(actual) != len(terms) {
			t.Fatalf("document %d has %d tokens, expected %d", id, actual, len(terms))
		}
	}
	actual, err := readIndex(s)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the postings differ from the bodies: %d terms, expected %d, error %v", len(actual), len(expected), err)
	}
	var terms TermIterator
	var postings PostingIterator
	terms.Reset(s)
	postings.Reset(s)
	for term, documents := range expected {
		info := terms.Find([]byte(term))
		if int(info.DocumentCount) != len(documents) || terms.Find([]byte(term+"!")).DocumentCount != 0 {
			t.Fatalf("Find(%q) has %d documents, expected %d", term, info.DocumentCount, len(documents))
		}
		postings.Start(info)
		for target := 0; target < len(ids); target += 1 + 2*target {
			distance := slices.IndexFunc(ids[target:], func(id uint32) bool { return documents[id] != nil })
			if postings.Seek(uint32(target)) != (distance >= 0) {
				t.Fatalf("term %q: Seek(%d) has the wrong result", term, target)
			}
			if distance >= 0 {
				positions := documents[ids[target+distance]]
				if postings.StartPositions(); int(postings.GetFrequency()) != len(positions) || postings.SeekPosition(1) != positions[0] {
					t.Fatalf("term %q: Seek(%d) reached a wrong posting", term, target)
				}
			}
		}
	}
}

// generateBody returns words of skewed frequency, many with long common prefixes.
func generateBody(random *rand.Rand, wordCount int) (body []byte) {
	for range wordCount {
		number := random.IntN(1 << random.IntN(11))
		body = fmt.Appendf(body, "%s%d ", []string{"w", "", "sevench", "commonprefixof20bytes", "ü"}[number%5], number)
	}
	return body
}

func buildSegment(t failer, bodies map[uint32][]byte) *Segment {
	writer := NewWriter()
	for _, id := range slices.Sorted(maps.Keys(bodies)) {
		writer.AddBytes(id, bodies[id], "")
	}
	s, err := writer.Finish()
	requireNoError(t, err)
	return s
}

func generateBodies(documentCount, wordCount int) map[uint32][]byte {
	random, bodies := rand.New(rand.NewPCG(1, 2)), map[uint32][]byte{}
	for id := range documentCount {
		bodies[uint32(id)+1] = generateBody(random, wordCount)
	}
	return bodies
}

func TestMergeEqualsModel(t *testing.T) {
	writer := NewWriter()
	rapid.Check(t, func(t *rapid.T) {
		random, fs := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), vfs.NewMem()
		inputs := make([]*Segment, rapid.IntRange(1, 5).Draw(t, "inputCount"))
		runLength, keptPercent := 1<<random.IntN(9), random.IntN(120)
		keep, kept := roaring.New(), map[uint32][]byte{}
		for index := range inputs {
			bodies := map[uint32][]byte{}
			for sequence := range random.IntN(1 << random.IntN(11)) {
				id := uint32((sequence/runLength*len(inputs)+index)*runLength+sequence%runLength)*97 + 1
				bodies[id] = generateBody(random, random.IntN(1<<random.IntN(6)))
				writer.AddBytes(id, bodies[id], "")
				if random.IntN(100) < keptPercent {
					keep.Add(id)
					kept[id] = bodies[id]
				}
			}
			s, err := writer.Finish()
			requireNoError(t, err)
			if path := fmt.Sprint(index); random.IntN(2) == 0 {
				requireNoError(t, s.WriteFile(fs, path))
				s, err = Open(fs, path)
				requireNoError(t, err)
			}
			checkSegment(t, s, bodies)
			inputs[index] = s
		}
		merged, err := Merge(context.Background(), inputs, keep, MergeOutput{FS: fs, Path: []string{"", "merged"}[random.IntN(2)]})
		requireNoError(t, err)
		checkSegment(t, merged, kept)
	})
}

func TestSpillIndexesWholeDocuments(t *testing.T) {
	random, errRead := rand.New(rand.NewPCG(3, 4)), errors.New("injected read error")
	bodies := map[uint32][]byte{
		1: generateBody(random, 10), 2: generateBody(random, 60_000), 3: generateBody(random, 10),
		// More runs than maxRunCount.
		5: bytes.Repeat(append(bytes.Repeat([]byte("a "), 500), bytes.Repeat([]byte{' '}, 15_000)...), 5*maxRunCount),
	}
	for _, hasDirectory := range []bool{true, false} {
		fs, writer := vfs.NewMem(), NewWriter()
		if writer.spillBytes = 1000; hasDirectory {
			writer.SetSpill(fs, "absent/spill")
		}
		for id := uint32(1); id <= 6; id++ {
			failing := io.MultiReader(bytes.NewReader(generateBody(random, int(id%2)*40_000)), iotest.ErrReader(errRead))
			if err := writer.AddDocument(id, failing, ""); !errors.Is(err, errRead) {
				t.Fatalf("AddDocument(%d): error %v, expected the read error", id, err)
			}
			if body, isPresent := bodies[id]; isPresent {
				requireNoError(t, writer.AddDocument(id, bytes.NewReader(body), ""))
			}
			if memoryBytes := writer.GetMemoryBytes(); memoryBytes > 1<<20 {
				t.Fatalf("the writer holds %d bytes", memoryBytes)
			}
		}
		s, err := writer.Finish()
		requireNoError(t, err)
		if s.IsTemporary() != hasDirectory {
			t.Fatalf("IsTemporary is %v, expected %v", s.IsTemporary(), hasDirectory)
		}
		checkSegment(t, s, bodies)
		requireNoError(t, s.WriteFile(fs, "copy"))
		s.Release()
		if names, _ := fs.List("absent/spill"); len(names) > 0 {
			t.Fatalf("spill files %q remain", names)
		}
		s, err = Open(fs, "copy")
		requireNoError(t, err)
		checkSegment(t, s, bodies)
	}
}

func TestWriterErrorsAreReportedByFinish(t *testing.T) {
	writer := NewWriter()
	writer.AddBytes(2, nil, "")
	writer.AddBytes(2, nil, "")
	if _, err := writer.Finish(); err == nil {
		t.Error("Finish accepted a repeated id")
	}
	writer.spillBytes = 1000
	writer.SetSpill(errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected), "spill")
	writer.AddBytes(1, []byte(strings.Repeat("a ", 100_000)), "")
	if _, err := writer.Finish(); err == nil {
		t.Error("Finish ignored a failed spill")
	}
	s, err := writer.Finish()
	requireNoError(t, err)
	checkSegment(t, s, nil)
}

func TestFailedMergeLeavesNoFile(t *testing.T) {
	fs, s, errThrottle := vfs.NewMem(), buildSegment(t, generateBodies(100, 50)), errors.New("injected throttle error")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Merge(canceled, []*Segment{s}, nil, MergeOutput{FS: fs, Path: "a"}); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
	if _, err := Merge(t.Context(), []*Segment{s}, nil, MergeOutput{FS: fs, Path: "b", Throttle: func(int) error { return errThrottle }}); !errors.Is(err, errThrottle) {
		t.Errorf("error %v, expected that of Throttle", err)
	}
	if _, err := Merge(t.Context(), []*Segment{s, s}, nil, MergeOutput{FS: fs, Path: "c"}); err == nil {
		t.Error("Merge accepted overlapping inputs")
	}
	if names, err := fs.List(""); err != nil || len(names) > 0 {
		t.Errorf("files %q remain, error %v", names, err)
	}
}

func TestLastReleaseCallsOnRelease(t *testing.T) {
	s, callCount := buildSegment(t, nil), 0
	s.SetOnRelease(func() { callCount++ })
	s.Retain()
	for expected := range 2 {
		if s.Release(); callCount != expected {
			t.Fatalf("%d calls after %d releases, expected %d", callCount, expected+1, expected)
		}
	}
}
