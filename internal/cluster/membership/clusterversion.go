package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var errIncompatibleDirectory = errors.New("the directory was not opened")

// GetSupport returns Config.Support, without the cluster versions below the one that the data directory requires.
func (m *Member) GetSupport() release.Support {
	support := m.config.Support
	support.Min = max(support.Min, release.ClusterVersion(m.directoryVersion.Load()))
	return support
}

// CheckDirectory returns an error if this release does not implement the format of config.Directory. It writes nothing.
func CheckDirectory(config Config) error {
	config.Support = cmp.Or(config.Support, release.GetSupport())
	_, _, err := readIdentity(config)
	if errors.Is(err, errIncompatibleDirectory) {
		return err
	}
	return nil
}

// checkDirectoryVersion refuses a data directory of format version that config.Support does not cover.
func checkDirectoryVersion(config Config, version release.ClusterVersion) error {
	switch support := config.Support; {
	case version > support.Max:
		return fmt.Errorf("data directory %s requires cluster version %d, but release %s implements at most %d; %w: start this node on the newer release",
			config.Directory, version, support.Release, support.Max, errIncompatibleDirectory)
	case max(version, release.BaseClusterVersion) < support.Min:
		return fmt.Errorf("data directory %s is at cluster version %d, but release %s needs at least %d; %w: "+
			"upgrade one release at a time, with `quire cluster finalize-upgrade` after each", config.Directory, version, support.Release, support.Min, errIncompatibleDirectory)
	}
	return nil
}

// checkResumptions refuses a resumption that only release 0.6.0 can finish. A leader of 0.5.0 takes it for a forced recovery,
// and records a gap that refuses kept versions and suspends the tokens.
func checkResumptions(config Config, identity *membershippb.Identity) error {
	if topology.GetClusterVersion(identity.Map) >= release.ClusterVersion6 {
		return nil
	}
	for _, recovery := range identity.Recoveries {
		isFinished := slices.ContainsFunc(identity.Map.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
			return gap.Id == recovery.Id && gap.LastShared >= gap.LastAssigned && len(gap.AwaitedNodeIds) == 0
		})
		if recovery.IsResumption && !recovery.ExcludesRelease5 && !isFinished {
			return fmt.Errorf("data directory %s has an unfinished recovery from the upgrade of release 0.5.0; %w: "+
				"start all nodes on release 0.6.0, wait until the cluster is healthy, and run `quire cluster finalize-upgrade`", config.Directory, errIncompatibleDirectory)
		}
	}
	return nil
}

// persistIdentity writes identity, and raises the directory's format version to the cluster version that its map requires.
func (m *Member) persistIdentity(identity *membershippb.Identity) error {
	support := m.GetSupport()
	version := max(support.Min, topology.GetRequiredClusterVersion(identity.Map))
	if version > support.Max {
		return fmt.Errorf("the cluster requires cluster version %d, but release %s implements at most %d; start this node on the newer release", version, support.Release, support.Max)
	}
	if active := topology.GetClusterVersion(identity.Map); active < m.config.Support.Min {
		return fmt.Errorf("the cluster is at cluster version %d, but release %s needs at least %d; run `quire cluster finalize-upgrade` first", active, support.Release, m.config.Support.Min)
	}
	err := writeIdentity(m.config.FS, m.config.Directory, identity, version)
	if err == nil {
		m.directoryVersion.Store(uint32(version))
	}
	return err
}

// findCommonClusterVersion returns the latest cluster version of the nodes at endpoints, which have all answered a call.
func (m *Member) findCommonClusterVersion(endpoints []string) release.ClusterVersion {
	version := cmp.Or(m.config.InitialClusterVersion, m.config.Support.Max)
	for _, endpoint := range endpoints {
		version = min(version, m.config.Pool.GetPeer(transport.Target{Address: endpoint}).GetSupport().Max)
	}
	return version
}
