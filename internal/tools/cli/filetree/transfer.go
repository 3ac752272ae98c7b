package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const (
	// DefaultWorkerCount applies if Options.WorkerCount is 0.
	DefaultWorkerCount = 16
	maxWorkerCount     = 1024

	// maxBatchedBodyBytes is the largest body that is held in memory. A larger one is streamed.
	maxBatchedBodyBytes = 1 << 20
	maxBatchBytes       = 4 << 20
	maxBatchEntries     = 128

	maxListedProblems = 20
)

// ErrInvalidEntries is wrapped by the error that lists the entries that cannot be transferred.
var ErrInvalidEntries = errcode.New(errcode.InvalidArgument, "nothing was written")

// ErrIncomplete is wrapped by every error of the second pass, which may have had an effect.
var ErrIncomplete = errors.New("the transfer is incomplete")

// Options configures Import and Export.
type Options struct {
	// WorkerCount is the number of batches in flight.
	WorkerCount uint
	// ShouldSkipInvalid turns each entry that cannot be transferred into a warning.
	ShouldSkipInvalid bool
	// Warn receives one message for each skipped entry. Required.
	Warn func(message string)
	// Progress is updated during the transfer. Required.
	Progress *progress.Counters
}

// Summary is the result of a transfer.
type Summary struct {
	// Version is the snapshot of an export, or a version that includes all of an import.
	Version     quire.Version `json:"version"`
	ObjectCount int64         `json:"object_count"`
	ByteCount   int64         `json:"byte_count"`
	// UnchangedCount is the part of ObjectCount that an import found already stored.
	UnchangedCount int64 `json:"unchanged_count"`
	SkippedCount   int64 `json:"skipped_count"`
}

// NormalizePrefix returns the key prefix of a directory: name with a final slash, unless it is empty.
func NormalizePrefix(name string) string {
	if name == "" || strings.HasSuffix(name, "/") {
		return name
	}
	return name + "/"
}

// entry is a file and its object.
type entry struct {
	key string
	// path is a local path: usable as it is for an import, and relative to the root for an export.
	path string
	size int64
	// modificationTime is that of the file when an import inspected it.
	modificationTime time.Time
	// problem, if set, is why the entry cannot be transferred. It names the entry.
	problem error
	// isIgnored makes problem a warning even without Options.ShouldSkipInvalid.
	isIgnored bool
}

// isFolderMarker reports whether e is the object with which S3 tools represent a directory.
func (e entry) isFolderMarker() bool { return e.size == 0 && strings.HasSuffix(e.key, "/") }

// scanFunc visits every entry of a source, and stops at the first error.
type scanFunc func(ctx context.Context, visit func(entry) error) error

// validateEntries is the first pass. It returns the number of entries that will be skipped.
func validateEntries(ctx context.Context, scan scanFunc, options Options) (skippedCount int64, err error) {
	var problems []error
	var problemCount int
	options.Progress.StartPhase("Checking", 0, 0)
	err = scan(ctx, func(e entry) error {
		switch {
		case e.problem == nil:
			options.Progress.AddDone(1, e.size)
		case e.isIgnored || options.ShouldSkipInvalid:
			skippedCount++
			options.Warn("skipping " + e.problem.Error())
		default:
			if problemCount++; problemCount <= maxListedProblems {
				problems = append(problems, e.problem)
			}
		}
		return nil
	})
	if err != nil || problemCount == 0 {
		return skippedCount, err
	}
	if problemCount > maxListedProblems {
		problems = append(problems, fmt.Errorf("and %d more", problemCount-maxListedProblems))
	}
	list := strings.ReplaceAll(errors.Join(problems...).Error(), "\n", "\n  ")
	return skippedCount, fmt.Errorf("%w, because these entries cannot be transferred:\n  %s", ErrInvalidEntries, list)
}

// transferFunc transfers either one entry above maxBatchedBodyBytes, or any number of smaller ones.
// It sets Version and UnchangedCount in its result, and adds to Progress.DoneBytes.
type transferFunc func(ctx context.Context, batch []entry) (Summary, error)

// transferEntries is the second pass. Its totals are the counts of the first one.
func transferEntries(ctx context.Context, verb string, scan scanFunc, transfer transferFunc, options Options) (Summary, error) {
	options.Progress.StartPhase(verb, options.Progress.DoneObjects.Load(), options.Progress.DoneBytes.Load())
	var summary Summary
	var summaryMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + int(min(cmp.Or(options.WorkerCount, DefaultWorkerCount), maxWorkerCount))) // One is the scan.
	submit := func(batch []entry, batchBytes int64) {
		group.Go(func() error {
			result, err := transfer(ctx, batch)
			if err != nil {
				return err
			}
			options.Progress.DoneObjects.Add(int64(len(batch)))
			summaryMutex.Lock()
			defer summaryMutex.Unlock()
			summary.Version = max(summary.Version, result.Version)
			summary.ObjectCount += int64(len(batch))
			summary.ByteCount += batchBytes
			summary.UnchangedCount += result.UnchangedCount
			return nil
		})
	}
	group.Go(func() error { return scanBatches(ctx, scan, submit, options.ShouldSkipInvalid) })
	if err := group.Wait(); err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return summary, nil
}

func scanBatches(ctx context.Context, scan scanFunc, submit func(batch []entry, batchBytes int64), shouldSkipInvalid bool) error {
	var batch []entry
	var batchBytes int64
	err := scan(ctx, func(e entry) error {
		switch {
		case e.problem != nil && !e.isIgnored && !shouldSkipInvalid:
			return e.problem // The source has changed since the first pass.
		case e.problem != nil:
		case e.size > maxBatchedBodyBytes:
			submit([]entry{e}, e.size)
		default:
			if len(batch) == maxBatchEntries || batchBytes+e.size > maxBatchBytes {
				submit(batch, batchBytes)
				batch, batchBytes = nil, 0
			}
			batch, batchBytes = append(batch, e), batchBytes+e.size
		}
		return ctx.Err()
	})
	if err == nil && len(batch) > 0 {
		submit(batch, batchBytes)
	}
	return err
}

func getKeys(batch []entry) []string {
	keys := make([]string, len(batch))
	for index, e := range batch {
		keys[index] = e.key
	}
	return keys
}
