package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// Verify reads one whole version of the backup, with its snapshot and the log between them. It needs no cluster and
// no write access.
func Verify(ctx context.Context, options Options) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.cachesDownloads = true
	files, err := openStore(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	point, err := files.selectPoint(options)
	if err != nil {
		return Summary{}, err
	}
	files.rereadsPacks = len(point.chain) > 0
	m, err := files.verifyPoint(ctx, point, options)
	if errors.Is(err, ErrDamaged) {
		// An update may have removed the version meanwhile.
		if _, selectionErr := files.selectManifest(Options{Version: point.base.version}); errors.Is(selectionErr, ErrVersionNotRetained) {
			err = selectionErr
		}
	}
	if err != nil {
		return Summary{}, err
	}
	return m.buildSummary(), nil
}

func (s store) verifyPoint(ctx context.Context, point *restorePoint, options Options) (*manifest, error) {
	if err := s.checkNotWithdrawn(point); err != nil {
		return nil, err
	}
	seenBodies := map[digest]bool{}
	if err := s.verifyUnseenFiles(ctx, point.base, options, seenBodies); err != nil {
		return nil, err
	}
	if err := s.verifyLog(ctx, point, options, seenBodies); err != nil {
		return nil, err
	}
	// The replay shows that each moved body exists.
	replayed, m, err := s.replayPoint(ctx, point, options)
	defer replayed.scratch.removeFiles(options.Warn)
	if err != nil {
		return nil, err
	}
	// A restore also merges the log into the history.
	history := historyReplay{files: replayed, point: point}
	err = history.replayHistory(ctx, m)
	history.db.removeFiles(options.Warn)
	return m, err
}

// verifyLog reads the segments of point, their parts, and their large bodies other than seenBodies.
func (s store) verifyLog(ctx context.Context, point *restorePoint, options Options, seenBodies map[digest]bool) error {
	hasRestore, damage, visitedVersion := false, logDamage{}, point.base.version
	err := options.runTransfers(ctx, func(ctx context.Context, submitTask transferSubmitter) error {
		// Damage cancels no task, since one of an earlier segment may find more.
		err := prefetchInOrder(ctx, point.chain, segmentPrefetchCount, s.readSegment, func(owner segment, content *segmentContent) error {
			if err := damage.getError(); err != nil {
				return err
			}
			intactVersion := visitedVersion
			submit := func(memoryBytes int64, task func() error) {
				submitTask(memoryBytes, func() error { return damage.recordError(task(), intactVersion) })
			}
			visitedVersion = owner.through
			for _, name := range content.parts {
				submit(workerMemoryBytes, func() error {
					_, err := s.readHashedFile(owner.formatBodyName(name), name)
					return err
				})
			}
			for _, commit := range point.selectCommits(content) {
				if !hasRestore && checkOrdinaryCommit(commit) != nil {
					hasRestore = true
					options.Warn(fmt.Sprintf("release 0.5.0 has logged a whole restore from version %d on, so this state lacks the history, "+
						"the S3 versions and the outcomes that it brought; a later snapshot has them", commit.Version))
				}
				for _, change := range commit.Changes {
					if info := change.Object; info != nil && !isPacked(info) && !seenBodies[info.SHA256] {
						seenBodies[info.SHA256] = true
						s.submitBodyCheck(ctx, submit, info, new(progress.Counters))
					}
				}
			}
			return nil
		})
		return damage.recordError(err, visitedVersion)
	})
	return cmp.Or(err, damage.getError())
}

// logDamage has the earliest damage of a log. A copy of a log that was being written lacks the bodies of its last segments.
type logDamage struct {
	mutex         sync.Mutex
	err           error
	intactVersion quire.Version
}

// recordError returns err unless it is damage, which follows intactVersion.
func (d *logDamage) recordError(err error, intactVersion quire.Version) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil || intactVersion < d.intactVersion {
		d.err, d.intactVersion = fmt.Errorf("%w; the log is intact through version %d, which --at selects", err, intactVersion), intactVersion
	}
	return nil
}

func (d *logDamage) getError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err
}

func (s store) verifyFiles(ctx context.Context, m *manifest, options Options) error {
	return s.verifyUnseenFiles(ctx, m, options, map[digest]bool{})
}

// verifyUnseenFiles skips the large bodies in seenBodies, and adds the others.
func (s store) verifyUnseenFiles(ctx context.Context, m *manifest, options Options, seenBodies map[digest]bool) error {
	counters := options.Progress
	counters.StartPhase("Verifying", m.objectCount, m.byteCount)
	err := options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		return s.visitTables(ctx, m, func(name digest, objects table) error {
			s.submitPackCheck(submit, name, objects, counters)
			for index := range objects {
				switch info := &objects[index]; {
				case isPacked(info):
				case seenBodies[info.SHA256]:
					counters.AddDone(1, info.Size)
				default:
					seenBodies[info.SHA256] = true
					s.submitBodyCheck(ctx, submit, info, counters)
				}
			}
			return nil
		})
	})
	if err == nil {
		err = prefetchInOrder(ctx, m.outcomePages, options.getWorkerCount(), func(name digest) (page []byte, err error) {
			if name != suspensionPageName {
				_, err = s.readOutcomePage(name)
			}
			return nil, err
		}, func(digest, []byte) error { return nil })
	}
	if err != nil {
		return err
	}
	return s.verifyHistory(ctx, m.history, options, seenBodies)
}

// submitPackCheck takes a pack whose table has been read.
func (s store) submitPackCheck(submit transferSubmitter, name digest, objects table, counters *progress.Counters) {
	submit(workerMemoryBytes, func() (err error) {
		if !s.defersBodyChecks {
			_, _, err = s.readPack(name)
		}
		counters.AddDone(objects.countPacked())
		return err
	})
}

func (s store) submitBodyCheck(ctx context.Context, submit transferSubmitter, info *quire.ObjectInfo, counters *progress.Counters) {
	name, memoryBytes := formatFileName(bodiesName, info.SHA256), estimateStreamMemory(info)
	if s.defersBodyChecks {
		memoryBytes = 0
	}
	submit(memoryBytes, func() error {
		defer counters.AddDone(1, 0)
		if s.defersBodyChecks {
			// An absent file may have a spare copy.
			if isPresent, err := s.Exists(name); isPresent || err != nil {
				counters.AddDone(0, info.Size)
				return err
			}
		}
		return s.verifyBody(name, info, counters.NewWriter(ctx))
	})
}

// visitTables visits the tables of m in key order, and checks their order and their totals.
func (s store) visitTables(ctx context.Context, m *manifest, visit func(name digest, objects table) error) error {
	var objectCount, byteCount int64
	var previousKey string
	err := prefetchInOrder(ctx, m.packs, tablePrefetchCount, s.readTable, func(name digest, objects table) error {
		if objects[0].Key <= previousKey {
			return s.newDamageError(manifestName, "has key %q after key %q", objects[0].Key, previousKey)
		}
		if !objects.hasHiddenRecords() {
			objectCount += int64(len(objects))
		}
		for index := range objects {
			byteCount, previousKey = byteCount+objects[index].Size, objects[index].Key
		}
		return visit(name, objects)
	})
	if err != nil {
		return err
	}
	if objectCount != m.objectCount || byteCount != m.byteCount {
		return s.newDamageError(manifestName, "states %d objects of %d bytes, but its packs have %d of %d", m.objectCount, m.byteCount, objectCount, byteCount)
	}
	return nil
}
