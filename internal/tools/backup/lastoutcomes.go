package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// lastOutcomesPrefix and the end of a segment name a file with the decisions that follow the last segment of a log: aborts, and commits without a change. Its payload
// is the first and the last version of an interval without a change, and the loggedOutcomes of that interval.
const (
	lastOutcomesPrefix = "last-outcomes."
	lastOutcomesFormat = 1
)

func formatLastOutcomesName(after quire.Version) string {
	return lastOutcomesPrefix + strconv.FormatUint(after, 10)
}

// saveLastOutcomes saves the decisions through position, which no change separates from the last segment.
// A failed export only delays them until the next call.
func (l *logWriter) saveLastOutcomes(ctx context.Context, position quire.Version) error {
	export, after := lagSample{time.Now(), position}, l.next.after
	var outcomes *loggedOutcomes
	if !l.lacksOutcomeExport {
		// The next segment needs the owner pages again.
		exporter := l.outcomes
		var err error
		if outcomes, err = exporter.exportOutcomes(ctx, l.client, segment{after: after, through: position}); err != nil {
			return ctx.Err()
		}
	}
	if l.lacksOutcomeExport = outcomes == nil; outcomes != nil && len(outcomes.versions) > 0 {
		if payload := append(appendUvarints(nil, after, position), outcomes.encodeOutcomes(after)...); !bytes.Equal(payload, l.savedLastOutcomes) {
			if err := l.writeVerifiedFile(formatLastOutcomesName(after), durable.EncodeFile(lastOutcomesFormat, payload)); err != nil {
				return err
			}
			l.savedLastOutcomes = payload
			l.logEnd.recordOutcomes(outcomeInterval{after, position})
		}
	}
	l.savedExport.Store(&export)
	return nil
}

// removeLastOutcomes removes the file that the segment name has made redundant.
func (l *logWriter) removeLastOutcomes(name segment) error {
	if l.savedLastOutcomes == nil {
		return nil
	}
	l.savedLastOutcomes = nil
	l.logEnd.recordOutcomes(outcomeInterval{})
	return l.Remove(formatLastOutcomesName(name.after))
}

// readLastOutcomes returns nil unless a file of lastOutcomesPrefix belongs to the state of version.
func (s store) readLastOutcomes(version quire.Version) (*loggedOutcomes, error) {
	names, err := s.List("")
	starts := slices.DeleteFunc(listNamedVersions(names, lastOutcomesPrefix), func(after quire.Version) bool { return after > version })
	if err != nil || len(starts) == 0 {
		return nil, err
	}
	name := formatLastOutcomesName(slices.Max(starts))
	payload, _, err := s.readVersionedFile(name, lastOutcomesFormat, lastOutcomesFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader := codec.NewReader(payload)
	after, through := reader.ReadUvarint(), reader.ReadUvarint()
	outcomes, err := decodeOutcomes(reader.GetRemaining(), after)
	if err != nil {
		return nil, s.classifyDecodingError(name, err)
	} else if version < after || version > through {
		return nil, nil
	}
	// All versions of the interval have the same objects.
	for index := range outcomes.versions {
		outcomes.versions[index] = version
	}
	return outcomes, nil
}

// readFollowingOutcomes returns the decisions between version and the next commit, from the segment of that commit.
// It returns false if there is no such segment, and nil if that lacks its decisions.
func (s store) readFollowingOutcomes(version quire.Version) (outcomes *loggedOutcomes, hasSegment bool, err error) {
	segments, err := s.listSegmentsFrom(version)
	chain, _ := findChain(segments, version, version+1)
	if err != nil || len(chain) == 0 {
		return nil, false, err
	}
	content, err := s.readSegment(chain[0])
	if err != nil {
		return nil, false, err
	}
	nextVersion := chain[0].through + 1
	if index := slices.IndexFunc(content.commits, func(commit quire.WatchEvent) bool { return commit.Version > version }); index >= 0 {
		nextVersion = content.commits[index].Version
	}
	if content.outcomes != nil {
		for index, decisionVersion := range content.outcomes.versions {
			if version < decisionVersion && decisionVersion < nextVersion {
				content.outcomes.versions[index] = version
			}
		}
	}
	return content.outcomes, true, nil
}

// addLastOutcomes adds the decisions that follow the state of m to a copy of m. A state that options.Time selects lasts
// until the next commit. It opens a scratch database if it needs one.
func (s store) addLastOutcomes(m *manifest, options Options) (_ store, _ *manifest, err error) {
	if !m.hasOutcomes() {
		return s, m, nil
	}
	var outcomes *loggedOutcomes
	hasSegment := false
	if !options.Time.IsZero() {
		outcomes, hasSegment, err = s.readFollowingOutcomes(m.version)
	}
	if err == nil && !hasSegment {
		if outcomes, err = s.readLastOutcomes(m.version); err == nil && outcomes == nil {
			err = s.checkLastOutcomesKept(m.version)
		}
	}
	if errors.Is(err, ErrDamaged) {
		options.Warn(fmt.Sprintf("%v; after a whole restore, unknown chosen ids get unavailable until `quire outcome --accept-lost`", err))
	} else if err != nil || outcomes == nil && !hasSegment {
		return s, m, err
	}
	if s.scratch == nil {
		if s.scratch, err = openScratch(s.discardCache); err != nil {
			return s, nil, err
		}
	}
	extended, replay := *m, &outcomeReplay{scratch: s.scratch, version: m.version}
	if err := replay.addSegment(outcomes); err != nil {
		return s, nil, err
	}
	return s, &extended, replay.addPagesTo(&extended)
}
