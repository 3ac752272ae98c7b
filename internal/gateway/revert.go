package gateway

import (
	"bytes"
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A revert of more than maxErasureDependencyCount objects depends on all erasures under its source.
const maxErasureDependencyCount = 1000

// entryStream lists a key or a prefix at one version.
type entryStream struct {
	shards  shardReader
	version keyspace.Version
	scope   shard.HistoryScope
	// options.Range is the part that is not loaded.
	options shard.ListOptions
	entries []object.Entry
}

// newEntryStream starts at the key name+start.
func newEntryStream(shards shardReader, version keyspace.Version, name, start string, isPrefix bool) *entryStream {
	keyRange := keyspace.Range{Start: name + start, End: keyspace.GetSuccessor(name)}
	if isPrefix {
		keyRange.End = keyspace.NewPrefixRange(name).End
	}
	return &entryStream{shards: shards, version: version, options: shard.ListOptions{Range: keyRange, Prefix: name, Limit: maxListLimit, MaxBytes: smallPageBytes}}
}

// peekSuffix returns the next key without the stream's prefix, or keyspace.MaxBound at the end.
func (s *entryStream) peekSuffix(ctx context.Context) (string, error) {
	for len(s.entries) == 0 {
		if s.options.Range.IsEmpty() {
			return keyspace.MaxBound, nil
		}
		page, err := s.shards.listPage(shard.WithHistoryScope(ctx, s.scope), s.version, s.options)
		if err != nil {
			return "", err
		}
		s.entries, s.options.Range.Start = page.Entries, cmp.Or(page.NextStart, keyspace.MaxBound)
	}
	return s.entries[0].Key[len(s.options.Prefix):], nil
}

// checkRemainder returns the refusal of a purge in the part that is not loaded.
func (s *entryStream) checkRemainder(ctx context.Context) error {
	if s.options.Range.IsEmpty() {
		return nil
	}
	options := s.options
	options.IsHistoryOnly = s.shards.isHistoryOnly
	return s.shards.router.CheckListing(shard.WithHistoryScope(ctx, s.scope), s.version, options)
}

// takeDescriptor consumes the next entry if it has suffix, and otherwise returns nil.
func (s *entryStream) takeDescriptor(suffix string) (descriptor []byte) {
	if len(s.entries) > 0 && s.entries[0].Key[len(s.options.Prefix):] == suffix {
		descriptor, s.entries = s.entries[0].Descriptor, s.entries[1:]
	}
	return descriptor
}

// revertPlan turns a copy with a PastSource into the writes of a planner.
type revertPlan struct {
	*planner
	write  write
	result *quirev1.RevertResult
}

func validateRevert(w write, writeCount int) error {
	switch {
	case w.kind != writeCopy || w.attributes != nil || len(w.sealedSource) > 0 || writeCount > 1:
		return errcode.New(errcode.InvalidArgument, "past applies only to a copy without attributes and sealed_source that is the only write of its transaction")
	case w.past.Version == 0:
		return errcode.New(errcode.InvalidArgument, "past.version is 0; expected the version to revert to")
	}
	position, err := parseBatchStart(w.past.Start)
	if w.past.Batched || len(w.past.Start) > 0 {
		err = cmp.Or(api.ValidateBatchedRevert(w.key, w.destination, w.isOverwrite), err)
	}
	return cmp.Or(err, keyspace.ValidateVisibility(w.key), keyspace.ValidateVisibility(w.destination), validateBound("the destination with past.start", []byte(w.destination+position)))
}

// planWrites merges the old source with the current destination, so that only the differences take memory.
func (r revertPlan) planWrites(ctx context.Context, pinSource sourcePinner) error {
	w := r.write
	position, err := parseBatchStart(w.past.Start)
	if err != nil {
		return err
	}
	sourceReader, err := pinSource(ctx, r.shards, w.key, w.past.Version)
	sources := newEntryStream(sourceReader, r.shards.resolveAlias(w.past.Version), w.key, position, w.isRecursive)
	sources.scope.Snapshot = r.snapshot
	if errcode.Has(err, errcode.SnapshotTooOld) {
		// A replica's refusal also names the retention or the purge.
		if r.shards.isOwnVersion(w.past.Version) {
			if _, readErr := sources.peekSuffix(ctx); errcode.Has(readErr, errcode.SnapshotTooOld) {
				return readErr
			}
		}
		return err
	} else if err != nil {
		return err
	}
	destinations := newEntryStream(r.shards, r.snapshot, w.destination, position, w.isRecursive)
	readRange, keyCount := destinations.options.Range, 0
	for ; ; keyCount++ {
		sourceSuffix, sourceErr := sources.peekSuffix(ctx)
		destinationSuffix, destinationErr := destinations.peekSuffix(ctx)
		if err := cmp.Or(sourceErr, destinationErr); err != nil {
			return err
		}
		suffix := min(sourceSuffix, destinationSuffix)
		if suffix == keyspace.MaxBound || sourceSuffix == keyspace.MaxBound && w.key != w.destination {
			break
		}
		if w.past.Batched && r.isBatchFull(keyCount) {
			r.result.NextStart = []byte(suffix)
			break
		}
		old, current := sources.takeDescriptor(suffix), destinations.takeDescriptor(suffix)
		if old != nil {
			r.result.ObjectCount++
		}
		if err := r.revertKey(suffix, old, current); err != nil {
			return err
		}
	}
	r.addDependencies(readRange)
	switch {
	case len(w.past.Start) > 0:
		return nil
	case keyCount == 0:
		return errcode.New(errcode.NotFound, "%q has no object at version %d", w.key, w.past.Version)
	}
	// A first batch must not commit if a purge would refuse a later one.
	return sources.checkRemainder(ctx)
}

// addDependencies makes a write in readRange, a purge or an erasure after the snapshot abort the commit.
func (r revertPlan) addDependencies(readRange keyspace.Range) {
	w := r.write
	r.reads.ranges = append(r.reads.ranges, readRange)
	r.dependOnRules(w.key, keyspace.RetentionRulePrefix, keyspace.PurgePrefix)
	if r.result.WrittenCount > maxErasureDependencyCount {
		r.reads.ranges = append(r.reads.ranges, keyspace.GetErasureConflictRange(w.key))
	}
}

// replaceHistoryConflict names the object instead of the hidden key of an erasure or a change of the retentions.
func replaceHistoryConflict(response *quirev1.CommitResponse) {
	name := response.ConflictKey + string(response.ConflictRange.GetStart())
	if !keyspace.RetentionRange.Contains(name) {
		return
	}
	key, isErasure := keyspace.ParseErasureConflictKey(name)
	switch {
	case !isErasure:
		response.ConflictKey, response.ConflictRange, response.Contention = "", nil, nil
	case response.ConflictKey == "":
		response.ConflictRange = &quirev1.KeyRange{Start: []byte(key), End: []byte(keyspace.NewPrefixRange(key).End)}
	default:
		response.ConflictKey = key
	}
	if response.Contention != nil {
		response.Contention.Name = key
	}
}

func (r revertPlan) revertKey(suffix string, old, current []byte) error {
	isInPlace := r.write.key == r.write.destination
	if old == nil && !isInPlace || isSameObject(old, current) {
		return nil
	}
	// suffix and old share their memory with a whole page.
	key, err := r.internKey(strings.Clone(r.write.destination + suffix))
	switch {
	case err != nil:
		return err
	case old == nil:
		r.result.DeletedCount++
	case current != nil && !isInPlace && !r.write.isOverwrite:
		return newOccupiedError(key, r.snapshot)
	default:
		r.result.WrittenCount++
		if r.result.WrittenCount <= maxErasureDependencyCount {
			r.reads.keys = append(r.reads.keys, keyspace.FormatErasureConflictKey(r.write.key+suffix))
		}
	}
	if r.writeKey(key, value{descriptor: bytes.Clone(old)}); r.writeCount > keyspace.MaxWriteCount {
		return errcode.New(errcode.TooLarge, "the revert changes more than %d keys; instead: %s", keyspace.MaxWriteCount, api.LargeRevertSteps)
	}
	return r.chargeOperand(len(key) + len(old))
}

// isSameObject reports whether two descriptors differ in at most what a copy does not keep.
func isSameObject(first, second []byte) bool {
	if len(first) == 0 || len(second) == 0 {
		return false
	}
	var firstBuffer, secondBuffer [256]byte
	first, firstErr := appendCopiedFields(firstBuffer[:0], first)
	second, secondErr := appendCopiedFields(secondBuffer[:0], second)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}

// appendCopiedFields appends descriptor without its change time and its promotion.
func appendCopiedFields(buffer, descriptor []byte) ([]byte, error) {
	descriptor, err := object.RemoveMetadata(descriptor, keyspace.S3PromotionName)
	if err != nil {
		return nil, err
	}
	return object.AppendWithChangeTime(buffer, descriptor, 0)
}
