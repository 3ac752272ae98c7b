package conflict

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func newKeyList(keys [][]byte) *KeyList {
	var list KeyList
	list.Assign(keys)
	return &list
}

// keyGenerator draws from a small alphabet, so that keys are often prefixes of each other, or from
// all bytes, so that nodes have many children.
type keyGenerator struct {
	*rand.Rand
	alphabet string
}

func (g keyGenerator) generateKey(minLength int) []byte {
	var key []byte
	for range minLength + g.IntN(6) {
		switch choice := g.IntN(50); {
		case choice == 0:
			key = append(key, bytes.Repeat([]byte("x"), 20*g.IntN(4)+1)...)
		case choice == 1:
			key = append(key, bytes.Repeat([]byte("/"), maxFolderDepth-2)...)
		case g.alphabet == "":
			key = append(key, byte(g.Uint32()))
		default:
			key = append(key, g.alphabet[g.IntN(len(g.alphabet))])
		}
	}
	return key
}

func (g keyGenerator) generateKeys() [][]byte {
	keys := make([][]byte, g.IntN(8))
	prefix := g.generateKey(0)
	for index := range keys {
		keys[index] = slices.Concat(prefix[:g.IntN(2)*len(prefix)], g.generateKey(1))
	}
	if g.IntN(4) > 0 {
		slices.SortFunc(keys, bytes.Compare)
	}
	return keys
}

func (g keyGenerator) generateRange() (start, end []byte) {
	prefix := g.generateKey(0)
	if g.IntN(3) == 0 {
		return slices.Concat(prefix, []byte("/")), slices.Concat(prefix, []byte("0"))
	}
	prefix = prefix[:g.IntN(len(prefix)+1)]
	return slices.Concat(prefix, g.generateKey(0)), slices.Concat(prefix, g.generateKey(0))
}

func TestHistoryMatchesBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := keyGenerator{
			Rand:     rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			alphabet: rapid.SampledFrom([]string{"a/", "./0", "\x00./0a\xff", ""}).Draw(t, "alphabet"),
		}
		history := NewHistory(maxGenerationBytes)
		history.limits = limits{
			generationKeyCount: rapid.SampledFrom([]int{10_000, 200, 20}).Draw(t, "generationKeyCount"),
			generationBytes:    rapid.SampledFrom([]int{maxGenerationBytes, 256 << 10}).Draw(t, "generationBytes"),
			// Two arena pages are 128 KiB, so 120 KiB alternates between the folders and the overflow tree.
			baseFolderBytes: rapid.SampledFrom([]int{1 << 20, 120 << 10, -1 << 20}).Draw(t, "baseFolderBytes"),
			pendingCount:    rapid.SampledFrom([]int{4096, 20, 3, 0}).Draw(t, "pendingCount"),
			scanCount:       rapid.SampledFrom([]int{256, 4, 0}).Draw(t, "scanCount"),
		}
		lastWrites := map[string]uint64{}
		version, floor := uint64(1), uint64(1)
		for range 400 {
			version += 1 + uint64(generator.IntN(200)/199)<<32
			keys := generator.generateKeys()
			history.QueuePrefetch(newKeyList(keys))
			history.Prefetch()
			history.Add(newKeyList(keys), version)
			for _, key := range keys {
				lastWrites[string(key)] = version
			}
			if generator.IntN(100) == 0 {
				floor = max(floor, version-min(version, generator.Uint64N(200)))
				history.Trim(floor)
			}
			for range generator.IntN(4) {
				snapshot := version - generator.Uint64N(1+min(version-floor, 1<<generator.IntN(34), 4<<(5*generator.IntN(8))))
				checkAgainstBruteForce(t, history, generator, lastWrites, snapshot)
			}
		}
	})
}

func checkAgainstBruteForce(t *rapid.T, history *History, generator keyGenerator, lastWrites map[string]uint64, snapshot uint64) {
	keys := generator.generateKeys()
	expectedIndex := slices.IndexFunc(keys, func(key []byte) bool { return lastWrites[string(key)] > snapshot })
	if index := history.FindWrittenKey(newKeyList(keys), snapshot); index != expectedIndex {
		t.Fatalf("FindWrittenKey(%q, %d) = %d, expected %d", keys, snapshot, index, expectedIndex)
	}
	start, end := generator.generateRange()
	expected := false
	for key, version := range lastWrites {
		expected = expected || version > snapshot && string(start) <= key && key < string(end)
	}
	if actual := history.IsRangeWritten(start, end, snapshot); actual != expected {
		t.Fatalf("IsRangeWritten(%q, %q, %d) = %t, expected %t", start, end, snapshot, actual, expected)
	}
}

// One commit overflows chunks, pending lists and folder tables.
func TestLargeCommit(t *testing.T) {
	var keys [][]byte
	for index := range 20_000 {
		keys = append(keys, fmt.Appendf(nil, "flat/%06d%s", 2*index, strings.Repeat("x", index%2*1000)), fmt.Appendf(nil, "nested/%06d/file", 2*index))
	}
	slices.SortFunc(keys, bytes.Compare)
	history := NewHistory(maxGenerationBytes)
	history.Add(newKeyList(keys), 2)
	for index, key := range keys {
		successor := append(slices.Clone(key), 0)
		if history.FindWrittenKey(newKeyList([][]byte{successor, key}), 1) != 1 || !history.IsRangeWritten(key[:len(key)-1], successor, 1) {
			t.Fatalf("the write of key %.20q was missed", key)
		}
		if index+1 < len(keys) && history.IsRangeWritten(successor, keys[index+1], 1) {
			t.Fatalf("the gap after key %.20q is reported as written", key)
		}
	}
}

func TestMemoryFollowsTheFloor(t *testing.T) {
	const windowVersions = 5000
	history := NewHistory(maxGenerationBytes)
	generator := keyGenerator{Rand: rand.New(rand.NewPCG(1, 0))}
	var version uint64
	var windowBytes int
	for version = 1; version < 20*windowVersions; version++ {
		history.Add(newKeyList(generator.generateKeys()), version)
		history.Trim(max(version, windowVersions) - windowVersions)
		if version == windowVersions {
			windowBytes = history.GetMemoryBytes()
		} else if version > windowVersions && history.GetMemoryBytes() > 3*windowBytes {
			t.Fatalf("history has %d bytes at version %d, and one window has %d", history.GetMemoryBytes(), version, windowBytes)
		}
	}
	history.Trim(version)
	if actual := history.GetMemoryBytes(); actual != 0 {
		t.Fatalf("idle history has %d bytes, expected 0", actual)
	}
}

func TestSharedPrefixesTakeNoMemoryForEachKey(t *testing.T) {
	const keyCount, maxBytesPerKey = 20_000, 400
	longName := strings.Repeat("n", 960)
	for name, format := range map[string]string{
		"deep keys":               "%05d" + strings.Repeat("/a", 15),
		"deep keys in long paths": longName + "/%05d" + strings.Repeat("/a", 15),
		"folders in long paths":   longName + "/%05d/a",
	} {
		history := NewHistory(maxGenerationBytes)
		for index := range keyCount {
			history.Add(newKeyList([][]byte{fmt.Appendf(nil, format, index)}), uint64(2+index/100))
		}
		if actual := history.GetMemoryBytes() / keyCount; actual > maxBytesPerKey {
			t.Errorf("%s take %d bytes each, expected at most %d", name, actual, maxBytesPerKey)
		}
	}
}

// A record of 64 ranges is checked in the certifier's serial stage, where all commits wait for it. The growth
// of the tree measures that work without a clock: 5 MiB take about the 25 ms that one record may use.
func TestRangesOfOneOrdinaryRecordIndexABoundedNumberOfWrites(t *testing.T) {
	const rangeCount, namesPerFolder, snapshot, maxInsertedBytes = 64, 1000, 1, 5 << 20
	for suffix, depth := range map[string]int{"": 16, "/child": 6} {
		history := NewHistory(1 << 30)
		var starts [rangeCount][]byte
		for rangeIndex := range rangeCount {
			prefix := fmt.Sprintf("%02d/", rangeIndex)
			for range depth {
				keys := make([][]byte, namesPerFolder)
				for index := range keys {
					keys[index] = fmt.Appendf(nil, "%sa%04d%s", prefix, index, suffix)
				}
				history.Add(newKeyList(keys), snapshot+1)
				prefix += "m/"
			}
			starts[rangeIndex] = []byte(prefix)
		}
		initialBytes := history.GetMemoryBytes()
		for rangeIndex, start := range starts {
			if end := fmt.Appendf(nil, "%02d/z", rangeIndex); history.IsRangeWritten(start, end, snapshot) {
				t.Fatalf("IsRangeWritten(%q, %q) = true, expected false", start, end)
			}
		}
		if insertedBytes := history.GetMemoryBytes() - initialBytes; insertedBytes > maxInsertedBytes {
			t.Errorf("%d range checks inserted %d bytes into the tree for suffix %q, expected at most %d", rangeCount, insertedBytes, suffix, maxInsertedBytes)
		}
	}
}
