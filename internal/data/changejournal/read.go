package changejournal

import (
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// maxBlocksPerRead bounds the disk reads of one Read whose range matches few commits.
const maxBlocksPerRead = 64

// Page holds every commit in (after, Through] that writes into the range of a Read, restricted to
// that range. The commits are shared and must not be modified.
type Page struct {
	Commits []object.Commit
	Through keyspace.Version
}

// Read returns the commits above after that write into keyRange. The page ends after the commit
// that reaches maxBytes, and may end earlier; Through is above after unless the journal ends there.
//
// It returns JournalTruncated if the journal has keyRange only from a later version, and
// Unavailable if it does not follow all of keyRange.
func (j *Journal) Read(keyRange keyspace.Range, after keyspace.Version, maxBytes int) (Page, error) {
	j.mutex.Lock()
	err := j.checkCoverage(keyRange, after)
	stored, through := j.stored[j.findStoredAfter(after):], j.through
	recent, recentAfter := j.recent, j.recentAfter
	j.mutex.Unlock()
	if err != nil {
		return Page{}, err
	}
	builder := pageBuilder{page: Page{Through: after}, keyRange: keyRange, remainingBytes: maxBytes}
	var prefixes [][]byte
	if len(stored) > 0 {
		prefixes = listRangePrefixes(keyRange)
	}
	readCount := 0
	for _, block := range stored {
		var commits []object.Commit
		switch {
		case !block.filter.containsAll(prefixes):
		case builder.page.Through >= recentAfter && len(prefixes) == 0:
			// No further block can be skipped, and one call may share the commits instead of copying them.
			builder.addCommits(recent, through)
			return builder.page, nil
		case builder.page.Through >= recentAfter:
			commits, _ = SplitCommits(recent, block.through)
		case readCount == maxBlocksPerRead:
			return builder.page, nil
		default:
			readCount++
			if commits, err = j.readBlock(block, keyRange); err != nil {
				return Page{}, j.handleReadError(err, block, keyRange, after)
			}
		}
		if !builder.addCommits(commits, block.through) {
			return builder.page, nil
		}
	}
	builder.addCommits(recent, through)
	return builder.page, nil
}

// IsInMemory reports whether a Read of the commits after the given version needs no stored block.
func (j *Journal) IsInMemory(after keyspace.Version) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return after >= j.recentAfter
}

func (j *Journal) checkCoverage(keyRange keyspace.Range, after keyspace.Version) error {
	oldest := max(j.oldest, j.coverage.GetMax(keyRange))
	if oldest == notCovered {
		return errcode.New(errcode.Unavailable, "the change journal does not follow range %v", keyRange)
	}
	if after < oldest {
		return NewTruncatedError(keyRange, after, oldest)
	}
	return nil
}

// NewTruncatedError returns the JournalTruncated error of a read that starts below oldest.
func NewTruncatedError(keyRange keyspace.Range, after, oldest keyspace.Version) error {
	err := errcode.New(errcode.JournalTruncated, "changes after version %d were requested; the journal of range %v starts after %d", after, keyRange, oldest)
	err.OldestVersion = oldest
	return err
}

// readBlock returns the commits of block, restricted to keyRange.
func (j *Journal) readBlock(block storedBlock, keyRange keyspace.Range) ([]object.Commit, error) {
	j.decodeSlots <- struct{}{}
	defer func() { <-j.decodeSlots }()
	if length := int(block.position.Length); heapsize.IsLargeAllocation(length) {
		j.largeBlockSlot <- struct{}{}
		defer func() { <-j.largeBlockSlot }()
		heapsize.PrepareAllocation(length)
	}
	record, err := j.log.Read(block.position)
	if err != nil {
		return nil, err
	}
	_, body, err := decodeHeader(record)
	if err != nil {
		return nil, err
	}
	commits, err := decodeBody(body)
	if err != nil {
		return nil, err
	}
	commits, _ = SplitCommits(commits, block.through)
	return restrictCommits(commits, keyRange)
}

// restrictCommits removes, in place, the mutations outside keyRange. If those are most of the bytes, it
// returns a copy, so that a page does not retain whole blocks.
func restrictCommits(commits []object.Commit, keyRange keyspace.Range) ([]object.Commit, error) {
	kept, keptBytes, totalBytes := commits[:0], 0, 0
	for _, commit := range commits {
		totalBytes += GetCommitBytes(commit)
		if commit.Mutations = ClipMutations(commit.Mutations, keyRange); len(commit.Mutations) > 0 {
			kept, keptBytes = append(kept, commit), keptBytes+GetCommitBytes(commit)
		}
	}
	if 2*keptBytes >= totalBytes {
		return kept, nil
	}
	return DecodeCommits(AppendCommits(nil, kept))
}

type pageBuilder struct {
	page           Page
	keyRange       keyspace.Range
	remainingBytes int
}

// addCommits extends the page with commits, which are complete through the given version, and
// reports whether the page has room for more. Commits that lie wholly in the range are not copied.
func (b *pageBuilder) addCommits(commits []object.Commit, through keyspace.Version) bool {
	_, commits = SplitCommits(commits, b.page.Through)
	isShared := len(b.page.Commits) == 0
	for index, commit := range commits {
		mutationCount := len(commit.Mutations)
		commit.Mutations = ClipMutations(commit.Mutations, b.keyRange)
		isShared = isShared && len(commit.Mutations) == mutationCount
		if isShared {
			b.page.Commits = commits[: index+1 : index+1]
		} else if len(commit.Mutations) > 0 {
			b.page.Commits = append(b.page.Commits, commit)
		}
		if b.remainingBytes -= GetCommitBytes(commit); b.remainingBytes <= 0 {
			b.page.Through = commit.Version
			return false
		}
	}
	b.page.Through = max(b.page.Through, through)
	return true
}
