package topology

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A recovery may keep commits whose versions the abandoned history has assigned to other commits. A caller's version may stem from
// either, so those versions are refused. The states stay readable through aliases, which no other history uses: the version n below
// the end of the gap names the state n commits before that end.

// GetVersionAlias returns the alias of version if a recovery has kept and refuses it, and otherwise version.
func GetVersionAlias(clusterMap *topologypb.ClusterMap, version keyspace.Version) keyspace.Version {
	if !IsForeignVersion(clusterMap, version) {
		return version
	}
	for _, gap := range clusterMap.VersionGaps {
		// A restore, whose LastShared is 0, keeps nothing.
		if version < gap.End && (gap.LastShared == 0 || gap.LastAssigned < version) {
			return version
		}
	}
	end := findAcceptedGapEnd(clusterMap, version)
	return end - CountCommits(clusterMap, version, end)
}

// ResolveVersionAlias is the inverse of GetVersionAlias. It returns any other version unchanged.
func ResolveVersionAlias(clusterMap *topologypb.ClusterMap, alias keyspace.Version) keyspace.Version {
	if !IsForeignVersion(clusterMap, alias) {
		return alias
	}
	end := findAcceptedGapEnd(clusterMap, alias)
	if version := SubtractCommits(clusterMap, end, end-alias); GetVersionAlias(clusterMap, version) == alias || isResumedVersion(clusterMap, version, end) {
		return version
	}
	return alias
}

// isResumedVersion reports whether the resumption whose gap ends at end has kept and accepts the unproven version. Its alias
// stays valid, since the cluster has named it for as long as a leader of release 0.5.0 refused the version.
func isResumedVersion(clusterMap *topologypb.ClusterMap, version, end keyspace.Version) bool {
	return !IsForeignVersion(clusterMap, version) && slices.ContainsFunc(clusterMap.VersionGaps, func(gap *topologypb.VersionGap) bool {
		return gap.End == end && GetLastProvenVersion(gap) < version && version <= gap.LastAssigned
	})
}

// findAcceptedGapEnd returns the first end of a gap above the foreign version that no later gap covers.
func findAcceptedGapEnd(clusterMap *topologypb.ClusterMap, version keyspace.Version) keyspace.Version {
	for _, gap := range clusterMap.VersionGaps {
		if version < gap.End && !IsForeignVersion(clusterMap, gap.End) {
			return gap.End
		}
	}
	return GetLastGapEnd(clusterMap)
}
