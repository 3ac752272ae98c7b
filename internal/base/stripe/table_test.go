package stripe

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func buildTable(stripeCount int) (table Table) {
	for index := range stripeCount {
		table = append(table, Stripe{End: fmt.Sprintf("tenant/%06d/", index), ShardID: uint64(index % 100)})
	}
	return append(table, Stripe{End: keyspace.MaxBound})
}

func TestTableSurvivesEncodingAndClipping(t *testing.T) {
	keys := rapid.StringMatching(`[ab/]{1,6}`)
	rapid.Check(t, func(t *rapid.T) {
		var table Table
		for _, end := range append(slices.Compact(slices.Sorted(slices.Values(rapid.SliceOfN(keys, 0, 300).Draw(t, "ends")))), keyspace.MaxBound) {
			table = append(table, Stripe{End: end, ShardID: rapid.Uint64Range(1, 4).Draw(t, "shard_id")})
		}
		if decoded, err := DecodeSegments(table.EncodeSegments()); err != nil || !slices.Equal(decoded, table) {
			t.Fatalf("decoded %v with error %v, expected %v", decoded, err, table)
		}
		prefix := keys.Draw(t, "prefix")
		key, keyRange := prefix+keys.Draw(t, "suffix"), keyspace.NewPrefixRange(prefix)
		clipped, expected := table.Clip(keyRange), table[slices.IndexFunc(table, func(s Stripe) bool { return s.End > key })].ShardID
		if clipped[clipped.FindIndex(key)].ShardID != expected || slices.ContainsFunc(clipped[:len(clipped)-1], func(s Stripe) bool { return !keyRange.Contains(s.End) }) {
			t.Fatalf("table %v has a bound outside prefix %q, or key %q outside shard %d", clipped, prefix, key, expected)
		}
		for id, ranges := range table.GroupRanges() {
			if ranges.Contains(key) != (id == expected) || !ranges.IsEqual(keyspace.NewRangeSet(ranges...)) {
				t.Fatalf("shard %d has ranges %v; key %q belongs to shard %d", id, ranges, key, expected)
			}
		}
	})
}

func TestCutChangesAtMostTwoSegments(t *testing.T) {
	table, isKnown := buildTable(2000), map[uint64]bool{}
	for _, segment := range table.EncodeSegments() {
		isKnown[GetSegmentID(segment)] = true
	}
	for index := 0; index < 2000; index += 7 {
		segments := slices.Insert(slices.Clone(table), index+1, Stripe{End: table[index].End + "a/"}).EncodeSegments()
		if changed := slices.DeleteFunc(segments, func(segment []byte) bool { return isKnown[GetSegmentID(segment)] }); len(changed) > 2 || len(isKnown) < 15 {
			t.Fatalf("a cut after stripe %d changed %d of %d segments", index, len(changed), len(isKnown))
		}
	}
}

func FuzzDecodeSegments(f *testing.F) {
	f.Add([]byte{}, buildTable(3).EncodeSegments()[0])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		table, err := DecodeSegments([][]byte{first, second})
		if decoded, _ := DecodeSegments(table.EncodeSegments()); err == nil && !slices.Equal(decoded, table) {
			t.Errorf("table %v became %v", table, decoded)
		}
	})
}
