package filetree

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"sync"
	"syscall"
)

// scanComparison reports how the tree of an import differs between its two passes.
type scanComparison struct {
	scan    scanFunc
	options Options
	seed    maphash.Seed
	// isSkippedByPath holds the path hash of each entry that only the first pass has visited so far.
	isSkippedByPath map[uint64]bool
	// addedSkipCount is the change of the number of skipped entries since the first pass.
	addedSkipCount int64
}

func newScanComparison(scan scanFunc, options Options) *scanComparison {
	return &scanComparison{scan: scan, options: options, seed: maphash.MakeSeed(), isSkippedByPath: map[uint64]bool{}}
}

func (c *scanComparison) scanFirstPass(ctx context.Context, visit func(entry) error) error {
	return c.scan(ctx, func(e entry) error {
		c.isSkippedByPath[maphash.String(c.seed, e.path)] = e.problem != nil
		return visit(e)
	})
}

// scanSecondPass warns about each entry that only this pass skips. Files that have disappeared are an
// error, or with Options.ShouldSkipInvalid a warning.
func (c *scanComparison) scanSecondPass(ctx context.Context, visit func(entry) error) error {
	err := c.scan(ctx, func(e entry) error {
		if err := visit(e); err != nil {
			return err
		}
		pathHash := maphash.String(c.seed, e.path)
		switch wasSkipped := c.isSkippedByPath[pathHash]; {
		case e.problem != nil && !wasSkipped:
			c.addedSkipCount++
			c.options.Warn("skipping " + e.problem.Error())
		case e.problem == nil && wasSkipped:
			c.addedSkipCount--
		}
		delete(c.isSkippedByPath, pathHash)
		return nil
	})
	var missingCount int64
	for _, wasSkipped := range c.isSkippedByPath {
		if !wasSkipped {
			missingCount++
		}
	}
	if err != nil || missingCount == 0 {
		return err
	}
	if !c.options.ShouldSkipInvalid {
		return fmt.Errorf("%d of the files were moved or deleted during the import", missingCount)
	}
	c.addedSkipCount += missingCount
	c.options.Warn(fmt.Sprintf("skipping %d of the files: they were moved, deleted or made unreadable during the import", missingCount))
	return nil
}

// skippedFiles holds the files that disappeared or became unreadable between the second pass and their transfer.
type skippedFiles struct {
	mutex   sync.Mutex
	entries []entry
}

// skipFile adds e and returns true if err is such a failure to open it. A nil s skips nothing.
func (s *skippedFiles) skipFile(e entry, err error) bool {
	if s == nil || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrPermission) {
		return false
	}
	e.problem = describeUnreadable(e.path, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(s.entries, e)
	return true
}

// reportFiles warns about each file, and counts it as skipped instead of transferred. All transfers must have ended.
func (s *skippedFiles) reportFiles(summary *Summary, warn func(message string)) {
	for _, e := range s.entries {
		warn("skipping " + e.problem.Error())
		summary.ObjectCount--
		summary.ByteCount -= e.size
		summary.SkippedCount++
	}
}
