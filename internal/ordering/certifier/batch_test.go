package certifier

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestMergedBodiesKeepEachRecordAndItsBundle(t *testing.T) {
	runGenerator := rapid.Custom(func(t *rapid.T) Run {
		return Run{
			Ref:        object.BatchRef{GroupID: rapid.Uint64Range(0, 1).Draw(t, "group"), BatchID: rapid.Uint64Range(0, 1).Draw(t, "batch")},
			FirstIndex: rapid.Uint32Range(0, 1<<20).Draw(t, "index"),
			Records:    rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 200), 0, 3).Draw(t, "records"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		var bodies [][]byte
		expected := Batch{Records: []EncodedRecord{}, Locations: []BundleLocation{}}
		for _, runs := range rapid.SliceOfN(rapid.SliceOfN(runGenerator, 0, 4), 1, 4).Draw(t, "bodies") {
			previousCount := len(expected.Records)
			for _, run := range runs {
				for offset, record := range run.Records {
					expected.Records = append(expected.Records, record)
					expected.Locations = append(expected.Locations, BundleLocation{run.Ref, run.FirstIndex + uint32(offset)})
				}
			}
			body := EncodeRuns(runs...)
			if count, isValid := CountRecords(body); !isValid || count != len(expected.Records)-previousCount {
				t.Fatalf("CountRecords returned %d and %v for %v", count, isValid, runs)
			}
			// A truncated body would consume the start of the next one.
			if _, isValid := CountRecords(body[:len(body)-1]); isValid {
				t.Fatalf("CountRecords accepted a truncation of %v", runs)
			}
			bodies = append(bodies, body)
		}
		if actual, err := DecodeEntry(StampEntry(EntryTime{}, MergeBodies(bodies))); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}

func TestBodyThatWouldInheritABatchIsRefused(t *testing.T) {
	if _, isValid := CountRecords([]byte{bodyKindRecords, 0, 1, 'r'}); isValid {
		t.Error("CountRecords accepted a first record without a batch")
	}
}

func TestSingleBatchBodyKeepsTheIndexesOfItsPlaceholders(t *testing.T) {
	body := []byte{bodyKindSingleBatch, 7, 9, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1, 'r'}
	batch, err := DecodeEntry(StampEntry(EntryTime{}, body))
	requireNoError(t, err)
	requireEqual(t, "record", string(batch.Records[1]), "r")
	requireEqual(t, "location", batch.Locations[1], BundleLocation{object.BatchRef{GroupID: 7, BatchID: 9}, 1})
}
