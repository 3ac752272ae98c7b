package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	joinInterval = 500 * time.Millisecond
	callTimeout  = 5 * time.Second
)

var (
	describeMethod = transport.NewMethod[membershippb.DescribeRequest, membershippb.DescribeResponse]("membership.Describe", transport.LaneRead)
	adoptMethod    = transport.NewMethod[membershippb.Identity, membershippb.Empty]("membership.Adopt", transport.LaneRead)
	joinMethod     = transport.NewMethod[membershippb.JoinRequest, membershippb.Identity]("membership.Join", transport.LaneRead)
)

// Config describes the node and its data directory.
type Config struct {
	FS        vfs.FS
	Directory string
	// Support defaults to that of this program.
	Support release.Support
	// InitialClusterVersion, unless it is 0, makes a new cluster start like one whose upgrade from that version is not finalized.
	InitialClusterVersion release.ClusterVersion
	// GetActiveKey, unless it is nil, returns the fingerprint that the node's cluster key has in a cluster, or 0.
	GetActiveKey func(clusterID string) uint64
	// Node has the address, host, zone and declared role.
	Node *topologypb.Node
	// Seeds are the addresses that a node asks for admission, and once it has an identity, for a newer map.
	Seeds  []string
	Server *transport.Server
	// Pool must have no cluster id, since its calls cross the cluster's boundary.
	Pool   *transport.Pool
	Logger *slog.Logger
	// GetAppliedMap returns the map that the node's voter has applied, or nil.
	GetAppliedMap func() *topologypb.ClusterMap
	// VoterDirectory is the path of the voter's files.
	VoterDirectory string
	// ReadUnappliedLog returns the zero value if the node has no voter.
	ReadUnappliedLog func() (UnappliedLog, error)
	// GetAppliedVersion returns the newest version of that voter, or 0.
	GetAppliedVersion func() keyspace.Version
	// HasSeenCommit reports whether the node has a version above the initial one. It returns Unavailable until the node has opened its storage.
	HasSeenCommit func() (bool, error)
	// PreserveHistory durably copies the data directory of the running node, under the file name component historyName.
	PreserveHistory func(historyName string) error
	// OnFatal reports a failure after which the node must stop.
	OnFatal func(error)
}

// Member is one node's membership.
type Member struct {
	config Config
	// IsFirstStart reports that the data directory had no identity when it was opened.
	IsFirstStart bool
	// adopted is closed once identity is set.
	adopted chan struct{}
	// updateSlot admits one call of updateIdentity at a time.
	updateSlot  chan struct{}
	hasDiverged atomic.Bool
	// directoryVersion is the format version of the stored identity, or 0.
	directoryVersion atomic.Uint32
	// fencedPeer is the latest one, or nil.
	fencedPeer     atomic.Pointer[fencedPeer]
	fencedContacts fencedContacts

	mutex    sync.Mutex
	identity *membershippb.Identity
	// adoptionTime is zero unless this process has received the identity.
	adoptionTime time.Time
	// newestPeer is the last peer that has shown the highest map epoch, or nil.
	newestPeer *membershippb.Lineage
}

// Open reads the identity of the data directory, if any, and registers the calls that assign one.
func Open(config Config) (*Member, error) {
	if err := checkNotDiverged(config); err != nil {
		return nil, err
	}
	config.Support = cmp.Or(config.Support, release.GetSupport())
	identity, directoryVersion, err := readIdentity(config)
	if err != nil {
		return nil, err
	}
	m := &Member{config: config, IsFirstStart: identity == nil, adopted: make(chan struct{}), updateSlot: make(chan struct{}, 1)}
	m.directoryVersion.Store(uint32(directoryVersion))
	m.fencedContacts.contacts = map[string]fencedContact{}
	if m.config.Node = config.Node.CloneVT(); identity == nil {
		m.config.Node.DiskId = rand.Text()
	} else {
		if node := findNode(identity); node != nil {
			if err := checkNodeFlags(config, node); err != nil {
				return nil, err
			}
			m.config.Node.DiskId = node.DiskId
		}
		if m.directoryVersion.Load() <= uint32(release.Legacy.Max) {
			identity.LegacyEndMs = findLastWriteMs(config.FS, config.VoterDirectory)
		}
		if err := m.repairIdentity(identity); err != nil {
			return nil, err
		}
		close(m.adopted)
	}
	describeMethod.Handle(config.Server, func(_ context.Context, request *membershippb.DescribeRequest) (*membershippb.DescribeResponse, error) {
		identity := m.getIdentity()
		response := &membershippb.DescribeResponse{
			Node: m.config.Node, ClusterId: identity.GetMap().GetClusterId(), NodeId: identity.GetNodeId(), Lineage: m.describeLineage(), IsRejoining: isRejoining(identity),
		}
		if request.IsForInit && identity != nil {
			var err error
			response.UnstartedMembers, err = m.listUnstartedMembers()
			return response, err
		}
		return response, m.observeLineage(request.Lineage.CloneVT())
	})
	discardInitMethod.Handle(config.Server, m.discardInit)
	adoptMethod.Handle(config.Server, func(_ context.Context, identity *membershippb.Identity) (*membershippb.Empty, error) {
		return &membershippb.Empty{}, m.adoptIdentity(identity)
	})
	return m, nil
}

// repairIdentity adopts a stored identity. It writes nothing if both copies are intact, so that a
// node starts on a full disk.
func (m *Member) repairIdentity(identity *membershippb.Identity) error {
	err := verifyIdentityCopies(m.config.FS, m.config.Directory, m.GetSupport().Min)
	if err == nil {
		m.identity = identity
		// A process that crashed may have renamed the files without a sync.
		return durable.SyncDirectory(m.config.FS, m.config.Directory)
	}
	if errors.Is(err, durable.ErrCorrupt) {
		m.config.Logger.Error("a copy of the identity is damaged; restoring it from the other", "error", err)
	}
	return m.storeIdentity(identity)
}

func findNode(identity *membershippb.Identity) *topologypb.Node {
	for _, node := range identity.Map.GetNodes() {
		if node.Id == identity.NodeId {
			return node
		}
	}
	return nil
}

func (m *Member) getIdentity() *membershippb.Identity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.identity
}

// storeIdentity requires the mutex once the Member is shared.
func (m *Member) storeIdentity(identity *membershippb.Identity) error {
	err := m.persistIdentity(identity)
	if err == nil {
		m.identity = identity
	}
	return err
}

// adoptIdentity takes the node id that offer.Map gives to this process's disk id.
func (m *Member) adoptIdentity(offer *membershippb.Identity) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.identity != nil {
		if m.identity.Map.ClusterId == offer.Map.GetClusterId() {
			return nil
		}
		return newAlreadyMemberError(m.config.Node.Address, m.identity.Map)
	}
	node := placement.FindNodeByDisk(offer.Map, m.config.Node.DiskId)
	if node == nil || offer.InitialMap == nil {
		return errcode.New(errcode.InvalidArgument, "node %s restarted during the initialization", m.config.Node.Address)
	}
	if err := m.storeIdentity(&membershippb.Identity{NodeId: node.Id, InitialMap: offer.InitialMap, Map: offer.Map, MapPosition: offer.MapPosition, Recoveries: offer.Recoveries}); err != nil {
		return err
	}
	m.adoptionTime = time.Now()
	close(m.adopted)
	return nil
}

// WaitForIdentity returns the node's identity. Without one it waits for InitCluster, and asks the
// seeds for admission meanwhile.
func (m *Member) WaitForIdentity(ctx context.Context) (*membershippb.Identity, error) {
	tasks := lifetime.NewGroup()
	defer tasks.Stop()
	if m.IsFirstStart {
		seeds, err := m.listJoinSeeds()
		if err != nil {
			return nil, err
		}
		if len(seeds) > 0 {
			requester := admissionRequester{member: m, seeds: seeds}
			tasks.StartPeriodic(joinInterval, func(ctx context.Context) { requester.askNextSeed(ctx, m.adoptIdentity) })
		}
	}
	select {
	case <-m.adopted:
		return m.getIdentity(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// SaveMap makes clusterMap durable as the newest map that this node has seen, with a position that covers it.
func (m *Member) SaveMap(clusterMap *topologypb.ClusterMap, position topology.CommitPosition) error {
	return m.updateIdentity(func(next *membershippb.Identity) { setMap(next, clusterMap, position.Encode()) })
}

// GetStoredMap returns the newest map that the node has stored, or nil.
func (m *Member) GetStoredMap() *topologypb.ClusterMap { return m.getIdentity().GetMap() }

// HasRaftLog returns Identity.HasRaftLog.
func (m *Member) HasRaftLog() bool { return m.getIdentity().GetHasRaftLog() }

// RecordRaftLog sets Identity.HasRaftLog. The log must be durable.
func (m *Member) RecordRaftLog() error {
	if m.HasRaftLog() {
		return nil
	}
	return m.updateIdentity(func(next *membershippb.Identity) { next.HasRaftLog = true })
}

// updateIdentity does not hold the mutex while it writes, since the disk may be stalled.
func (m *Member) updateIdentity(change func(*membershippb.Identity)) error {
	m.updateSlot <- struct{}{}
	defer func() { <-m.updateSlot }()
	previous := m.getIdentity()
	next := &membershippb.Identity{
		NodeId: previous.NodeId, InitialMap: previous.InitialMap, Map: previous.Map, MapPosition: previous.MapPosition, Recoveries: previous.Recoveries, Rewind: previous.Rewind,
		ForcedRecoveryIds: previous.ForcedRecoveryIds, RevokedRecoveryIds: previous.RevokedRecoveryIds, DiscardedRecoveryIds: previous.DiscardedRecoveryIds,
		TermEnds: previous.TermEnds, DroppedHolderAddresses: previous.DroppedHolderAddresses, SeedAddresses: previous.SeedAddresses, UnusedSeeds: previous.UnusedSeeds,
		HasRaftLog: previous.HasRaftLog, RejoinAddress: previous.RejoinAddress, HistoryCopy: previous.HistoryCopy, PendingRevocations: previous.PendingRevocations,
		PendingRetiredKeys: previous.PendingRetiredKeys, IsDiscarded: previous.IsDiscarded, LegacyEndMs: previous.LegacyEndMs, ExpectsChoiceFile: previous.ExpectsChoiceFile,
	}
	change(next)
	if err := m.persistIdentity(next); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.identity = next
	return nil
}

// IsDiskLost reports whether the node with the given id will not run again: its id is retired, or the
// process that advertises its address has another data directory. A node that does not answer may still return.
func (m *Member) IsDiskLost(ctx context.Context, id uint64) bool {
	clusterMap := m.getIdentity().Map
	node := findNode(&membershippb.Identity{NodeId: id, Map: clusterMap})
	if node == nil {
		return id < clusterMap.NextNodeId
	}
	response, err := m.describeMemberAddress(ctx, node.Address)
	// A member that joined after clusterMap proves only that this map is outdated.
	return err == nil && (response.ClusterId != clusterMap.ClusterId || response.NodeId != id && response.NodeId < clusterMap.NextNodeId)
}
