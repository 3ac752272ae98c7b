package topology

import (
	"sort"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// NodeID identifies a member. An id is never reused, and 0 is no node.
type NodeID = uint64

// Map is a cluster map with lookup tables. Neither it nor the embedded message may be modified.
type Map struct {
	*topologypb.ClusterMap
	ReadOwners   ReadOwners
	stripes      stripeIndex
	shardsByID   map[uint64]*topologypb.Shard
	nodesByID    map[NodeID]*topologypb.Node
	groupsByID   map[uint64]*topologypb.BlobGroup
	gatewayCount int
	// getShardsByReplica is computed on first use.
	getShardsByReplica func() map[NodeID][]*topologypb.Shard
	// lastAssignment caches GetAssignedRanges, which a node calls with its own id.
	lastAssignment *atomic.Pointer[assignment]
	// recoveryDigest is set by a View.
	recoveryDigest uint64
}

// NewMap indexes message.
func NewMap(message *topologypb.ClusterMap) *Map {
	m := &Map{
		ReadOwners: newReadOwners(message.Nodes),
		ClusterMap: message, lastAssignment: new(atomic.Pointer[assignment]),
		stripes:    newStripeIndex(message),
		shardsByID: make(map[uint64]*topologypb.Shard, len(message.Shards)),
		nodesByID:  make(map[NodeID]*topologypb.Node, len(message.Nodes)),
		groupsByID: make(map[uint64]*topologypb.BlobGroup, len(message.BlobGroups)),
	}
	for _, node := range message.Nodes {
		m.nodesByID[node.Id] = node
		if node.IsCommitGateway {
			m.gatewayCount++
		}
	}
	for _, group := range message.BlobGroups {
		m.groupsByID[group.Id] = group
	}
	for _, shard := range message.Shards {
		m.shardsByID[shard.Id] = shard
	}
	m.getShardsByReplica = sync.OnceValue(func() map[NodeID][]*topologypb.Shard {
		shards := map[NodeID][]*topologypb.Shard{}
		for _, shard := range message.Shards {
			for _, id := range shard.Replicas {
				shards[id] = append(shards[id], shard)
			}
		}
		return shards
	})
	return m
}

// ListShardsOf returns the shards of which the node is a replica. The caller must not modify the result.
func (m *Map) ListShardsOf(id NodeID) []*topologypb.Shard { return m.getShardsByReplica()[id] }

func (m *Map) withRecoveryDigest(digest uint64) *Map {
	if digest == m.recoveryDigest {
		return m
	}
	changed := *m
	changed.recoveryDigest = digest
	return &changed
}

// GetIndexDropID returns a value that changes whenever all indexes are dropped. It is IndexDropCount plus
// the digest of the forced recoveries, so only equality is meaningful. A recovery drops the indexes, since a
// builder may have read lost commits from another node.
func (m *Map) GetIndexDropID() uint64 { return m.IndexDropCount + m.recoveryDigest }

// FindNode returns the member with the given id, or nil.
func (m *Map) FindNode(id NodeID) *topologypb.Node { return m.nodesByID[id] }

// GetCommitGatewayCount returns the number of members that take commits.
func (m *Map) GetCommitGatewayCount() int { return m.gatewayCount }

// FindBlobGroup returns the group with the given id, or nil.
func (m *Map) FindBlobGroup(id uint64) *topologypb.BlobGroup { return m.groupsByID[id] }

// FindIndexPartition returns the index partition that contains key, or nil.
func (m *Map) FindIndexPartition(key string) *topologypb.IndexPartition {
	partitions := m.IndexPartitions
	index := sort.Search(len(partitions), func(index int) bool { return string(partitions[index].GetRange().GetEnd()) > key })
	if index == len(partitions) {
		return nil
	}
	return partitions[index]
}

// GetVoterIDs returns the nodes that should be Raft voters, in ascending order.
func (m *Map) GetVoterIDs() []NodeID {
	var ids []NodeID
	for _, node := range m.Nodes {
		if node.IsVoter {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// EncodeRange converts a range to its message.
func EncodeRange(r keyspace.Range) *topologypb.KeyRange {
	return &topologypb.KeyRange{Start: []byte(r.Start), End: []byte(r.End)}
}

// DecodeRange converts a message to a range.
func DecodeRange(message *topologypb.KeyRange) keyspace.Range {
	return keyspace.Range{Start: string(message.GetStart()), End: string(message.GetEnd())}
}

// EncodeRangeSet converts a range set to messages.
func EncodeRangeSet(set keyspace.RangeSet) []*topologypb.KeyRange {
	messages := make([]*topologypb.KeyRange, len(set))
	for index, r := range set {
		messages[index] = EncodeRange(r)
	}
	return messages
}

// DecodeRangeSet converts messages to a range set.
func DecodeRangeSet(messages []*topologypb.KeyRange) keyspace.RangeSet {
	ranges := make([]keyspace.Range, len(messages))
	for index, message := range messages {
		ranges[index] = DecodeRange(message)
	}
	return keyspace.NewRangeSet(ranges...)
}

// IsGroupFenced reports whether group is in a move or sealed, and therefore accepts no writes.
func IsGroupFenced(group *topologypb.BlobGroup) bool {
	return len(group.Joining) > 0 || group.MoveEpoch != 0 || group.IsSealed
}
