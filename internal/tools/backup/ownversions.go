package backup

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// isOwnVersion reports whether m is certainly an earlier state of the cluster and the history of latest.
func isOwnVersion(m, latest *manifest) bool {
	precedes := func(version quire.Version) bool { return keyspace.IsSameHistory(m.version, version) }
	return m.clusterID != "" && m.clusterID == latest.clusterID && m.version < latest.version &&
		(precedes(latest.version) || slices.ContainsFunc(latest.continuedVersions, precedes))
}

// findContinuedVersions returns manifest.continuedVersions for the snapshot of w.
func (w *writer) findContinuedVersions(ctx context.Context) ([]quire.Version, error) {
	savedVersions, err := w.listEarlierVersions(0)
	if err != nil || len(savedVersions) == 0 || keyspace.IsSameHistory(savedVersions[0], w.manifest.version) {
		return nil, err
	}
	gaps, err := w.client.ListVersionGaps(ctx)
	if err != nil {
		return nil, err
	}
	segments, err := w.listSegments()
	for _, name := range segments {
		savedVersions = append(savedVersions, name.through)
	}
	return selectContinuedVersions(gaps, w.manifest.version, savedVersions), err
}

// selectContinuedVersions follows gaps backward from version, until one may have dropped a commit. One of savedVersions
// within a gap shows that too, and the earlier snapshots may then be the base of the only copy of that commit.
func selectContinuedVersions(gaps []quire.VersionGap, version quire.Version, savedVersions []quire.Version) (continued []quire.Version) {
	for _, gap := range slices.Backward(gaps) {
		if gap.End > version && continued == nil {
			continue
		}
		isDropped := func(saved quire.Version) bool { return gap.LastShared < saved && saved < gap.End }
		if !keyspace.IsSameHistory(gap.End, version) || gap.LastShared == 0 || gap.LastShared != gap.LastAssigned || slices.ContainsFunc(savedVersions, isDropped) {
			break
		}
		continued, version = append(continued, gap.LastShared), gap.LastShared
	}
	return continued
}
