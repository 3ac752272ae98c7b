package lease

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// DefaultTerm is the usual time from a grant or renewal until the lease expires.
	DefaultTerm = time.Second
	// MaxTerm is the longest such time.
	MaxTerm = 8 * time.Second
	// RenewalInterval is the period at which a holder renews its lease.
	RenewalInterval = DefaultTerm / 4
	// MaxHold bounds a lease with all its renewals. It is the default conflict window, after which the holder's snapshot is too old.
	MaxHold = 30 * time.Second
	// MaxRangeCount bounds the result of SummarizeRanges.
	MaxRangeCount = 256
)

// Kind is the expected duration of a lease, in ascending order.
type Kind uint8

const (
	// KindRecord is the lease of a commit whose record is ready.
	KindRecord Kind = iota
	// KindShort is the lease of a transaction that is expected to end within DefaultTerm.
	KindShort
	// KindLong is the lease of any other transaction.
	KindLong
)

// RangeRequest describes a lease.
type RangeRequest struct {
	ID   ID
	Kind Kind
	// Owner is the principal that is charged for comparing the request with others.
	Owner string
	// Protected is what no other record may write, and Writes what the holder will write.
	Protected, Writes keyspace.RangeSet
	// IsGuarded protects Writes too, except from the guarded requests that are granted at the same time. Those form a group.
	IsGuarded bool
	Term      time.Duration
}

// CountRanges returns the number of ranges in Protected and Writes.
func (r *RangeRequest) CountRanges() int { return len(r.Protected) + len(r.Writes) }

func (r *RangeRequest) protectsKey(key string) bool {
	return r.Protected.Contains(key) || r.IsGuarded && r.Writes.Contains(key)
}

// hasDependency reports whether one of the requests writes into Protected of the other.
func (r *RangeRequest) hasDependency(other *RangeRequest) bool {
	return hasOverlap(r.Protected, other.Writes) || hasOverlap(r.Writes, other.Protected)
}

func (r *RangeRequest) conflictsWith(other *RangeRequest) bool {
	return (r.IsGuarded || other.IsGuarded) && hasOverlap(r.Writes, other.Writes) || r.hasDependency(other)
}

func hasOverlap(a, b keyspace.RangeSet) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, b.Overlaps)
}

// SummarizeRanges returns at most MaxRangeCount ranges that cover ranges. It keeps the gaps whose bounds have the
// shortest common prefixes, so that it merges within a folder before it merges across folders.
func SummarizeRanges(ranges keyspace.RangeSet) keyspace.RangeSet {
	if len(ranges) <= MaxRangeCount {
		return ranges
	}
	commonLengths := make([]int, len(ranges)-1)
	for index := range commonLengths {
		commonLengths[index] = keyspace.GetCommonPrefixLength(ranges[index].End, ranges[index+1].Start)
	}
	minMergedLength := slices.Sorted(slices.Values(commonLengths))[MaxRangeCount-1]
	summary := keyspace.RangeSet{ranges[0]}
	for index, next := range ranges[1:] {
		if commonLengths[index] < minMergedLength {
			summary = append(summary, next)
		} else {
			summary[len(summary)-1].End = next.End
		}
	}
	return summary
}

// hiddenKinds has the ranges of the hidden keys that are named after a tenant's keys, and then that of all others.
// A key belongs to the first that contains it.
var hiddenKinds = []keyspace.Range{
	keyspace.NewPrefixRange(keyspace.EpochTombstonePrefix), keyspace.NewPrefixRange(keyspace.FolderTombstonePrefix), keyspace.NewPrefixRange(keyspace.PrefixTombstonePrefix),
	keyspace.NewPrefixRange(keyspace.RetentionRulePrefix), keyspace.NewPrefixRange(keyspace.VersioningRulePrefix), keyspace.NewPrefixRange(keyspace.PurgePrefix),
	keyspace.GetErasureConflictRange(""), keyspace.NewPrefixRange(keyspace.HiddenPrefix),
}

// SummarizeLeaseRanges applies SummarizeRanges to each of hiddenKinds and to the visible keys separately. Hidden keys share
// a long prefix, so a common summary would first merge the gaps between them, which hold the keys of other tenants.
func SummarizeLeaseRanges(ranges keyspace.RangeSet) keyspace.RangeSet {
	if len(ranges) <= MaxRangeCount {
		return ranges
	}
	var summarizedKinds, summary keyspace.RangeSet
	for _, kindRange := range hiddenKinds {
		kind := keyspace.RangeSet{kindRange}.Subtract(summarizedKinds)
		summary = summary.Union(SummarizeRanges(ranges.Intersect(kind)).Intersect(kind))
		summarizedKinds = summarizedKinds.Union(kind)
	}
	return summary.Union(SummarizeRanges(ranges.Subtract(summarizedKinds)).Subtract(summarizedKinds))
}
