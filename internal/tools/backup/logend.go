package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// logEndName has the last version of a recent segment. No later segment shows the loss of the last ones, so this file does.
// It then has the interval of the last file of lastOutcomesPrefix, if that follows this segment. Its name makes a copy of `manifest*` take it before the log.
const (
	logEndName   = manifestName + "-log-end"
	logEndFormat = 1
)

// logEnd has the last versions of the latest segment and of the file logEndName, as one updater wrote them.
type logEnd struct {
	segmentVersion atomic.Uint64
	mutex          sync.Mutex
	savedVersion   quire.Version
	// outcomes is the interval of the last file of lastOutcomesPrefix that the updater wrote.
	outcomes, savedOutcomes outcomeInterval
}

// outcomeInterval is the first and the last version to which a file of lastOutcomesPrefix applies. The zero value has none.
type outcomeInterval struct{ after, through quire.Version }

func (e *logEnd) recordOutcomes(interval outcomeInterval) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outcomes = interval
}

// saveLogEnd does nothing unless u has saved a segment or outcomes since the last call.
func (u *updater) saveLogEnd() error {
	u.logEnd.mutex.Lock()
	defer u.logEnd.mutex.Unlock()
	version := u.logEnd.segmentVersion.Load()
	outcomes := u.logEnd.outcomes
	if version == u.logEnd.savedVersion && outcomes == u.logEnd.savedOutcomes {
		return nil
	}
	storedVersion := version
	if version == 0 {
		// The last segment is that of an earlier updater.
		var err error
		if storedVersion, err = u.readLogEnd(); err != nil {
			return err
		}
	}
	err := u.writeFile(logEndName, durable.EncodeFile(logEndFormat, appendUvarints(nil, storedVersion, outcomes.after, outcomes.through)))
	if err == nil {
		u.logEnd.savedVersion, u.logEnd.savedOutcomes = version, outcomes
	}
	return err
}

// readLogEnd returns 0 if the file is absent or damaged, since no state depends on it.
func (s store) readLogEnd() (quire.Version, error) {
	version, _, err := s.readLogEndFile()
	return version, err
}

// readLogEndFile returns the zero interval for a file of release 0.6.0, which ends after the version.
func (s store) readLogEndFile() (quire.Version, outcomeInterval, error) {
	payload, _, err := s.readVersionedFile(logEndName, logEndFormat, logEndFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return 0, outcomeInterval{}, nil
	}
	reader := codec.NewReader(payload)
	return reader.ReadUvarint(), outcomeInterval{reader.ReadUvarint(), reader.ReadUvarint()}, err
}

// checkLastOutcomesKept returns ErrDamaged if the file of lastOutcomesPrefix for the state of version is lost. A later
// segment or snapshot may have replaced it, so those are listed last.
func (s store) checkLastOutcomesKept(version quire.Version) error {
	_, saved, err := s.readLogEndFile()
	if err != nil || version < saved.after || version > saved.through {
		return err
	}
	name := formatLastOutcomesName(saved.after)
	names, err := s.List("")
	if err != nil || slices.Contains(names, name) {
		return err
	}
	segments, err := s.listSegmentsFrom(version)
	if err != nil || slices.ContainsFunc(segments, func(other segment) bool { return other.through > version }) {
		return err
	}
	versions, err := s.listEarlierVersions(0)
	if err != nil || len(versions) > 0 && versions[len(versions)-1] > saved.through {
		return err
	}
	return fmt.Errorf("%w: the file %s is missing", ErrDamaged, name)
}

// checkLogEnd fails if a log had reached a version after through that no segment or snapshot has any more.
func (s store) checkLogEnd(through quire.Version) error {
	logEnd, err := s.readLogEnd()
	if err != nil || logEnd <= through {
		return err
	}
	// A prune removes a segment only after a later snapshot is complete, so the snapshots are listed last.
	segments, err := s.listSegmentsFrom(through)
	if err != nil || slices.ContainsFunc(segments, func(name segment) bool { return name.through >= logEnd }) {
		return err
	}
	versions, err := s.listEarlierVersions(0)
	if err != nil || len(versions) > 0 && versions[len(versions)-1] >= logEnd {
		return err
	}
	for _, name := range segments {
		through = max(through, name.through)
	}
	return s.newHoleError(through, logEnd)
}
