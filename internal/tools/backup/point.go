package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
)

// restorePoint is a version that a backup can restore: a snapshot, and the commits of chain through version.
type restorePoint struct {
	base    *manifest
	chain   []segment
	version quire.Version
	// time is that of the snapshot or of the last commit, or zero if it is unknown.
	time time.Time
	// records has the hidden records that a restore consults, by key. replayPoint sets it.
	records map[string]quire.ObjectInfo
}

// selectPoint returns the state at options.Version or options.Time, or else the latest.
func (s store) selectPoint(options Options) (*restorePoint, error) {
	if options.Version == 0 && options.Time.IsZero() {
		point, err := s.selectLatest(options.Warn)
		if err == nil {
			return point, s.checkLogEnd(point.version)
		} else if !errors.Is(err, ErrIncomplete) || !s.hasOnlyRenamedManifest() {
			return point, err
		}
		base, scanErr := s.readNewestIntactManifest()
		if scanErr != nil || base.version == 0 {
			return nil, errors.Join(err, scanErr)
		}
		options.Warn(fmt.Sprintf("an unfinished update has renamed %s after a read error; using the snapshot of version %d", s.Locate(manifestName), base.version))
		return s.selectChainEnd(base)
	}
	segments, err := s.listSegments()
	if err != nil {
		return nil, err
	} else if options.Version != 0 {
		return s.selectVersion(segments, options.Version)
	}
	return s.selectTime(segments, options)
}

func (s store) selectLatest(warn func(string)) (*restorePoint, error) {
	base, err := s.readManifest(warn)
	if err != nil {
		return nil, err
	}
	return s.selectChainEnd(base)
}

func (s store) selectChainEnd(base *manifest) (*restorePoint, error) {
	segments, err := s.listSegmentsFrom(base.version)
	if err != nil {
		return nil, err
	}
	chain, through := findChain(segments, base.version, math.MaxUint64)
	if err := s.checkNoHole(segments, through, math.MaxUint64); err != nil {
		return nil, err
	}
	point, err := s.buildPoint(base, chain, through)
	if errors.Is(err, errDroppedBase) {
		return s.selectVersion(segments, through)
	}
	return point, err
}

// checkNoHole reports a segment that ends at or below limit, and that shows that the chain ending at through continued.
func (s store) checkNoHole(segments []segment, through, limit quire.Version) error {
	index := slices.IndexFunc(segments, func(later segment) bool { return later.after > through })
	if index >= 0 && !segments[index].isFirst && segments[index].through <= limit {
		return s.newHoleError(through, segments[index].after)
	}
	return nil
}

func (s store) newHoleError(after, through quire.Version) error {
	return s.newDamageError(logName, "lacks the commits after version %d through %d; the former can be restored by its number", after, through)
}

// checkChainEnd fails if a lost segment or a damaged manifest may have a state that follows the chain of base, which ends at through.
func (s store) checkChainEnd(segments []segment, base *manifest, through quire.Version) error {
	versions, err := s.listEarlierVersions(0)
	if err != nil {
		return err
	}
	name := manifestName
	if index, _ := slices.BinarySearch(versions, through+1); index < len(versions) {
		name = formatEarlierManifestName(versions[index])
	}
	next, err := s.readManifestFile(name)
	switch {
	case err != nil:
		return s.classifyReadError(name, err)
	case next.version <= through:
		return cmp.Or(s.checkNoHole(segments, through, math.MaxUint64), s.checkLogEnd(through))
	case next.previousVersion == base.version && next.logPosition > through:
		return s.newHoleError(through, next.logPosition)
	case next.previousVersion == base.version && through < next.earlierLogEnd && next.earlierLogEnd <= next.version &&
		!slices.ContainsFunc(segments, func(name segment) bool { return name.through == next.earlierLogEnd }):
		return s.newHoleError(through, next.earlierLogEnd)
	}
	return s.checkNoHole(segments, through, next.version)
}

func (s store) buildPoint(base *manifest, chain []segment, version quire.Version) (*restorePoint, error) {
	point := &restorePoint{base: base, chain: chain, version: version, time: base.time}
	if len(chain) == 0 {
		return point, nil
	} else if len(chain) > 1 {
		point.time = time.UnixMilli(int64(chain[len(chain)-2].timeMs)).UTC()
	}
	content, err := s.readSegment(chain[len(chain)-1])
	if err = cmp.Or(err, s.checkChainStart(base, chain[0])); err != nil {
		return nil, err
	}
	if err := checkLoggedVersion(chain[len(chain)-1], content, version); err != nil {
		return nil, err
	}
	for _, commit := range point.selectCommits(content) {
		point.time = commit.Time
	}
	return point, nil
}

// selectCommits removes the commits from content that the snapshot has, or that follow p.
func (p *restorePoint) selectCommits(content *segmentContent) []quire.WatchEvent {
	content.commits = slices.DeleteFunc(content.commits, func(commit quire.WatchEvent) bool {
		return commit.Version <= p.base.version || commit.Version > p.version
	})
	return content.commits
}

func (s store) selectVersion(segments []segment, version quire.Version) (*restorePoint, error) {
	base, selectionErr := s.selectManifest(Options{Version: version})
	if selectionErr == nil {
		return s.buildPoint(base, nil, version)
	} else if !errors.Is(selectionErr, ErrVersionNotRetained) && !errors.Is(selectionErr, ErrDamaged) && !errors.Is(selectionErr, ErrIncomplete) {
		return nil, selectionErr
	}
	for base, err := range s.scanIntactManifests() {
		if err != nil {
			return nil, err
		}
		if chain, through := findChain(segments, base.version, version); base.version < version && version <= through {
			point, err := s.buildPoint(base, chain, version)
			if !errors.Is(err, errDroppedBase) {
				return point, err
			}
			selectionErr = err
		}
	}
	return nil, selectionErr
}

// selectTime returns the latest state that is not after options.Time. It warns unless the log shows that no commit is in between.
func (s store) selectTime(segments []segment, options Options) (*restorePoint, error) {
	if err := s.checkTimeNotSkipped(segments, options.Time); err != nil {
		return nil, err
	}
	timeMs := encodeTime(options.Time)
	for base, err := range s.scanIntactManifests() {
		if err != nil {
			return nil, err
		}
		chain, through := findChain(segments, base.version, math.MaxUint64)
		version, isExact, err := s.findLastCommit(chain, timeMs)
		if err != nil {
			return nil, err
		}
		// The log's times are by the cluster's clock, so they override that of a snapshot.
		isBaseLater := base.time.IsZero() || base.time.After(options.Time) ||
			slices.ContainsFunc(segments, func(earlier segment) bool { return earlier.through <= base.version && earlier.timeMs > timeMs })
		if version < base.version && (isBaseLater || version != 0) {
			continue
		}
		if !isExact {
			if err := s.checkChainEnd(segments, base, through); err != nil {
				return nil, err
			}
		}
		point, err := s.selectVersion(segments, max(version, base.version))
		if err == nil && !isExact {
			options.Warn(fmt.Sprintf("the backup has no commit between %s and %s; using the state at the former time",
				point.time.Format(time.RFC3339Nano), options.Time.UTC().Format(time.RFC3339Nano)))
		}
		return point, err
	}
	if _, err := s.readManifest(func(string) {}); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w at or before %s", ErrVersionNotRetained, options.Time.UTC().Format(time.RFC3339Nano))
}

// findLastCommit returns the last version in chain that is known not to be after timeMs, or 0, and whether the next commit
// is known to be later. The commits of release 0.4.0 have no time.
func (s store) findLastCommit(chain []segment, timeMs uint64) (version quire.Version, hasLater bool, err error) {
	hasSkipped := false
	for _, name := range chain {
		if name.timeMs == 0 {
			hasSkipped = true
			continue
		} else if name.timeMs <= timeMs {
			version, hasSkipped = name.through, false
			continue
		}
		content, err := s.readSegment(name)
		if err != nil {
			return 0, false, err
		}
		for _, commit := range content.commits {
			switch {
			case commit.Time.IsZero():
				hasSkipped = true
			case encodeTime(commit.Time) <= timeMs:
				version, hasSkipped = commit.Version, false
			default:
				return version, !hasSkipped, nil
			}
		}
	}
	return version, false, nil
}
