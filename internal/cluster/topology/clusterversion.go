package topology

import (
	"fmt"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// GetClusterVersion returns the version whose features writers may use.
func GetClusterVersion(clusterMap *topologypb.ClusterMap) release.ClusterVersion {
	return max(release.ClusterVersion(clusterMap.GetClusterVersion()), release.BaseClusterVersion)
}

// GetRequiredClusterVersion returns the version that a node must implement to store or apply clusterMap.
func GetRequiredClusterVersion(clusterMap *topologypb.ClusterMap) release.ClusterVersion {
	return max(release.ClusterVersion(clusterMap.GetRequiredClusterVersion()), GetClusterVersion(clusterMap))
}

// CheckReleases returns an error if the latest dial of any of ids found a release that cannot serve with this
// node's. That cause replaces every other explanation of their silence.
func (p *Peers) CheckReleases(ids []NodeID) (err error) {
	var otherIDs []NodeID
	for _, id := range ids {
		if mismatch := p.GetPeer(id).CheckRelease(); err == nil {
			err = mismatch
		} else if mismatch != nil {
			otherIDs = append(otherIDs, id)
		}
	}
	if len(otherIDs) > 0 {
		return fmt.Errorf("%w. Nodes %v are incompatible with this node too", err, otherIDs)
	}
	return err
}
