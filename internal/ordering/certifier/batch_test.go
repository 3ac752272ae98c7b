package certifier

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestSplitAndMergedBodiesKeepEachRecordAndItsBundle(t *testing.T) {
	chainGenerator := rapid.Custom(func(t *rapid.T) Run {
		run := Run{
			Ref:        object.BatchRef{GroupID: rapid.Uint64Range(0, 1).Draw(t, "group"), BatchID: rapid.Uint64Range(0, 1).Draw(t, "batch")},
			FirstIndex: rapid.Uint32Range(0, 1<<20).Draw(t, "index"),
			Records:    rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 200), 1, 3).Draw(t, "records"),
		}
		for index, record := range run.Records {
			if record[0] = flagHasCopies; index > 0 {
				EncodedRecord(record).MarkChained()
			}
		}
		return run
	})
	rapid.Check(t, func(t *rapid.T) {
		var merged []Run
		expected := Batch{Records: []EncodedRecord{}, Locations: []BundleLocation{}}
		for _, runs := range rapid.SliceOfN(rapid.SliceOfN(chainGenerator, 1, 4), 1, 4).Draw(t, "bodies") {
			body := EncodeRuns(runs...)
			chains, isValid := SplitChains(body)
			if !isValid || !reflect.DeepEqual(chains, runs) {
				t.Fatalf("SplitChains returned %v and %v for %v", chains, isValid, runs)
			}
			if _, isValid := SplitChains(body[:len(body)-1]); isValid {
				t.Fatalf("SplitChains accepted a truncation of %v", runs)
			}
			for index, run := range runs {
				if rapid.Bool().Draw(t, "is removed") {
					continue
				}
				for offset, record := range run.Records {
					expected.Records = append(expected.Records, record)
					expected.Locations = append(expected.Locations, BundleLocation{run.Ref, run.FirstIndex + uint32(offset)})
				}
				merged = append(merged, chains[index])
			}
		}
		if actual, err := DecodeEntry(StampEntry(EntryTime{}, EncodeRuns(merged...))); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}

func TestBodyThatWouldChangeItsMeaningInAnEntryIsRefused(t *testing.T) {
	first, chained := []byte{flagHasCopies}, []byte{flagHasCopies | flagIsBulk}
	for name, body := range map[string][]byte{
		"first record without a batch": {bodyKindRecords, 0, 1, 'r'},
		"chained first record":         EncodeRuns(Run{Records: [][]byte{chained}}),
		"chain with a gap":             EncodeRuns(Run{Records: [][]byte{first}}, Run{FirstIndex: 2, Records: [][]byte{chained}}),
	} {
		if _, isValid := SplitChains(body); isValid {
			t.Errorf("SplitChains accepted a %s", name)
		}
	}
}

func TestSingleBatchBodyKeepsTheIndexesOfItsPlaceholders(t *testing.T) {
	body := []byte{bodyKindSingleBatch, 7, 9, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1, 'r'}
	batch, err := DecodeEntry(StampEntry(EntryTime{}, body))
	requireNoError(t, err)
	requireEqual(t, "record", string(batch.Records[1]), "r")
	requireEqual(t, "location", batch.Locations[1], BundleLocation{object.BatchRef{GroupID: 7, BatchID: 9}, 1})
}
