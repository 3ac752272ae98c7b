package backup

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/palisade-docs/quire"
)

// removeVersion removes an earlier snapshot, and the log from it to the next one.
func (u *updater) removeVersion(ctx context.Context, version, nextVersion quire.Version) error {
	err := u.removeMatching(ctx, logName, func(name string) bool {
		parsed, isValid := parseSegmentName(name)
		return isValid && version <= parsed.after && parsed.through <= nextVersion
	})
	if err != nil {
		return err
	}
	return u.Remove(formatEarlierManifestName(version))
}

// removeUnreachableLog removes the files of the segments that precede the latest of versions, and are in none of their chains.
func (u *updater) removeUnreachableLog(ctx context.Context, versions []quire.Version) error {
	if len(versions) == 0 {
		return nil
	}
	// The bodies of a segment in progress are above logPosition.
	limit := min(slices.Max(versions), cmp.Or(u.logPosition.Load(), math.MaxUint64))
	segments, err := u.listSegments()
	if err != nil {
		return err
	}
	reachableEnds := map[quire.Version]bool{}
	for _, version := range versions {
		chain, _ := findChain(segments, version, limit)
		for _, name := range chain {
			reachableEnds[name.through] = true
		}
	}
	err = u.removeMatching(ctx, logName, func(name string) bool {
		parsed, isValid := parseSegmentName(name)
		return isValid && parsed.through <= limit && !reachableEnds[parsed.through]
	})
	if err != nil {
		return err
	}
	return u.removeMatching(ctx, logBodiesName, func(name string) bool {
		through, _, isValid := parseBodyName(name)
		return isValid && through <= limit && !reachableEnds[through]
	})
}

// removeUnreferencedBodies removes the large bodies that are neither in referenced nor referenced by the log.
func (u *updater) removeUnreferencedBodies(ctx context.Context, referenced map[digest]bool) error {
	u.referenceMutex.Lock()
	defer u.referenceMutex.Unlock()
	names, err := u.List(logBodiesName)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, parsed, isValid := parseBodyName(name); isValid {
			referenced[parsed] = true
		}
	}
	return u.removeUnreferenced(ctx, bodiesName, referenced)
}
