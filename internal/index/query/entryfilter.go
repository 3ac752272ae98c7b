package query

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	// maxUnverifiedCount bounds the descriptors that one evaluation reads from the shards.
	maxUnverifiedCount = 100_000
	// verifiedBatchCount bounds the descriptors that it holds at one time.
	verifiedBatchCount = 500
)

// entryFilter applies the filter of a request to the entries of one view. The zero value accepts every entry.
type entryFilter struct {
	filter *attributes.Filter
	// unverifiedEntries have only a signature of their metadata in the index, which does not exclude a match.
	unverifiedEntries []bindings.Entry
	// verifiedMatches is by key, since two views of one version can have different entries.
	verifiedMatches map[string]bool
}

func (f *entryFilter) evaluateEntry(entry bindings.Entry) attributes.Result {
	return f.filter.MatchObject(entry.GetSize(), entry.GetWriteTimeMs(), entry.GetAttributes())
}

// matchEntry requires collectUnverifiedEntries and verifyEntries to have run. It is safe for concurrent use.
func (f *entryFilter) matchEntry(entry bindings.Entry) bool {
	if f.filter == nil {
		return true
	}
	result := f.evaluateEntry(entry)
	return result == attributes.Match || result == attributes.Unverified && f.verifiedMatches[entry.GetKey()]
}

func (f *entryFilter) collectUnverifiedEntries(ctx context.Context, view *bindings.View, globText string) error {
	visitPaths, err := newPathVisitor(ctx, globText)
	if err != nil {
		return err
	}
	err = visitPaths(view, "", func(entry bindings.Entry) bool {
		if f.evaluateEntry(entry) == attributes.Unverified {
			f.unverifiedEntries = append(f.unverifiedEntries, entry)
		}
		return len(f.unverifiedEntries) <= maxUnverifiedCount
	})
	if len(f.unverifiedEntries) > maxUnverifiedCount {
		return errcode.New(errcode.TooLarge, "the filter selects over %d objects with large metadata in one index partition; narrow the scope or the filter", maxUnverifiedCount)
	}
	return err
}

// verifyEntries reads the descriptors of the unverified entries at version.
func (f *entryFilter) verifyEntries(ctx context.Context, objects ObjectSource, version uint64) error {
	f.verifiedMatches = make(map[string]bool, len(f.unverifiedEntries))
	for batch := range slices.Chunk(f.unverifiedEntries, verifiedBatchCount) {
		keys := make([]string, len(batch))
		for index, entry := range batch {
			keys[index] = entry.GetKey()
		}
		stored, err := objects.GetMetered(ctx, version, keys, func(int) error { return nil })
		for index := 0; index < len(stored) && err == nil; index++ {
			f.verifiedMatches[keys[index]], err = f.filter.MatchDescriptor(stored[index].Descriptor)
		}
		if errcode.Has(err, errcode.SnapshotTooOld) {
			return err
		} else if err != nil {
			return errcode.New(errcode.IndexUnavailable, "cannot read the large metadata of %d objects at version %d: %v", len(f.unverifiedEntries), version, err)
		}
	}
	return nil
}
