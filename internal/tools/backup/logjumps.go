package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// tagSegmentShared is optional, and has segmentContent.lastSharedVersions.
const tagSegmentShared codec.Tag = 4

// errDroppedBase reports a snapshot that the segment at its version does not continue.
var errDroppedBase = fmt.Errorf("%w: a recovery may have dropped the version of the snapshot", ErrDamaged)

// listLastSharedVersions returns segmentContent.lastSharedVersions for the segment name.
func listLastSharedVersions(ctx context.Context, client *quire.Client, name segment) (versions []quire.Version, err error) {
	if keyspace.IsSameHistory(name.after, name.through) {
		return nil, nil
	}
	gaps, err := client.ListVersionGaps(ctx)
	for _, gap := range gaps {
		if name.after < gap.LastShared && gap.End <= name.through {
			versions = append(versions, gap.LastShared)
		}
	}
	return versions, err
}

// findJump returns the versions around version that the history of the segment name is known to have, and whether a
// jump separates them. version may then be that of a commit that a recovery dropped.
func (c *segmentContent) findJump(name segment, version quire.Version) (previous, next quire.Version, isWithinJump bool) {
	known := slices.Clone(c.lastSharedVersions)
	for _, commit := range c.commits {
		known = append(known, commit.Version)
	}
	previous, next = name.after, name.through
	for _, knownVersion := range known {
		if knownVersion <= version {
			previous = max(previous, knownVersion)
		} else {
			next = min(next, knownVersion)
		}
	}
	return previous, next, previous < version && version < next && !keyspace.IsSameHistory(previous, next)
}

// checkLoggedVersion refuses a version in a jump of the segment name.
func checkLoggedVersion(name segment, content *segmentContent, version quire.Version) error {
	if previous, next, isWithinJump := content.findJump(name, version); isWithinJump {
		return fmt.Errorf("%w %d: the cluster began another history, and the log continues from version %d to %d", ErrVersionNotRetained, version, previous, next)
	}
	return nil
}

// checkChainStart returns errDroppedBase if first, which includes the version of base, jumps from an earlier version of its history.
func (s store) checkChainStart(base *manifest, first segment) error {
	if first.after == base.version || keyspace.IsSameHistory(base.version, first.through) && keyspace.IsSameHistory(first.after, base.version) {
		return nil
	}
	content, err := s.readSegment(first)
	if err != nil {
		return err
	}
	if previous, next, isWithinJump := content.findJump(first, base.version); isWithinJump && !keyspace.IsSameHistory(base.version, next) {
		return fmt.Errorf("%w, %d: the log continues from version %d to %d, and no earlier snapshot is retained; that snapshot can be restored by its number",
			errDroppedBase, base.version, previous, next)
	}
	return nil
}
