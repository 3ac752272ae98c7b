package certifier

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

func convertToStrings(keys [][]byte) []string {
	var converted []string
	for _, key := range keys {
		converted = append(converted, string(key))
	}
	return converted
}

func collectWriteKeys(record EncodedRecord) []string {
	var keys []string
	record.VisitWriteKeys(func(key []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return keys
}

func (d *decodedRecord) listWriteKeys() []string {
	keys := convertToStrings(d.writeKeys)
	if d.large != nil {
		cursor := d.large.newCursor(sectionWriteKeys)
		for index := range d.large.getWriteCount() {
			keys = append(keys, string(cursor.seekKey(index)))
		}
	}
	return keys
}

func TestRecordRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := newModel().generateRecord(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
		record.IsResolve, record.BundleHash = false, object.HashBundle([]byte("bundle"))
		batch, err := DecodeEntry(encodeRecords(7, record))
		requireNoError(t, err)
		requireEqual(t, "batch reference", batch.Locations[0].Batch, object.BatchRef{GroupID: 1, BatchID: 2})
		requireEqual(t, "bundle hash", batch.Records[0].GetBundleHash(), record.BundleHash)

		var decoded decodedRecord
		decoded.decode(batch.Records[0])
		requireEqual(t, "isMalformed", decoded.isMalformed, false)
		requireEqual(t, "id", decoded.id, record.ID)
		var bounds []string
		for _, readRange := range record.ReadRanges {
			bounds = append(bounds, readRange.Start, readRange.End)
		}
		actual := [][]string{collectWriteKeys(batch.Records[0]), convertToStrings(decoded.writeKeys), sortDistinct(convertToStrings(decoded.readKeys)), convertToStrings(decoded.rangeBounds)}
		requireEqual(t, "keys", fmt.Sprintf("%q", actual), fmt.Sprintf("%q", [][]string{record.WriteKeys, record.WriteKeys, record.ReadKeys, bounds}))
	})
}

func TestReadsOfWrittenKeysAddNoBytes(t *testing.T) {
	folder := strings.Repeat("folder/", 8)
	record := Record{WriteKeys: []string{"elsewhere/a", folder + "a", folder + "b"}}
	blindBytes := len(AppendRecord(nil, &record))
	record.ReadKeys = record.WriteKeys
	requireEqual(t, "record size with reads", len(AppendRecord(nil, &record)), blindBytes)
	record.ReadRanges = []keyspace.Range{keyspace.NewPrefixRange(folder)}
	requireEqual(t, "record size with a listing", len(AppendRecord(nil, &record)), blindBytes+6)
}

func TestMovedNamesAreStoredOnce(t *testing.T) {
	for _, fileCount := range []int{6, 5000} {
		var sources, destinations []string
		for index := range fileCount {
			name := fmt.Sprintf("%x.md", object.HashBundle([]byte(fmt.Sprint(index))))
			sources, destinations = append(sources, "inbox/"+name), append(destinations, "archive/2024/"+name)
		}
		record := Record{WriteKeys: sortDistinct(slices.Concat(sources, destinations))}
		// The prefix shows that copies are relative to their record.
		encoded := EncodedRecord(AppendRecord([]byte("prefix"), &record)[len("prefix"):])
		var decoded decodedRecord
		decoded.decode(encoded)
		if !slices.Equal(decoded.listWriteKeys(), record.WriteKeys) || !slices.Equal(collectWriteKeys(encoded), record.WriteKeys) {
			t.Fatalf("the keys of %d moves changed in the round trip", fileCount)
		}
		if deleteBytes := len(AppendRecord(nil, &Record{WriteKeys: sortDistinct(sources)})); len(encoded) > deleteBytes*5/4 {
			t.Errorf("%d moves take %d bytes and their sources alone %d, expected at most a quarter more", fileCount, len(encoded), deleteBytes)
		}
	}
}

func TestWriteKeysWithRepeatedTailsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOf(rapid.StringMatching(`[ab\x00]{1,3}(/|a{0,12})(notes\.md|\x00{9})?`)).Draw(t, "keys")
		record := Record{WriteKeys: sortDistinct(keys)}
		var decoded decodedRecord
		decoded.decode(AppendRecord(nil, &record))
		requireEqual(t, "isMalformed", decoded.isMalformed, false)
		requireEqual(t, "keys", fmt.Sprintf("%q", decoded.writeKeys), fmt.Sprintf("%q", record.WriteKeys))
	})
}

func TestRecordWithoutCopiesIsDecoded(t *testing.T) {
	// Flags, id hash, snapshot, bundle hash and digest; two write keys, the second also read; no other reads.
	encoded := EncodedRecord(slices.Concat([]byte{flagSameIDSnapshot}, make([]byte, 16), []byte{9}, make([]byte, 40),
		[]byte("\x02\x00\x05a/one\x05\x03two\x00\x00")))
	var decoded decodedRecord
	decoded.decode(encoded)
	requireEqual(t, "isMalformed", decoded.isMalformed, false)
	requireEqual(t, "keys", fmt.Sprintf("%s %s %s", decoded.writeKeys, decoded.readKeys, collectWriteKeys(encoded)), "[a/one a/two] [a/two] [a/one a/two]")
}

func TestRecordLimits(t *testing.T) {
	voter := newTestVoter(t, nil)
	longestKey := strings.Repeat("k", keyspace.MaxKeyBytes)
	var manyKeys []string
	for index := range keyspace.MaxRecordWriteCount + 1 {
		manyKeys = append(manyKeys, fmt.Sprintf("%06d", index))
	}
	for index, testCase := range []struct {
		record   Record
		expected Status
	}{
		{Record{WriteKeys: []string{longestKey}, ReadRanges: []keyspace.Range{{End: keyspace.GetSuccessor(longestKey)}}}, StatusCommitted},
		{Record{WriteKeys: manyKeys[1:], ReadKeys: manyKeys}, StatusCommitted},
		{Record{WriteKeys: manyKeys}, StatusInvalid},
		{Record{WriteKeys: []string{longestKey + "k"}}, StatusInvalid},
		{Record{WriteKeys: []string{""}}, StatusInvalid},
	} {
		testCase.record.ID, testCase.record.Snapshot = NewTransactionID("user", fmt.Sprint(index)), voter.GetVersion()
		requireEqual(t, fmt.Sprint("status of case ", index), voter.applyRecord(testCase.record).Status, testCase.expected)
	}
}

func FuzzApply(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10 {
		entry := encodeRecords(100, newModel().generateRecord(random), newModel().generateRecord(random))
		f.Add(entry)
		f.Add(entry[:random.IntN(len(entry))])
		f.Add(encodeCommand(100, generateCommand(random, &topologypb.Watermarks{Version: 1}, 1, true)))
	}
	f.Add(encodeRecords(100, Record{Snapshot: 1, WriteKeys: []string{"a/first-note.md", "b/first-note.md"}}))
	keys := generateSparseKeys(random, 3*restartInterval, "-note.md")
	f.Add(encodeRecords(100, Record{Snapshot: 1, ReadKeys: keys[9:], WriteKeys: keys[:99], ReadRanges: []keyspace.Range{{Start: keys[0], End: keys[1]}}}))
	f.Add(encodeRecords(100, Record{Snapshot: 1, WriteKeys: []string{"a"}, Fields: codec.AppendField(nil, 2, "value")}))
	f.Add(append([]byte{entryFormatVersion + 1}, encodeCommand(100, &certifierpb.Tick{})[1:]...))
	f.Fuzz(func(t *testing.T, entry []byte) {
		voter, control := newTestVoter(t, nil), newTestVoter(t, nil)
		voter.commitWrite("a/b")
		control.commitWrite("a/b")
		if isNewerEntry(entry) {
			index := voter.GetWatermarks().LogIndex
			if _, err := voter.Apply(index+1, entry); err == nil || voter.GetWatermarks().LogIndex != index {
				t.Fatalf("an entry of format version %d was applied with error %v", entry[0], err)
			}
			return
		}
		applied, err := voter.Apply(voter.GetWatermarks().LogIndex+1, entry)
		if errors.Is(err, codec.ErrUnknownField) {
			return
		}
		requireNoError(t, err)
		result := applied.(*Result)
		batch, _ := DecodeEntry(entry)
		requireEqual(t, "outcome count", len(result.Outcomes), len(batch.Records))
		for index, record := range batch.Records {
			record.GetBundleHash()
			var decoded decodedRecord
			decoded.decode(record)
			if keys := collectWriteKeys(record); result.Outcomes[index].Status == StatusCommitted && !slices.Equal(keys, decoded.listWriteKeys()) {
				t.Fatalf("VisitWriteKeys gave %q, expected %q", keys, decoded.listWriteKeys())
			}
		}
		entryTime, _, _ := splitEntry(entry)
		control.applyNext(StampEntry(entryTime, tickBody))
		if result.Err != nil && (!proto.Equal(voter.state.State, control.state.State) || voter.outcomes.GetUnfrozenCount() != 1) {
			t.Fatalf("an entry that failed with %v left state %v, expected %v", result.Err, voter.state.State, control.state.State)
		}
	})
}
