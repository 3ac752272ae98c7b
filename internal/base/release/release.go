// Package release names the running program's release, and the cluster versions that it implements.
//
// A cluster version is a set of stored formats and peer messages. Invariants:
//   - A node writes nothing that a reader at the cluster version of its map would misread.
//   - The map's cluster version rises only after every member has durably recorded that its data
//     directory requires that version. It never falls.
//   - Two nodes connect only if their Support ranges overlap, and their releases are equal or adjacent. So a
//     node opens the data of an older release than it serves with.
//
// To change a format incompatibly, add a constant below, move latestClusterVersion to it, and make the
// writer test topology.GetClusterVersion. Each release adds one cluster version. See journal/cluster-version.md.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// ClusterVersion is also the format version of a data directory that requires it.
type ClusterVersion uint32

// The cluster versions, with the features that each permits.
const (
	// BaseClusterVersion is that of release 0.5.0: extensible fields, and commit times in log entries.
	// Earlier releases have directory formats 1 to 4, and serve with no other release.
	BaseClusterVersion ClusterVersion = 5
	// ClusterVersion6 is that of release 0.6.0.
	ClusterVersion6 ClusterVersion = 6
	// ClusterVersion7 is that of release 0.7.0.
	ClusterVersion7 ClusterVersion = 7
)

const (
	oldestClusterVersion = BaseClusterVersion
	latestClusterVersion = ClusterVersion7
)

// Support is a release, and the inclusive range of cluster versions at which a node of it can serve.
type Support struct {
	Release  string
	Min, Max ClusterVersion
}

// Legacy describes the releases before BaseClusterVersion, which do not state their Support.
var Legacy = Support{Release: "0.4.0 or earlier", Max: BaseClusterVersion - 1}

// GetSupport describes this program. Its Release is a tag, a pseudo-version that names the commit, or "(devel)".
func GetSupport() Support {
	support := Support{Release: "(devel)", Min: oldestClusterVersion, Max: latestClusterVersion}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		support.Release = cmp.Or(info.Main.Version, support.Release)
	}
	return support
}

// MismatchAdvice ends the message of a MismatchError, and identifies it in a node's reply.
const MismatchAdvice = "restart it on the newer release, with its data directory unchanged"

// MismatchError reports two nodes that cannot serve together.
type MismatchError struct {
	PeerName  string
	Own, Peer Support
}

// CheckPeer returns a *MismatchError unless a node with s can serve with the node peerName.
func (s Support) CheckPeer(peerName string, peer Support) error {
	if max(s.Min, peer.Min, max(s.Max, peer.Max)-1) <= min(s.Max, peer.Max) {
		return nil
	}
	return &MismatchError{PeerName: peerName, Own: s, Peer: peer}
}

func (e *MismatchError) Error() string {
	olderName, older, newer := e.PeerName, e.Peer, e.Own
	if e.Own.Max < e.Peer.Max {
		olderName, older, newer = "this node", e.Own, e.Peer
	}
	if older.Max >= newer.Min {
		return fmt.Sprintf("%s runs release %s, which cannot serve with release %s; upgrade all nodes to the release in between first, or %s",
			olderName, older.Release, newer.Release, MismatchAdvice)
	}
	return fmt.Sprintf("%s runs release %s, which cannot serve with release %s at cluster version %d; %s",
		olderName, older.Release, newer.Release, newer.Min, MismatchAdvice)
}
