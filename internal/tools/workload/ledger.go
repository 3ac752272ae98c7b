package workload

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const resolveConcurrency = 64

// ledger is the state that the acknowledged commits imply. Its updates commute, so the order in
// which acknowledgements arrive does not matter.
type ledger struct {
	// folders has nil for those that this part never uses.
	folders []*folderRecord

	mutex           sync.Mutex
	unknownOutcomes []unknownOutcome
}

// folderSummary identifies the contents of a folder.
type folderSummary struct {
	// fileCount counts the movable files.
	fileCount int
	// digest is the sum of hashFile over every object except the manifest.
	digest      uint64
	revision    uint64
	manifestCRC uint32
}

type folderRecord struct {
	mutex    sync.Mutex
	expected folderSummary
	// manifestRevision is the revision in the manifest that expected.manifestCRC describes.
	manifestRevision uint64
	lastWriteVersion uint64
	// pendingWriteCount counts the writes to the folder that have begun and have no known outcome.
	pendingWriteCount int
	// sizeCorrection is the estimated effect of the unknown outcomes on the file count. The audit ignores it.
	sizeCorrection  int
	isSizeEstimated bool
}

// folderChange is the effect of one commit on one folder.
type folderChange struct {
	fileCountDelta int
	digestDelta    uint64
	// revision is that of the written manifest, or 0 if the manifest is not written.
	revision    uint64
	manifestCRC uint32
}

// settleFunc applies the outcome of a write. version is 0 if it is not known.
type settleFunc func(isCommitted bool, version uint64)

type unknownOutcome struct {
	err    *UnknownOutcomeError
	settle settleFunc
}

func newLedger(layout *layout) *ledger {
	l := &ledger{folders: make([]*folderRecord, len(layout.folders))}
	for index, folder := range layout.folders {
		if folder.prefix != "" {
			l.folders[index] = &folderRecord{}
		}
	}
	return l
}

func (l *ledger) hashFile(name string, checksum uint64) uint64 {
	return distribution.DeriveSeed(xxhash.Sum64String(name), checksum)
}

func (l *ledger) summarizeFolder(contents FolderContents) (folderSummary, error) {
	summary := folderSummary{manifestCRC: crc32.ChecksumIEEE(contents.Manifest)}
	for _, entry := range contents.Entries {
		name := getBaseName(entry.Key)
		if name != ManifestName {
			summary.digest += l.hashFile(name, entry.Checksum)
		}
		if isMovable(name) {
			summary.fileCount++
		}
	}
	var err error
	summary.revision, err = parseRevision(contents.Manifest)
	return summary, err
}

func (l *ledger) getFileCount(folder int) int {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	return record.expected.fileCount + record.sizeCorrection
}

// assumeSizeChange makes the size of folder an estimate, which later listings correct.
func (l *ledger) assumeSizeChange(folder, fileCountDelta int) {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.sizeCorrection, record.isSizeEstimated = record.sizeCorrection+fileCountDelta, true
}

// correctSize replaces the size of folder by listedCount if it is an estimate, and returns the change.
func (l *ledger) correctSize(folder, listedCount int) (fileCountDelta int) {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	if record.isSizeEstimated {
		fileCountDelta = listedCount - record.expected.fileCount - record.sizeCorrection
		record.sizeCorrection += fileCountDelta
	}
	return fileCountDelta
}

// isUnchangedSince reports whether no write to folder can have committed after version, given
// that the caller itself has ownWriteCount writes pending there.
func (l *ledger) isUnchangedSince(folder int, version uint64, ownWriteCount int) bool {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	return record.lastWriteVersion <= version && record.pendingWriteCount == ownWriteCount
}

// beginWrite precedes each write to folder, and finishWrite follows its outcome.
func (l *ledger) beginWrite(folder int) {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.pendingWriteCount++
}

func (l *ledger) finishWrite(folder int, change folderChange, isCommitted bool, version uint64) {
	record := l.folders[folder]
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.pendingWriteCount--
	if !isCommitted {
		return
	}
	record.lastWriteVersion = max(record.lastWriteVersion, version)
	record.addChange(change, min(1, change.revision))
}

// addChange applies commits, of which manifestWriteCount wrote the manifest.
func (r *folderRecord) addChange(change folderChange, manifestWriteCount uint64) {
	r.expected.fileCount += change.fileCountDelta
	r.expected.digest += change.digestDelta
	// Counting commits, instead of copying change.revision, exposes a lost update.
	r.expected.revision += manifestWriteCount
	if change.revision > r.manifestRevision {
		r.manifestRevision, r.expected.manifestCRC = change.revision, change.manifestCRC
	}
}

// settleOutcome calls settle with the outcome of a write that returned version and err: at once,
// or from resolveOutcomes if the outcome is unknown.
func (l *ledger) settleOutcome(version uint64, err error, settle settleFunc) {
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.unknownOutcomes = append(l.unknownOutcomes, unknownOutcome{err: unknown, settle: settle})
		return
	}
	settle(err == nil, version)
}

// resolveOutcomes settles every unknown outcome. No write may be in flight.
func (l *ledger) resolveOutcomes(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(resolveConcurrency)
	for _, outcome := range l.unknownOutcomes {
		group.Go(func() error {
			return retryCall(groupCtx, func(ctx context.Context) error {
				isCommitted, err := outcome.err.Resolve(ctx)
				if err != nil {
					return fmt.Errorf("resolve (%w): %w", outcome.err, err)
				}
				outcome.settle(isCommitted, 0)
				return nil
			})
		})
	}
	return group.Wait()
}
