package membership

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	// lineageHeader carries the Lineage of the node that opens a peer connection, in base64.
	lineageHeader = "Quire-Lineage-V1"
	// divergedFileName holds the reason for which the node refuses to start.
	divergedFileName = "diverged"
)

// describeLineage returns the node's Lineage, whose cluster id is empty until the node has an identity.
func (m *Member) describeLineage() *membershippb.Lineage {
	identity := m.getIdentity()
	clusterMap := identity.GetMap()
	if applied := m.config.GetAppliedMap(); applied.GetEpoch() > clusterMap.GetEpoch() {
		clusterMap = applied
	}
	return &membershippb.Lineage{
		Address: m.config.Node.Address, Map: topology.GetLineage(clusterMap),
		RecoveryDigest: sumRecoveryIDs(&membershippb.Recoveries{Recoveries: identity.GetRecoveries()}),
	}
}

// areComparable is false for nodes that the cluster id of peer connections already separates.
func areComparable(own, peer *membershippb.Lineage) bool {
	return own.Map.ClusterId != "" && own.Map.ClusterId == peer.GetMap().GetClusterId() && own.RecoveryDigest == peer.RecoveryDigest
}

// AddLineageHeader completes the header of a request that opens a peer connection.
func (m *Member) AddLineageHeader(header http.Header) {
	encoded, _ := m.describeLineage().MarshalVT() // Encoding cannot fail.
	header.Set(lineageHeader, base64.StdEncoding.EncodeToString(encoded))
}

// CheckLineageHeader returns an error if the node must refuse the peer connection whose request has header.
func (m *Member) CheckLineageHeader(header http.Header) error {
	peer := &membershippb.Lineage{}
	encoded, err := base64.StdEncoding.DecodeString(header.Get(lineageHeader))
	if err == nil {
		err = peer.UnmarshalVT(encoded)
	}
	if err != nil {
		return errcode.New(errcode.InvalidArgument, "header %s is malformed: %v", lineageHeader, err)
	}
	return m.observeLineage(peer)
}

// observeLineage records what a peer has shown, and returns an error if it has another history.
func (m *Member) observeLineage(peer *membershippb.Lineage) error {
	own := m.describeLineage()
	if !areComparable(own, peer) {
		if own.Map.ClusterId != "" && own.Map.ClusterId == peer.GetMap().GetClusterId() {
			next := &fencedPeer{address: peer.Address}
			if peer.RecoveryDigest != 0 {
				next.seenAt = time.Now()
			} else if previous := m.fencedPeer.Load(); previous != nil {
				next.seenAt = previous.seenAt
			}
			m.fencedPeer.Store(next)
			m.fencedContacts.recordContact(peer.Address, true)
		}
		return nil
	}
	m.fencedContacts.recordContact(peer.Address, false)
	switch order := topology.CompareLineages(own.Map, peer.Map); {
	case order < 0:
		return m.stopDivergedNode(peer)
	case order > 0:
		return errcode.New(errcode.Unavailable, "the history of node %s descends from an old disk image, and differs from that of node %s", peer.Address, own.Address)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !areComparable(own, m.newestPeer) || peer.Map.Epoch >= m.newestPeer.Map.Epoch {
		m.newestPeer = peer
	}
	return nil
}

// findNewerPeer returns the last peer that has shown the newest map, or nil unless that map is above epoch.
func (m *Member) findNewerPeer(epoch uint64) *membershippb.Lineage {
	own := m.describeLineage()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !areComparable(own, m.newestPeer) || m.newestPeer.Map.Epoch <= epoch {
		return nil
	}
	return m.newestPeer
}

// CheckLeaderMap stops the node and returns an error if a peer has shown a newer map than the one that
// readCurrent reads as the confirmed leader. The node's log then lacks committed entries.
func (m *Member) CheckLeaderMap(readCurrent func() (*topologypb.ClusterMap, error)) error {
	// The peer's map must have been committed before the confirmation began.
	peer := m.findNewerPeer(0)
	current, err := readCurrent()
	if err == nil && peer.GetMap().GetEpoch() > current.Epoch {
		return m.stopDivergedNode(peer)
	}
	return err
}

// stopDivergedNode also prevents later starts, since the node's data may contradict the versions of the cluster.
func (m *Member) stopDivergedNode(peer *membershippb.Lineage) error {
	if m.getIdentity().RejoinAddress != "" || m.isIdleFork(peer.Map) {
		return m.requestRejoin(peer)
	}
	path := m.config.FS.PathJoin(m.config.Directory, divergedFileName)
	err := errcode.New(errcode.Unavailable, "node %s has diverged from its cluster: it followed a leader that was elected on an old disk image, and node %s has "+
		"another history with map epoch %d; empty %s to join as a new member once `quire cluster status` there reports no unavailable data, "+
		"or delete %s to read its commits while it cannot reach that cluster",
		m.config.Node.Address, peer.Address, peer.Map.Epoch, m.config.Directory, path)
	m.stopWithDivergedFile(err)
	return err
}

// stopWithDivergedFile stops the node with reason, which later starts report too until the operator removes divergedFileName.
func (m *Member) stopWithDivergedFile(reason error) {
	if m.hasDiverged.CompareAndSwap(false, true) {
		path := m.config.FS.PathJoin(m.config.Directory, divergedFileName)
		m.config.OnFatal(errors.Join(reason, durable.WriteFile(m.config.FS, path, oldestDirectoryFormatVersion, []byte(errcode.From(reason).Message))))
	}
}

// checkNotDiverged returns the error with which stopWithDivergedFile ended an earlier process, if any.
func checkNotDiverged(config Config) error {
	reason, _, err := durable.ReadFileSince(config.FS, config.FS.PathJoin(config.Directory, divergedFileName), oldestDirectoryFormatVersion, uint32(release.BaseClusterVersion))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("the node has diverged from its cluster: %w", err)
	}
	return errors.New(string(reason))
}
