package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
)

// errNewHold reports a restore that began after the expired versions were selected.
var errNewHold = errors.New("no file is removed, because a restore has begun")

// readHeldVersion returns the version through which the restores that hold base need the log, or 0 if there is none.
// A hold of release 0.5.0 is empty, and holds every later segment.
func (s store) readHeldVersion(names []string, base quire.Version) (through quire.Version) {
	for _, name := range names {
		if !strings.HasPrefix(name, formatHoldPrefix(base)) {
			continue
		}
		content, readErr := s.readFile(name)
		version, err := strconv.ParseUint(string(content), 10, 64)
		if readErr != nil || err != nil || version < base {
			return math.MaxUint64
		}
		through = max(through, version)
	}
	return through
}

// findOwnerIndex returns the index of the last of versions that precedes through, or -1. The files of the log that end
// at through are removed with that snapshot.
func findOwnerIndex(versions []quire.Version, through quire.Version) int {
	index, _ := slices.BinarySearch(versions, through)
	return index - 1
}

// removeVersions removes those of versions, which is in ascending order, that are in removed, each with its log through
// the next snapshot. It returns the remaining segments. A hole in the log is no reason to remove the segments after it.
func (u *updater) removeVersions(ctx context.Context, versions, removed []quire.Version) ([]segment, error) {
	// The files of a segment that the listing lacks are above position.
	position := cmp.Or(u.logPosition.Load(), math.MaxUint64)
	segments, err := u.listSegments()
	if err != nil || len(versions) == 0 {
		return segments, err
	}
	removed, names, err := u.withdrawManifests(removed)
	if err != nil {
		return nil, err
	}
	versions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(versions, removed))))
	neededEnds := map[quire.Version]bool{}
	for index, version := range versions {
		limit := u.readHeldVersion(names, version)
		if slices.Contains(removed, version) {
			if limit != 0 {
				return nil, fmt.Errorf("%w at version %d", errNewHold, version)
			}
			continue
		}
		if index+1 < len(versions) {
			limit = max(limit, versions[index+1])
		}
		chain, _ := findChain(segments, version, limit)
		for _, name := range chain {
			neededEnds[name.through] = true
		}
	}
	isRemoved := func(through quire.Version) bool {
		index := findOwnerIndex(versions, through)
		return through <= position && !neededEnds[through] && (index < 0 || slices.Contains(removed, versions[index]))
	}
	err = u.removeMatching(ctx, logName, func(name string) bool {
		parsed, isValid := parseSegmentName(name)
		return isValid && isRemoved(parsed.through)
	})
	if err != nil {
		return nil, err
	}
	err = u.removeMatching(ctx, logBodiesName, func(name string) bool {
		through, _, isValid := parseBodyName(name)
		return isValid && isRemoved(through)
	})
	// The last of these files before a snapshot may also cover that, if no change is in between.
	outcomeStarts := slices.Sorted(slices.Values(listNamedVersions(names, lastOutcomesPrefix)))
	for index, after := range outcomeStarts {
		mayCoverSnapshot := index+1 == len(outcomeStarts) || slices.ContainsFunc(versions, func(version quire.Version) bool {
			return after <= version && version < outcomeStarts[index+1] && !slices.Contains(removed, version)
		})
		if err == nil && isRemoved(after+1) && !neededEnds[after] && !mayCoverSnapshot {
			err = u.Remove(formatLastOutcomesName(after))
		}
	}
	for _, version := range removed {
		if err == nil && slices.Contains(names, formatRevertedName(version)) {
			err = u.Remove(formatRevertedName(version))
		}
		if err == nil {
			err = u.Remove(formatWithdrawnName(version))
		}
	}
	return slices.DeleteFunc(segments, func(name segment) bool { return isRemoved(name.through) }), err
}
