package bindings

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/paging"
	"github.com/palisade-docs/quire/internal/index/paging/pagingtest"
)

// selectCache returns nil for an even seed, and otherwise a cache that evicts most pages.
func selectCache(seed uint64) *paging.Cache {
	if seed%2 == 0 {
		return nil
	}
	return pagingtest.NewCache(512 << 10)
}

// model is the expected state at one version.
type model map[string]Binding

func (m model) listBindings(keyRange keyspace.Range) (listed []Binding) {
	for key, binding := range m {
		if keyRange.Contains(key) {
			listed = append(listed, binding)
		}
	}
	slices.SortFunc(listed, func(a, b Binding) int { return strings.Compare(a.Key, b.Key) })
	return listed
}

// generator produces changes and tracks their effect.
type generator struct {
	random       *rand.Rand
	padding      string
	version      uint64
	state        model
	nextDocument uint32
}

func newGenerator(seed uint64) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), padding: strings.Repeat("p", []int{0, 20, 1000}[seed%3]), version: 1, state: model{}}
}

func (g *generator) drawKey() string {
	directory := []string{"", "a/", "a/b/", "a/b", "a/b/é/", "a0/", "report/"}[g.random.IntN(7)]
	number := g.random.IntN(1500)
	return fmt.Sprintf("%s%d%s%s", directory, number, g.padding[:number%2*len(g.padding)], []string{".pdf", "/x", "/", "-report.md"}[number%4])
}

func (g *generator) drawRange() keyspace.Range {
	switch g.random.IntN(3) {
	case 0:
		return keyspace.FullRange
	case 1:
		return keyspace.NewPrefixRange([]string{"a", "a/", "a/b/", "1", "z"}[g.random.IntN(5)])
	}
	return keyspace.Range{Start: g.drawKey(), End: g.drawKey()}
}

// generateCommit deletes the keys of deletedRange, and then writes writeCount random keys.
func (g *generator) generateCommit(deletedRange keyspace.Range, writeCount int) (changes []Change) {
	g.version += 1 + g.random.Uint64N(2)
	for _, binding := range g.state.listBindings(deletedRange) {
		changes = append(changes, Change{Binding: Binding{Key: binding.Key, Version: g.version}, IsDelete: true})
	}
	for range writeCount {
		g.nextDocument += 1 + g.random.Uint32N(40)
		document := []uint32{0, g.nextDocument, 1 + g.random.Uint32N(50), g.random.Uint32()}[g.random.IntN(4)]
		binding := Binding{Key: g.drawKey(), Version: g.version, Size: g.random.Uint64N(1 << g.random.IntN(36)), Document: document}
		binding.WriteTimeMs, binding.Attributes = binding.Size*0x9e3779b97f4a7c15>>(64-timeBits), binding.Key[:binding.Size%uint64(len(binding.Key))]
		changes = append(changes, Change{Binding: binding, IsDelete: g.random.IntN(4) == 0})
	}
	for _, change := range changes {
		if g.state[change.Key] = change.Binding; change.IsDelete {
			delete(g.state, change.Key)
		}
	}
	return changes
}

func scanBindings(set *Set, version uint64, keyRange keyspace.Range) (scanned []Binding) {
	set.Scan(version, keyRange, func(binding Binding) bool {
		binding.Key = strings.Clone(binding.Key)
		scanned = append(scanned, binding)
		return true
	})
	return scanned
}

func checkView(t *testing.T, set *Set, version uint64, keyRange keyspace.Range, state model) {
	t.Helper()
	expected := state.listBindings(keyRange)
	if actual := scanBindings(set, version, keyRange); !slices.Equal(actual, expected) {
		t.Fatalf("scan of %.60s at version %d differs: %d bindings; expected %d", keyRange, version, len(actual), len(expected))
	}
	var totals Totals
	keyCounts := map[uint32]uint32{}
	for _, binding := range expected {
		totals = Totals{Count: totals.Count + 1, Bytes: totals.Bytes + binding.Size}
		keyCounts[binding.Document]++
	}
	delete(keyCounts, 0)
	view := set.GetView(version, keyRange)
	if view.GetTotals() != totals {
		t.Fatalf("totals at version %d are %v; expected %v", version, view.GetTotals(), totals)
	}
	actualCounts := map[uint32]uint32{}
	for _, document := range view.BuildDocumentBitmap().ToArray() {
		if view.GetDocuments().Documents.Contains(document) {
			actualCounts[document] = 1 + view.GetDocuments().ExtraCounts[document]
		}
	}
	if view.GetDocuments().Documents.GetCount() != uint64(len(keyCounts)) || !maps.Equal(actualCounts, keyCounts) {
		t.Fatalf("key counts of the documents at version %d differ", version)
	}
	text := []string{"**/*.pdf", "**/*127-report*", "a/**/{77,1003}*", "**/report/1?/", "*/*/x"}[version%5]
	pattern, _ := glob.Compile(text)
	var matches []Binding
	err := view.VisitMatches(context.Background(), "", pattern, func(entry Entry) bool {
		matches = append(matches, entry.GetBinding())
		return true
	})
	matcher := pattern.NewMatcher()
	expected = slices.DeleteFunc(expected, func(binding Binding) bool {
		directory, name := splitKey(binding.Key)
		return !matcher.SetDirectory([]byte(directory)) || !matcher.MatchName([]byte(name))
	})
	if err != nil || !slices.Equal(matches, expected) {
		t.Fatalf("%q at version %d has %d matches, error %v; expected %d", text, version, len(matches), err, len(expected))
	}
}

func TestSetEqualsModelAtEveryVersion(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGenerator(seed)
			sets, states := []*Set{NewLoader(selectCache(seed), 1).Finish()}, map[uint64]model{1: {}}
			for range 25 {
				var changes []Change
				for range g.random.IntN(4) {
					var deletedRange keyspace.Range
					if g.random.IntN(8) == 0 {
						deletedRange = g.drawRange()
					}
					previous := g.version
					changes = append(changes, g.generateCommit(deletedRange, 1<<g.random.IntN(13))...)
					states[g.version-1], states[g.version] = states[previous], maps.Clone(g.state)
				}
				sets = append(sets, sets[len(sets)-1].Apply(changes, g.version))
			}
			// Every Set is checked after all its successors exist.
			for _, set := range sets {
				from, through := set.GetInterval()
				documents := roaring.New()
				for version := from; version <= through; version++ {
					checkView(t, set, version, g.drawRange(), states[version])
					for _, binding := range states[version] {
						documents.Add(binding.Document)
					}
				}
				if documents.Remove(0); !roaring.AndNot(documents, set.CollectDocuments()).IsEmpty() {
					t.Fatalf("CollectDocuments lacks documents of [%d, %d]", from, through)
				}
				leafBytes := int64(0)
				set.GetView(through, keyspace.FullRange).visitRecords("", func(leaf *node, _, _ int) bool { leafBytes += leaf.getMemoryBytes(); return true })
				if set.treeBytes != leafBytes {
					t.Fatalf("treeBytes is %d; the leaves have %d", set.treeBytes, leafBytes)
				}
			}
		})
	}
}

func TestCollectDocumentsOmitsUnboundDocuments(t *testing.T) {
	set := NewLoader(nil, 1).Finish()
	for version := uint64(2); version < 10; version++ {
		set = set.Apply([]Change{{Binding: Binding{Key: "manifest", Version: version, Document: uint32(version)}}}, version)
	}
	if actual := set.CollectDocuments().ToArray(); !slices.Equal(actual, []uint32{8, 9}) {
		t.Fatalf("documents are %v; expected [8 9]", actual)
	}
}

func TestConcurrentLineagesAreIndependent(t *testing.T) {
	base := newGenerator(1)
	shared := NewLoader(selectCache(1), 1).Finish().Apply(base.generateCommit(keyspace.Range{}, 3000), base.version)
	var writers sync.WaitGroup
	for seed := range uint64(3) {
		writers.Go(func() {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				g, set := newGenerator(seed), shared
				g.version, g.state = base.version, maps.Clone(base.state)
				for range 5 {
					set = set.Apply(g.generateCommit(keyspace.Range{}, 200), g.version)
					checkView(t, set, g.version, keyspace.FullRange, g.state)
					checkView(t, shared, base.version, keyspace.FullRange, base.state)
				}
			})
		})
	}
	writers.Wait()
}

func encodeSample(t testing.TB, writeCount int) (*generator, []byte) {
	g := newGenerator(1)
	var encoded bytes.Buffer
	if err := NewLoader(nil, 1).Finish().Apply(g.generateCommit(keyspace.Range{}, writeCount), g.version).Encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return g, encoded.Bytes()
}

func TestEncodingRoundTrips(t *testing.T) {
	for _, writeCount := range []int{0, 1, 20_000} {
		g, encoded := encodeSample(t, writeCount)
		source := bytes.NewReader(append(encoded, "trailer"...))
		set, err := decodeAll(source)
		if err != nil || source.Len() != len("trailer") {
			t.Fatalf("Decode returned %v and left %d bytes", err, source.Len())
		}
		checkView(t, set, g.version, keyspace.FullRange, g.state)
		set = set.Apply(g.generateCommit(g.drawRange(), 500), g.version)
		checkView(t, set, g.version, keyspace.FullRange, g.state)
	}
}

func TestDecodeDetectsDamage(t *testing.T) {
	_, encoded := encodeSample(t, 20)
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			if _, err := decodeAll(bytes.NewReader(damaged)); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at offset %d returned %v; expected ErrCorrupt", offset, err)
			}
		}
	}
}

// FuzzDecode wraps its inputs in valid blocks, so that they get past the checksums.
func FuzzDecode(f *testing.F) {
	f.Add([]byte{formatVersion, 5, 1}, appendBinding(nil, "", &Binding{Key: "a/b", Version: 3, Size: 4, Document: 5}))
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		var encoded []byte
		var checksum uint32
		for _, block := range [][]byte{header, payload} {
			block = append(binary.LittleEndian.AppendUint32(nil, uint32(len(block))), block...)
			checksum = codec.UpdateChecksum(checksum, block)
			encoded = binary.LittleEndian.AppendUint32(append(encoded, block...), checksum)
		}
		if set, err := decodeAll(bytes.NewReader(encoded)); err == nil && uint64(len(scanBindings(set, set.through, keyspace.FullRange))) != set.GetCount() {
			t.Fatal("the scan disagrees with GetCount")
		}
	})
}

func decodeAll(source io.Reader) (*Set, error) {
	return Decode(nil, source, keyspace.FullRange, func() error { return nil })
}
