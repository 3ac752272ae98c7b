package namespace

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func newTestNamespace(t testing.TB, objectCount int, seed uint64) *Namespace {
	t.Helper()
	n, err := New(Parameters{FormatVersion: FormatVersion, ObjectCount: objectCount, Seed: seed, ObjectBytes: DefaultObjectBytes, ManifestBytes: DefaultManifestBytes})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func checkNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestSizesFollowTheirDistributions(t *testing.T) {
	for _, objectCount := range []int{2_000_000, 60_000_000} {
		n := newTestNamespace(t, objectCount, 1)
		var sizes []int
		totalSize := 0
		for folder := range n.GetFolderCount() {
			first, end := n.GetLoadedFiles(folder)
			sizes = append(sizes, end-first)
			totalSize += end - first
		}
		slices.Sort(sizes)
		if totalSize != objectCount || sizes[0] < 1 || sizes[len(sizes)-1] > maxFolderSize {
			t.Errorf("sizes total %d of %d and range from %d to %d", totalSize, objectCount, sizes[0], sizes[len(sizes)-1])
		}
		checkNear(t, "median folder size", float64(sizes[len(sizes)/2]), 30, 0.04)
		checkNear(t, "mean folder size", float64(totalSize)/float64(len(sizes)), 50, 0.05)

		getTenantSize := func(tenant int) float64 {
			first, end := n.GetTenantFolders(tenant)
			return float64(n.firstFiles[end] - n.firstFiles[first])
		}
		for _, tenant := range []int{1, 9, n.GetTenantCount() - 1} {
			checkNear(t, fmt.Sprint("size of tenant ", tenant), getTenantSize(tenant), getTenantSize(0)/float64(tenant+1), 0.01)
		}
	}
}

func TestFoldersAreDistinctLeaves(t *testing.T) {
	n := newTestNamespace(t, 500_000, 2)
	var prefixes []string
	depthCounts := map[int]int{}
	for folder := range n.GetFolderCount() {
		prefix := n.GetFolderPrefix(folder)
		prefixes = append(prefixes, prefix)
		depthCounts[strings.Count(prefix, "/")]++
	}
	if depths := slices.Sorted(maps.Keys(depthCounts)); !slices.Equal(depths, []int{2, 3, 4, 5, 6, 7, 8}) {
		t.Errorf("depths are %v, expected 2 to 8", depths)
	}
	slices.Sort(prefixes)
	for index, prefix := range prefixes[1:] {
		if strings.HasPrefix(prefix, prefixes[index]) {
			t.Fatalf("folder %q is inside or equal to %q", prefix, prefixes[index])
		}
	}
}

func TestFileNames(t *testing.T) {
	const nameCount = 100_000
	n := newTestNamespace(t, 60_000_000, 3)
	shortest, longest, nonASCIICount := math.MaxInt, 0, 0
	for index := range nameCount {
		file := index * 600
		name := string(n.AppendFileName(nil, file))
		if parsed, isValid := n.ParseFileID(name); !isValid || parsed != file || !utf8.ValidString(name) || strings.Contains(name, "/") {
			t.Fatalf("name %q of file %d is invalid or parses as %d", name, file, parsed)
		}
		shortest, longest = min(shortest, len(name)), max(longest, len(name))
		if utf8.RuneCountInString(name) < len(name) {
			nonASCIICount++
		}
	}
	if shortest != 8 || longest != 60 {
		t.Errorf("names have %d to %d bytes, expected 8 to 60", shortest, longest)
	}
	checkNear(t, "non-ASCII share", float64(nonASCIICount)/nameCount, 0.15, 0.03)
}

func TestNotesAreZipfText(t *testing.T) {
	n := newTestNamespace(t, 10_000, 4)
	var text []byte
	for file := range 2000 {
		text = append(n.AppendNote(text, file), ' ')
	}
	wordCounts := map[string]int{}
	for word := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(string(text), ".", ""))) {
		wordCounts[word]++
	}
	counts := slices.Sorted(maps.Values(wordCounts))
	slices.Reverse(counts)
	for _, rank := range []int{2, 10, 100} {
		checkNear(t, fmt.Sprint("count of word ", rank), float64(counts[rank-1]), float64(counts[0])/float64(rank), 0.1)
	}

	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
	_, _ = writer.Write(text[:1<<20])
	_ = writer.Close()
	if ratio := float64(1<<20) / float64(compressed.Len()); ratio > 3 {
		t.Errorf("notes compress %.1f times, expected at most 3 like prose", ratio)
	}
}

func TestTextHasTheRequestedLength(t *testing.T) {
	n := newTestNamespace(t, 1000, 5)
	rapid.Check(t, func(t *rapid.T) {
		byteCount, sequence := rapid.IntRange(0, 300).Draw(t, "byteCount"), n.newSequence(labelNotes, rapid.Int().Draw(t, "index"))
		if text := n.Vocabulary.AppendText([]byte("#"), byteCount, &sequence); len(text) != 1+byteCount || text[0] != '#' || bytes.IndexByte(text, 0) >= 0 {
			t.Fatalf("text is %q, expected \"#\" and %d bytes", text, byteCount)
		}
	})
}

// A store loaded by one build must be usable by every build with the same FormatVersion.
func TestOutputIsStable(t *testing.T) {
	getDigest := func(seed uint64) string {
		n, hash := newTestNamespace(t, 5000, seed), sha256.New()
		for folder := range n.GetFolderCount() {
			first, _ := n.GetLoadedFiles(folder)
			hash.Write(n.AppendNote(n.AppendFileName([]byte(n.GetFolderPrefix(folder)), first), first))
		}
		return fmt.Sprintf("%x", hash.Sum(nil)[:8])
	}
	const expected = "9eb79d9fd0d29c41"
	if actual := getDigest(1); actual != expected {
		t.Errorf("digest is %s, expected %s; a changed output needs a new FormatVersion", actual, expected)
	}
	if getDigest(2) == expected {
		t.Error("seeds 1 and 2 give the same namespace")
	}
}

func FuzzParseFileID(f *testing.F) {
	n := newTestNamespace(f, 1000, 1)
	f.Add(string(n.AppendFileName(nil, 999)))
	f.Add("zzzzz.md")
	f.Fuzz(func(t *testing.T, name string) {
		if file, isValid := n.ParseFileID(name); isValid && !bytes.HasSuffix(n.AppendFileName(nil, file), []byte(name[len(name)-n.getMinNameBytes():])) {
			t.Fatalf("name %q parses as file %d, whose name ends differently", name, file)
		}
	})
}

func BenchmarkAppendNote(b *testing.B) {
	n := newTestNamespace(b, 1000, 1)
	b.SetBytes(DefaultObjectBytes)
	var buffer []byte
	for file := 0; b.Loop(); file++ {
		buffer = n.AppendNote(buffer[:0], file)
	}
}

func TestNamesIdentifyTheFilesOfTheLargestNamespaces(t *testing.T) {
	for _, objectCount := range []int{maxShortIDCount, maxShortIDCount + 1, MaxObjectCount} {
		n := &Namespace{Parameters: Parameters{ObjectCount: objectCount}, Vocabulary: NewVocabulary(1)}
		for file := objectCount - 1; file >= 0; file -= objectCount / 500 {
			name := string(n.AppendFileName(nil, file))
			if parsed, isValid := n.ParseFileID(name); !isValid || parsed != file || len(name) > maxNameBytes {
				t.Fatalf("file %d of %d has the name %q, which parses as %d", file, objectCount, name, parsed)
			}
		}
	}
}
