package certifier

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

func generateLargeEntry(random *rand.Rand, version uint64) []byte {
	records := make([]Record, 300+random.IntN(maxPreparedRecordCount))
	for index := range records {
		records[index] = newGeneratedRecord(version-min(random.Uint64N(500), version-1), random.Uint64N(1000))
		records[index].ReadKeys = []string{fmt.Sprintf("folder-%d/file-%d", random.IntN(100), random.IntN(10))}
		records[index].WriteKeys = []string{fmt.Sprintf("folder-%d/file-%d", random.IntN(100), random.IntN(10))}
	}
	return encodeRecords(1, records...)
}

func TestPrepareChangesNoResult(t *testing.T) {
	prepared, control, random := newTestVoter(t, nil), newTestVoter(t, nil), rand.New(rand.NewPCG(1, 2))
	for range 50 {
		index, version := control.GetWatermarks().LogIndex+1, control.GetVersion()
		entry := generateLargeEntry(random, version)
		// A new leader may replace entries at this index and above it.
		for range random.IntN(3) {
			prepared.Prepare(index+random.Uint64N(2), generateLargeEntry(random, version))
		}
		if random.IntN(4) > 0 {
			prepared.Prepare(index, entry)
		}
		if !reflect.DeepEqual(prepared.applyAt(index, entry), control.applyAt(index, entry)) {
			t.Fatalf("entry %d has another result after Prepare", index)
		}
	}
}

func compressEntry(entry []byte) []byte {
	entryTime, _, payload := splitEntry(entry)
	return StampEntry(entryTime, CompressBody(entry[len(entry)-len(payload)-1:]))
}

func TestCompressionChangesNoResult(t *testing.T) {
	subject, control, random := newTestVoter(t, nil), newTestVoter(t, nil), rand.New(rand.NewPCG(3, 4))
	for range 20 {
		index, entry := control.GetWatermarks().LogIndex+1, generateLargeEntry(random, control.GetVersion())
		compressed := compressEntry(entry)
		if plain, err := decompressEntry(compressed); err != nil || !bytes.Equal(plain, entry) || len(compressed) >= len(entry) {
			t.Fatalf("an entry of %d bytes was compressed to %d and decompressed to %d; error: %v", len(entry), len(compressed), len(plain), err)
		}
		if random.IntN(2) > 0 {
			subject.Prepare(index, compressed)
		}
		if !reflect.DeepEqual(subject.applyAt(index, compressed), control.applyAt(index, entry)) {
			t.Fatalf("entry %d has another result after CompressBody", index)
		}
	}
}

func FuzzDecodeCompressedEntry(f *testing.F) {
	f.Add(compressEntry(generateLargeEntry(rand.New(rand.NewPCG(5, 6)), 1)))
	f.Fuzz(func(t *testing.T, entry []byte) {
		first, firstErr := DecodeEntry(entry)
		if second, secondErr := DecodeEntry(entry); (firstErr == nil) != (secondErr == nil) || !reflect.DeepEqual(first, second) {
			t.Errorf("two decodings of one entry differ; errors: %v and %v", firstErr, secondErr)
		}
	})
}
