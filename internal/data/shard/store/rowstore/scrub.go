package rowstore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// Every scrubInterval, all files are verified at scrubStepBytes for each scrubStepDelay.
const (
	scrubInterval  = 6 * time.Hour
	scrubStepBytes = 1 << 20
	scrubStepDelay = 100 * time.Millisecond
)

func (s *Store) runScrubs(ctx context.Context) {
	for lifetime.Sleep(ctx, scrubInterval) {
		for _, next := range s.listRuns(isInFile) {
			if err := s.scrubFile(ctx, next.run); errors.Is(err, store.ErrCorrupt) {
				s.reportDamage(err)
			}
		}
	}
}

// scrubFile skips a file that a merge has read and replaced meanwhile.
func (s *Store) scrubFile(ctx context.Context, target *run) error {
	source := s.acquireRun(target)
	defer s.releaseSnapshot(source)
	if len(source.runs) == 0 || ctx.Err() != nil {
		return nil
	}
	selection, stepBytes := allRows, 0
	selection.VerifiesIndexes = true
	_, err := target.readBytes(nil, target.root, new([]byte))
	return cmp.Or(err, scanRuns(source.runs, selection, nil, func(row object.Entry) string {
		if stepBytes += store.GetEntryBytes(row); stepBytes >= scrubStepBytes {
			if stepBytes = 0; !lifetime.Sleep(ctx, scrubStepDelay) {
				return keyspace.MaxBound
			}
		}
		return ""
	}))
}

// reportDamage also excludes the damaged file from merges for a while, so that the others can be merged.
func (s *Store) reportDamage(damage error) {
	if failed, isReadError := errors.AsType[readError](damage); isReadError {
		failed.run.damageTime.Store(new(time.Now()))
	}
	s.config.OnCorruption(damage)
}

// IsRepaired reports whether damage is a failed read of s whose bytes are readable again, or are no longer in use.
func (s *Store) IsRepaired(damage error) bool {
	failed, isReadError := errors.AsType[readError](damage)
	if !isReadError {
		return false
	}
	source := s.acquireRun(failed.run)
	defer s.releaseSnapshot(source)
	if len(source.runs) == 0 {
		return true
	}
	_, err := failed.run.readBytes(nil, failed.source, new([]byte))
	return err == nil
}
