package changejournal

import (
	"math"
	"slices"
	"sort"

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

// Read returns the commits above after that write into ranges. The page ends after the commit
// that reaches maxBytes, and may end earlier; Through is above after unless the journal ends there.
//
// It returns JournalTruncated if the journal has ranges only from a later version, and
// Unavailable if it does not follow all of ranges.
func (j *Journal) Read(ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (Page, error) {
	return j.readPage(ranges, ranges, after, maxBytes)
}

// ReadRetentions is Read for keyspace.RetentionRange, whose commits a replica appends whatever ranges it follows.
// They begin after GetStart(nil).
func (j *Journal) ReadRetentions(after keyspace.Version, maxBytes int) (Page, error) {
	return j.readPage(keyspace.RangeSet{keyspace.RetentionRange}, nil, after, maxBytes)
}

// readPage is Read, and requires the coverage only of the ranges covered.
func (j *Journal) readPage(ranges, covered keyspace.RangeSet, after keyspace.Version, maxBytes int) (Page, error) {
	j.mutex.Lock()
	err := j.checkCoverage(covered, after)
	stored, through := j.stored[j.findStoredAfter(after):], j.through
	recent, recentAfter := j.recent, j.recentAfter
	j.mutex.Unlock()
	if err != nil {
		return Page{}, err
	}
	builder := pageBuilder{page: Page{Through: after}, ranges: ranges, remainingBytes: maxBytes}
	var prefixLists [][][]byte
	if len(stored) > 0 {
		prefixLists = listSetPrefixes(ranges)
	}
	readCount, loader := 0, batchLoader{journal: j}
	for _, block := range stored {
		var commits []object.Commit
		switch {
		case len(prefixLists) > 0 && !slices.ContainsFunc(prefixLists, block.filter.containsAll):
		case builder.page.Through >= recentAfter && len(prefixLists) == 0:
			// No further block can be skipped, and one call may share the commits instead of copying them.
			builder.addCommits(recent, through)
			return builder.page, nil
		case builder.page.Through >= recentAfter:
			commits, _ = SplitCommits(recent, block.through)
		case readCount == maxBlocksPerRead:
			return builder.page, nil
		default:
			readCount++
			if commits, err = j.readBlock(&loader, block, ranges); err != nil {
				return Page{}, j.handleReadError(err, block, covered, after)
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

func (j *Journal) checkCoverage(ranges keyspace.RangeSet, after keyspace.Version) error {
	oldest := max(j.oldest, j.coverage.GetMaxOfSet(ranges))
	if oldest == notCovered {
		return errcode.New(errcode.Unavailable, "the change journal does not follow range %v", ranges.GetEnvelope())
	}
	if after < oldest {
		return NewTruncatedError(ranges, after, oldest)
	}
	return nil
}

// NewTruncatedError returns the JournalTruncated error of a read that starts below oldest.
func NewTruncatedError(ranges keyspace.RangeSet, after, oldest keyspace.Version) error {
	err := errcode.New(errcode.JournalTruncated, "changes after version %d were requested; the journal of range %v starts after %d", after, ranges.GetEnvelope(), oldest)
	err.OldestVersion = oldest
	return err
}

// readBlock returns the commits of block, restricted to ranges.
func (j *Journal) readBlock(loader *batchLoader, block storedBlock, ranges keyspace.RangeSet) ([]object.Commit, error) {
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
	header, body, err := decodeHeader(record)
	if err != nil {
		return nil, err
	}
	if header.batches, err = loader.loadBatches(body); err != nil {
		return nil, err
	}
	commits, err := decodeValidCommits(header, body, math.MaxInt)
	if err != nil {
		return nil, err
	}
	commits, _ = SplitCommits(commits, block.through)
	return restrictCommits(commits, ranges)
}

// restrictCommits removes, in place, the mutations outside ranges. If those are most of the bytes, it
// returns a copy, so that a page does not retain whole blocks.
func restrictCommits(commits []object.Commit, ranges keyspace.RangeSet) ([]object.Commit, error) {
	kept, keptBytes, totalBytes := commits[:0], 0, 0
	for _, commit := range commits {
		totalBytes += GetCommitBytes(commit)
		if commit.Mutations = restrictMutations(commit.Mutations, ranges); len(commit.Mutations) > 0 {
			kept, keptBytes = append(kept, commit), keptBytes+GetCommitBytes(commit)
		}
	}
	if 2*keptBytes >= totalBytes {
		return kept, nil
	}
	return DecodeCommits(AppendCommits(nil, kept))
}

// restrictMutations returns the sorted mutations that lie in ranges. It copies them only if several ranges have some.
func restrictMutations(mutations []object.Mutation, ranges keyspace.RangeSet) (kept []object.Mutation) {
	for len(mutations) > 0 {
		firstKey := mutations[0].Key
		if ranges = ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].End > firstKey }):]; len(ranges) == 0 {
			break
		}
		if part := ClipMutations(mutations, ranges[0]); len(kept) == 0 {
			kept = part
		} else {
			kept = append(kept, part...)
		}
		if ranges = ranges[1:]; len(ranges) == 0 {
			break
		}
		mutations = ClipMutations(mutations, ranges.GetEnvelope())
	}
	return kept
}

type pageBuilder struct {
	page           Page
	ranges         keyspace.RangeSet
	remainingBytes int
}

// addCommits extends the page with commits, which are complete through the given version, and
// reports whether the page has room for more. Commits that lie wholly in the range are not copied.
func (b *pageBuilder) addCommits(commits []object.Commit, through keyspace.Version) bool {
	_, commits = SplitCommits(commits, b.page.Through)
	isShared := len(b.page.Commits) == 0
	for index, commit := range commits {
		mutationCount := len(commit.Mutations)
		commit.Mutations = restrictMutations(commit.Mutations, b.ranges)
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
