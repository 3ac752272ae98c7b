package gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The memory of a child prefix of a listing: its witness, the bounds of its gap, and their encoding.
const (
	witnessCopyCount     = 4
	witnessOverheadBytes = 384
)

// readSet collects what a transaction depends on. It may hold duplicates.
type readSet struct {
	keys   []string
	ranges []keyspace.Range
	// witnesses are keys of which only the existence matters. They are sorted and distinct after expandListings.
	witnesses []string
	// listedPrefixes are delimited listings that expandListings has not yet turned into witnesses and ranges.
	listedPrefixes []string
}

func (r *readSet) addDependencies(messages []*quirev1.ReadDependency) error {
	for index, message := range messages {
		if err := r.addDependency(message); err != nil {
			cause := errcode.From(err)
			return errcode.New(cause.Code, "reads[%d]: %s", index, cause.Message)
		}
	}
	if len(r.listedPrefixes) > maxReadOperations {
		return errcode.New(errcode.TooLarge, "the transaction has %d listing reads; the limit is %d", len(r.listedPrefixes), maxReadOperations)
	}
	return nil
}

func (r *readSet) addDependency(message *quirev1.ReadDependency) error {
	switch target := message.GetTarget().(type) {
	case *quirev1.ReadDependency_Key:
		r.keys = append(r.keys, target.Key)
		return keyspace.ValidateKey(target.Key)
	case *quirev1.ReadDependency_Witness:
		r.witnesses = append(r.witnesses, target.Witness)
		return keyspace.ValidateKey(target.Witness)
	case *quirev1.ReadDependency_Prefix:
		r.ranges = append(r.ranges, keyspace.NewPrefixRange(target.Prefix))
		return keyspace.ValidatePrefix(target.Prefix)
	case *quirev1.ReadDependency_Listing:
		r.listedPrefixes = append(r.listedPrefixes, target.Listing)
		return keyspace.ValidatePrefix(target.Listing)
	case *quirev1.ReadDependency_Range:
		start, end := target.Range.GetStart(), target.Range.GetEnd()
		if string(start) > string(end) {
			return errcode.New(errcode.InvalidArgument, "range start %.40q is above its end %.40q", start, end)
		}
		r.ranges = append(r.ranges, keyspace.Range{Start: string(start), End: string(end)}.Intersect(keyspace.FullRange))
		return cmp.Or(validateBound("range start", start), validateBound("range end", end))
	default:
		return errcode.New(errcode.InvalidArgument, "no target is set; expected key, prefix, range, listing or witness")
	}
}

// expandListings repeats each listing at the snapshot to learn its gaps and witnesses.
func (r *readSet) expandListings(ctx context.Context, shards shardReader, snapshot keyspace.Version, chargeBytes func(int) error) error {
	for _, prefix := range sortDistinct(r.listedPrefixes) {
		var witnesses []string
		options := shard.ListOptions{Range: keyspace.NewPrefixRange(prefix), Prefix: prefix, IsDelimited: true}
		err := visitPages(ctx, shards, snapshot, options, func(page shard.Page) error {
			for _, witness := range page.Witnesses {
				// A witness from another node shares its memory with the descriptors of the page.
				witnesses = append(witnesses, strings.Clone(witness))
			}
			if readCount := len(r.witnesses) + len(witnesses); readCount > keyspace.MaxReadCount {
				return newReadLimitError(readCount)
			}
			byteCount := 0
			for _, witness := range page.Witnesses {
				byteCount += witnessCopyCount*len(witness) + witnessOverheadBytes
			}
			return chargeBytes(byteCount)
		})
		if err != nil {
			return err
		}
		r.witnesses = append(r.witnesses, witnesses...)
		r.ranges = append(r.ranges, keyspace.GetListingGaps(prefix, options.Range, witnesses)...)
	}
	r.witnesses = sortDistinct(r.witnesses)
	return nil
}

func newReadLimitError(readCount int) error {
	return errcode.New(errcode.TooLarge, "the transaction has at least %d reads, where a range counts as two; the limit is %d, so depend on a prefix that covers them",
		readCount, keyspace.MaxReadCount)
}

// visitPages lists options.Range to its end.
func visitPages(ctx context.Context, shards shardReader, snapshot keyspace.Version, options shard.ListOptions, visit func(shard.Page) error) error {
	options.Limit, options.MaxBytes = maxListLimit, smallPageBytes
	for {
		page, err := shards.listPage(ctx, snapshot, options)
		if err == nil {
			err = visit(page)
		}
		if err != nil || page.NextStart == "" {
			return err
		}
		options.Range.Start = page.NextStart
	}
}
