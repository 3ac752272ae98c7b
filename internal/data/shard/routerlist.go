package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// ListOptions selects one page of a listing.
type ListOptions struct {
	Range keyspace.Range
	// IsDelimited groups the keys by their first delimiter after Prefix. Range lies under Prefix.
	Prefix      string
	IsDelimited bool
	// Limit bounds the entries and witnesses together. 0 is no bound.
	Limit int
	// MaxBytes ends the page after the item with which its keys and descriptors reach this size.
	// 0 is no bound.
	MaxBytes int
	// IsPacked returns Page.PackedEntries instead of Page.Entries.
	IsPacked bool
	// IncludesTails adds Page.Tails to a packed page.
	IncludesTails bool
	// IsHistoryOnly states that the version is below the read floor of the log, which a replica may not know yet.
	IsHistoryOnly bool
}

// Page is one page of a listing.
type Page struct {
	Entries []object.Entry
	// PackedEntries is the input of object.UnpackListing, or empty if there is no entry.
	PackedEntries []byte
	// Tails completes the descriptors of PackedEntries; see object.VisitDescriptors.
	Tails []byte
	// Witnesses holds the first existing key under each child prefix.
	Witnesses []string
	// NextStart is "" if the page covers all of Range. Otherwise it covers exactly [Range.Start,
	// NextStart), which ends just after its last entry, or after the subtree of its last witness.
	NextStart string
	// HasReachedMaxBytes is set by Router.List if ListOptions.MaxBytes ended the page.
	HasReachedMaxBytes bool
}

// List returns one page of options.Range at version. The page may span several shards.
func (r *Router) List(ctx context.Context, version uint64, options ListOptions) (Page, error) {
	options.Range = options.Range.Intersect(keyspace.FullRange)
	if options.IsDelimited {
		options.Range = options.Range.Intersect(keyspace.Range{Start: options.Prefix, End: options.Prefix + keyspace.MaxBound})
	}
	if options.Limit <= 0 {
		options.Limit = math.MaxInt
	}
	if options.MaxBytes <= 0 {
		options.MaxBytes = math.MaxInt
	}
	var page Page
	for !options.Range.IsEmpty() && options.Limit > 0 && options.MaxBytes > 0 {
		part, err := r.listFromOneReplica(ctx, version, options)
		if err != nil {
			return Page{}, err
		}
		page = Page{
			Entries: appendPart(page.Entries, part.Entries), PackedEntries: object.JoinListings(page.PackedEntries, part.PackedEntries),
			Tails: appendPart(page.Tails, part.Tails), Witnesses: appendPart(page.Witnesses, part.Witnesses), NextStart: part.NextStart,
		}
		if part.NextStart == "" {
			break
		}
		options.Range.Start = part.NextStart
		packedCount, packedBytes := object.MeasureListing(part.PackedEntries)
		options.Limit -= len(part.Entries) + packedCount + len(part.Witnesses)
		options.MaxBytes -= packedBytes
		for _, entry := range part.Entries {
			options.MaxBytes -= store.GetEntryBytes(entry)
		}
		for _, witness := range part.Witnesses {
			options.MaxBytes -= len(witness)
		}
	}
	page.HasReachedMaxBytes = options.MaxBytes <= 0
	return page, nil
}

// maxParallelCheckCount bounds the concurrent calls of CheckListing.
const maxParallelCheckCount = 16

// CheckListing returns the refusal that a later page of options.Range at version would get for a purge.
// A replica checks only the keys that it holds, so this lists at most one entry of each stripe.
func (r *Router) CheckListing(ctx context.Context, version uint64, options ListOptions) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxParallelCheckCount)
	for _, stripe := range r.env.View.GetState().Map.SplitRange(options.Range) {
		checks.Go(func() error {
			_, err := r.listFromOneReplica(ctx, version, ListOptions{Range: stripe, Prefix: options.Prefix, Limit: 1, MaxBytes: math.MaxInt, IsHistoryOnly: options.IsHistoryOnly})
			return err
		})
	}
	return checks.Wait()
}

// appendPart is append that takes over part instead of copying it into an empty slice.
func appendPart[T any](items, part []T) []T {
	if len(items) == 0 {
		return part
	}
	return append(items, part...)
}

// listFromOneReplica lists from the start of the range to a limit or to the end of what one replica
// holds, which may be several consecutive shards.
func (r *Router) listFromOneReplica(ctx context.Context, version uint64, options ListOptions) (page Page, err error) {
	if ctx.Err() != nil {
		return Page{}, newUnavailableError(ctx, nil, ctx.Err())
	}
	scope := GetHistoryScope(ctx)
	if startTime := time.Now(); r.local != nil && r.local.findHeldEnd(options.Range.Start) != "" && r.isLocalReady(ctx, scope.getRequiredVersion(version)) {
		if page, err = r.local.listEntries(version, scope, options); err == nil {
			r.local.observeRead(startTime)
		}
		if !errcode.Has(err, errcode.Unavailable) {
			return page, err
		}
	}
	request := &shardpb.ListRequest{
		Version: version, Start: []byte(options.Range.Start), End: []byte(options.Range.End), Prefix: []byte(options.Prefix),
		IsDelimited: options.IsDelimited, Limit: uint64(options.Limit), MaxBytes: uint64(options.MaxBytes),
		IsPacked: options.IsPacked, IncludesTails: options.IncludesTails, HistorySnapshot: scope.Snapshot, PurgeVersion: scope.PurgeVersion,
		IsHistoryOnly: options.IsHistoryOnly,
	}
	return callShard(ctx, r, options.Range.Start, func(ctx context.Context, peer *transport.Peer) (Page, error) {
		response, err := listMethod.Call(ctx, peer, request)
		if err != nil {
			return Page{}, err
		}
		part := Page{Witnesses: response.Witnesses, NextStart: string(response.NextStart)}
		if request.IsPacked {
			part.PackedEntries, part.Tails = response.Entries, slices.Clip(response.Tails)
		} else {
			part.Entries, err = decodeEntries(response.Entries)
		}
		return part, err
	})
}
