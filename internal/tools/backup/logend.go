package backup

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// logEndName has the last version of a recent segment. No later segment shows the loss of the last ones, so this file does.
// Its name makes a copy of `manifest*` take it before the log.
const (
	logEndName   = manifestName + "-log-end"
	logEndFormat = 1
)

// logEnd has the last versions of the latest segment and of the file logEndName, as one updater wrote them.
type logEnd struct {
	segmentVersion atomic.Uint64
	mutex          sync.Mutex
	savedVersion   quire.Version
}

// saveLogEnd does nothing unless u has saved a segment since the last call.
func (u *updater) saveLogEnd() error {
	u.logEnd.mutex.Lock()
	defer u.logEnd.mutex.Unlock()
	version := u.logEnd.segmentVersion.Load()
	if version == u.logEnd.savedVersion {
		return nil
	}
	err := u.writeFile(logEndName, durable.EncodeFile(logEndFormat, appendUvarints(nil, version)))
	if err == nil {
		u.logEnd.savedVersion = version
	}
	return err
}

// readLogEnd returns 0 if the file is absent or damaged, since no state depends on it.
func (s store) readLogEnd() (quire.Version, error) {
	payload, _, err := s.readVersionedFile(logEndName, logEndFormat, logEndFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return 0, nil
	}
	return new(codec.NewReader(payload)).ReadUvarint(), err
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
