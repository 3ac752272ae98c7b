package stripe

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const meanSegmentStripeCount = 64

// Stripe starts at the End of its predecessor in a Table.
type Stripe struct {
	End     string
	ShardID uint64
}

// Table lists stripes in key order.
type Table []Stripe

// FindIndex returns the index of the stripe that contains key. The table is not empty.
func (t Table) FindIndex(key string) int {
	return sort.Search(len(t)-1, func(index int) bool { return t[index].End > key })
}

// GetRange returns the keys of the stripe at index.
func (t Table) GetRange(index int) keyspace.Range {
	if index == 0 {
		return keyspace.Range{End: t[0].End}
	}
	return keyspace.Range{Start: t[index-1].End, End: t[index].End}
}

// AppendStripe is append, except that it extends the last stripe if that belongs to the same shard.
func (t Table) AppendStripe(next Stripe) Table {
	if last := len(t) - 1; last >= 0 && t[last].ShardID == next.ShardID {
		t = t[:last]
	}
	return append(t, next)
}

// Clip returns the stripes that overlap keyRange, with the first and the last extended over the other keys.
func (t Table) Clip(keyRange keyspace.Range) Table {
	last := sort.Search(len(t)-1, func(index int) bool { return t[index].End >= keyRange.End })
	return append(slices.Clone(t[t.FindIndex(keyRange.Start):last]), Stripe{End: keyspace.MaxBound, ShardID: t[last].ShardID})
}

// GroupRanges returns the keys of each shard, by shard id.
func (t Table) GroupRanges() map[uint64]keyspace.RangeSet {
	sets := map[uint64]keyspace.RangeSet{}
	for index, current := range t {
		if set := sets[current.ShardID]; index > 0 && t[index-1].ShardID == current.ShardID {
			set[len(set)-1].End = current.End
		} else {
			sets[current.ShardID] = append(set, t.GetRange(index))
		}
	}
	return sets
}

// EncodeSegments packs the table into segments with prefix-compressed keys.
func (t Table) EncodeSegments() (segments [][]byte) {
	var buffer []byte
	previousEnd := ""
	for index, current := range t {
		buffer, previousEnd = appendStripe(buffer, previousEnd, current), current.End
		if index == len(t)-1 || codec.ComputeChecksum([]byte(current.End))%meanSegmentStripeCount == 0 {
			segments, buffer, previousEnd = append(segments, slices.Clone(buffer)), buffer[:0], ""
		}
	}
	return segments
}

func appendStripe(buffer []byte, previousEnd string, current Stripe) []byte {
	return binary.AppendUvarint(codec.AppendKey(buffer, previousEnd, current.End), current.ShardID)
}

// DecodeSegments reverses EncodeSegments. It returns codec.ErrMalformed unless the stripes cover the key space.
func DecodeSegments(segments [][]byte) (Table, error) {
	table, err := decodeStripes(segments)
	if err != nil || len(table) == 0 || table[len(table)-1].End != keyspace.MaxBound {
		return nil, codec.ErrMalformed
	}
	return table, nil
}

// decodeStripes is DecodeSegments for any subsequence of the segments.
func decodeStripes(segments [][]byte) (Table, error) {
	table := make(Table, 0, len(segments)*meanSegmentStripeCount*9/8)
	var key []byte
	previousEnd := ""
	for _, segment := range segments {
		// The keys of a segment share few allocations.
		var keys strings.Builder
		keys.Grow(2 * len(segment))
		reader := codec.NewReader(segment)
		for key = key[:0]; len(reader.GetRemaining()) > 0; {
			offset := keys.Len()
			key = reader.ReadKey(key)
			keys.Write(key)
			next := Stripe{End: keys.String()[offset:], ShardID: reader.ReadUvarint()}
			if reader.Err() != nil || next.End <= previousEnd {
				return nil, codec.ErrMalformed
			}
			table, previousEnd = append(table, next), next.End
		}
	}
	return table, nil
}

// GetSegmentID returns the hash by which a segment is recognized.
func GetSegmentID(segment []byte) uint64 {
	hash := sha256.Sum256(segment)
	return binary.LittleEndian.Uint64(hash[:])
}
