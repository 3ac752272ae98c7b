package topology

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// stripeIndex is computed on first use, and shared by successive maps with the same stripes.
type stripeIndex struct {
	getTable  func() stripe.Table
	getRanges func() map[uint64]keyspace.RangeSet
	// getPacked is for the empty prefix.
	getPacked func() PackedStripes
}

func newStripeIndex(message *topologypb.ClusterMap) stripeIndex {
	getTable := sync.OnceValue(func() stripe.Table { return DecodeStripes(message) })
	return stripeIndex{
		getTable:  getTable,
		getRanges: sync.OnceValue(func() map[uint64]keyspace.RangeSet { return getTable().GroupRanges() }),
		getPacked: sync.OnceValue(func() PackedStripes { return packStripes(getTable(), "") }),
	}
}

// PackedStripes is a table for a client. It has no bound outside the client's prefix, and is immutable.
type PackedStripes struct {
	Segments []*topologypb.StripeSegment
	HasShard map[uint64]bool
}

// PackStripes returns the stripes under prefix.
func (m *Map) PackStripes(prefix string) PackedStripes {
	if prefix == "" {
		return m.stripes.getPacked()
	}
	return packStripes(m.GetStripes(), prefix)
}

func packStripes(table stripe.Table, prefix string) PackedStripes {
	table = table.Clip(keyspace.NewPrefixRange(prefix))
	packed := PackedStripes{Segments: wrapSegments(table.EncodeSegments()), HasShard: map[uint64]bool{}}
	for _, current := range table {
		packed.HasShard[current.ShardID] = true
	}
	return packed
}

func wrapSegments(encoded [][]byte) (segments []*topologypb.StripeSegment) {
	for _, segment := range encoded {
		segments = append(segments, &topologypb.StripeSegment{Id: stripe.GetSegmentID(segment), Stripes: segment})
	}
	return segments
}

// DecodeStripes returns the stripes of message, or nil if they are malformed. In a map of a release before 0.5.0,
// each shard is one stripe.
func DecodeStripes(message *topologypb.ClusterMap) (table stripe.Table) {
	if len(message.StripeSegments) == 0 {
		for _, shard := range message.Shards {
			table = append(table, stripe.Stripe{End: string(shard.Range.GetEnd()), ShardID: shard.Id})
		}
		return table
	}
	table, _ = stripe.DecodeSegments(listSegmentBytes(message.StripeSegments)) // No map is proposed without a table.
	return table
}

func listSegmentBytes(segments []*topologypb.StripeSegment) [][]byte {
	encoded := make([][]byte, len(segments))
	for index, segment := range segments {
		encoded[index] = segment.Stripes
	}
	return encoded
}

// SetStripes stores table in message.
func SetStripes(message *topologypb.ClusterMap, table stripe.Table) {
	message.StripeSegments = wrapSegments(table.EncodeSegments())
	for _, shard := range message.Shards {
		shard.Range = nil
	}
}

// IndexSuccessor is NewMap, but shares the decoded stripes of m if message has the same. m may be nil.
func (m *Map) IndexSuccessor(message *topologypb.ClusterMap) *Map {
	next := NewMap(message)
	isEqual := func(a, b *topologypb.StripeSegment) bool { return bytes.Equal(a.Stripes, b.Stripes) }
	if m != nil && len(message.StripeSegments) > 0 && slices.EqualFunc(m.StripeSegments, message.StripeSegments, isEqual) {
		next.stripes = m.stripes
	}
	return next
}

// GetStripes returns the stripes, which the caller must not modify.
func (m *Map) GetStripes() stripe.Table { return m.stripes.getTable() }

// FindShard returns the shard that contains key, which is below keyspace.MaxBound, and the range of key's stripe.
func (m *Map) FindShard(key string) (*topologypb.Shard, keyspace.Range) {
	table := m.stripes.getTable()
	index := table.FindIndex(key)
	return m.shardsByID[table[index].ShardID], table.GetRange(index)
}

// SplitRange yields the part of keyRange in each stripe, in key order, with its shard.
func (m *Map) SplitRange(keyRange keyspace.Range) iter.Seq2[*topologypb.Shard, keyspace.Range] {
	return func(yield func(*topologypb.Shard, keyspace.Range) bool) {
		table := m.stripes.getTable()
		for index := table.FindIndex(keyRange.Start); index < len(table); index++ {
			if part := keyRange.Intersect(table.GetRange(index)); part.IsEmpty() || !yield(m.shardsByID[table[index].ShardID], part) {
				return
			}
		}
	}
}

// GetShardRanges returns the stripes of the shard with the given id.
func (m *Map) GetShardRanges(id uint64) keyspace.RangeSet { return m.stripes.getRanges()[id] }

// ListShardRanges yields the stripes of each shard, in no order. The shard is nil if the map lacks it.
func (m *Map) ListShardRanges() iter.Seq2[*topologypb.Shard, keyspace.RangeSet] {
	return func(yield func(*topologypb.Shard, keyspace.RangeSet) bool) {
		for id, ranges := range m.stripes.getRanges() {
			if !yield(m.shardsByID[id], ranges) {
				return
			}
		}
	}
}

// GetAssignedRanges returns the stripes of the shards in which the node is a replica or is joining.
func (m *Map) GetAssignedRanges(id NodeID) keyspace.RangeSet {
	if cached := m.lastAssignment.Load(); cached != nil && cached.nodeID == id {
		return cached.ranges
	}
	var ranges []keyspace.Range
	for _, shard := range m.Shards {
		if slices.Contains(shard.Replicas, id) || slices.Contains(shard.Joining, id) {
			ranges = append(ranges, m.GetShardRanges(shard.Id)...)
		}
	}
	computed := &assignment{id, keyspace.NewRangeSet(ranges...)}
	m.lastAssignment.Store(computed)
	return computed.ranges
}

type assignment struct {
	nodeID NodeID
	ranges keyspace.RangeSet
}

// ShardPart is the part of some ranges that lies in one shard.
type ShardPart struct {
	Shard  *topologypb.Shard
	Ranges keyspace.RangeSet
}

// SplitByShard returns the parts of ranges in the order of their first keys.
func (m *Map) SplitByShard(ranges keyspace.RangeSet) (parts []ShardPart) {
	indexes := map[uint64]int{}
	for _, keyRange := range ranges {
		for shard, stripeRange := range m.SplitRange(keyRange) {
			index, isKnown := indexes[shard.Id]
			if !isKnown {
				index, indexes[shard.Id] = len(parts), len(parts)
				parts = append(parts, ShardPart{Shard: shard})
			}
			parts[index].Ranges = append(parts[index].Ranges, stripeRange)
		}
	}
	return parts
}
