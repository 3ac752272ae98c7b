package topology

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// maxExactVersion is the largest integer up to which a JavaScript number is exact.
	maxExactVersion = 1<<53 - 1
	minGapWidth     = keyspace.MinVersionJump
	// gapWidthDivisor limits both parts of a gap's width to a fraction of the unused versions.
	gapWidthDivisor = 64
	// MaxGapBase is the highest version after which a gap still has minGapWidth. No sequence of fewer
	// than 250 gaps passes it.
	MaxGapBase = maxExactVersion - gapWidthDivisor*minGapWidth
)

// ChooseGapEnd returns a version that no other history which has reached base is likely to use: a fixed
// distance separates it from the continuation of base, and a distance derived from random separates it
// from other gaps after base. See journal/version-gaps.md.
func ChooseGapEnd(base keyspace.Version, random uint64) keyspace.Version {
	maxWidth := max(1, (maxExactVersion-min(base, maxExactVersion))/gapWidthDivisor)
	return base + min(minGapWidth, maxWidth) + random%maxWidth
}

// GetLastGapEnd returns the version from which no version is foreign, or 0 if clusterMap has no gap.
func GetLastGapEnd(clusterMap *topologypb.ClusterMap) keyspace.Version {
	if gaps := clusterMap.GetVersionGaps(); len(gaps) > 0 {
		return gaps[len(gaps)-1].End
	}
	return 0
}

// IsForeignVersion reports whether version may name a state of another history.
func IsForeignVersion(clusterMap *topologypb.ClusterMap, version keyspace.Version) bool {
	for _, gap := range clusterMap.GetVersionGaps() {
		if gap.LastShared < version && version < gap.End {
			return true
		}
	}
	return false
}

// GetLastProvenVersion returns the newest version that the histories of gap share even if its voters ran on old images.
func GetLastProvenVersion(gap *topologypb.VersionGap) keyspace.Version {
	return cmp.Or(gap.LastProven, gap.LastShared)
}

// HasVersionGap reports whether clusterMap has the gap with the given id.
func HasVersionGap(clusterMap *topologypb.ClusterMap, id uint64) bool {
	return slices.ContainsFunc(clusterMap.GetVersionGaps(), func(gap *topologypb.VersionGap) bool { return gap.Id == id })
}

// SubtractCommits returns the version that was current commitCount commits before version, or 0.
func SubtractCommits(clusterMap *topologypb.ClusterMap, version keyspace.Version, commitCount uint64) keyspace.Version {
	for _, gap := range slices.Backward(clusterMap.GetVersionGaps()) {
		if version >= gap.End && version-gap.End <= commitCount {
			version, commitCount = gap.LastAssigned, commitCount-(version-gap.End)
		}
	}
	return version - min(version, commitCount)
}

// CountCommits returns the number of versions in (after, through] that no gap has skipped.
func CountCommits(clusterMap *topologypb.ClusterMap, after, through keyspace.Version) uint64 {
	commitCount := through - min(after, through)
	for _, gap := range clusterMap.GetVersionGaps() {
		if start, end := max(after, gap.LastAssigned), min(through, gap.End); start < end {
			commitCount -= end - start
		}
	}
	return commitCount
}

// GetRecoveryDigest returns a digest of the forced recoveries that the node has adopted, or 0 for none.
func (m *Map) GetRecoveryDigest() uint64 { return m.recoveryDigest }

// GetLastRetainedVersion returns the newest version that a forced recovery retained, or 0.
// The dropped history may have reclaimed the bundles through it.
func GetLastRetainedVersion(clusterMap *topologypb.ClusterMap) keyspace.Version {
	for _, gap := range slices.Backward(clusterMap.GetVersionGaps()) {
		if gap.LastShared != 0 && gap.LastAssigned > keyspace.InitialVersion {
			return gap.LastAssigned
		}
	}
	return 0
}

// IsCommitDiscarded reports whether version is among the DiscardedVersions of a gap.
func IsCommitDiscarded(clusterMap *topologypb.ClusterMap, version keyspace.Version) bool {
	return slices.ContainsFunc(clusterMap.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		_, isFound := slices.BinarySearch(gap.DiscardedVersions, version)
		return isFound
	})
}

// IsCommitUnconfirmed reports whether the leader may still discard the commit of version.
func IsCommitUnconfirmed(clusterMap *topologypb.ClusterMap, version keyspace.Version) bool {
	return slices.ContainsFunc(clusterMap.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		return gap.HasUnconfirmedCommits && GetLastProvenVersion(gap) < version && version <= gap.LastAssigned
	})
}
