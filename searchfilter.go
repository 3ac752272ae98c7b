package quire

import (
	"time"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// SearchFilter selects the objects that meet all of its conditions. A field with its zero value is no condition.
type SearchFilter struct {
	// ContentTypes are alternatives, such as "application/pdf" and "image/*". The case and the parameters of
	// an object's type are ignored.
	ContentTypes []string
	// MinSize and MaxSize are inclusive.
	MinSize int64
	MaxSize *int64
	// ObjectInfo.WriteTime is in the half-open interval [ModifiedSince, ModifiedBefore).
	ModifiedSince, ModifiedBefore time.Time
	// Metadata holds pairs that the object's metadata contains exactly.
	Metadata map[string]string
}

// WithFilter restricts the hits and the totals of any query. It changes no score.
func WithFilter(filter SearchFilter) SearchOption {
	return func(options *searchOptions) { options.filter = filter }
}

// SortNewestFirst orders the hits by descending WriteTime, and then by key.
func SortNewestFirst() SearchOption {
	return func(options *searchOptions) { options.order = quirev1.SearchOrder_SEARCH_ORDER_NEWEST_FIRST }
}

// SortOldestFirst orders the hits by ascending WriteTime, and then by key.
func SortOldestFirst() SearchOption {
	return func(options *searchOptions) { options.order = quirev1.SearchOrder_SEARCH_ORDER_OLDEST_FIRST }
}

func (f *SearchFilter) validateSizes() error {
	if f.MinSize < 0 || f.MaxSize != nil && *f.MaxSize < 0 {
		return newError(CodeInvalidArgument, "the filter's MinSize or MaxSize is negative")
	}
	return nil
}

func (f *SearchFilter) buildMessage() *quirev1.SearchFilter {
	message := &quirev1.SearchFilter{ContentTypes: f.ContentTypes, MinSize: uint64(f.MinSize), ModifiedSinceMs: roundUpToUnixMs(f.ModifiedSince), Metadata: f.Metadata}
	if f.MaxSize != nil {
		message.MaxSize = new(uint64(*f.MaxSize))
	}
	if !f.ModifiedBefore.IsZero() {
		message.ModifiedBeforeMs = new(roundUpToUnixMs(f.ModifiedBefore))
	}
	return message
}

// roundUpToUnixMs returns the first write time that is not before instant.
func roundUpToUnixMs(instant time.Time) uint64 {
	return uint64(max(instant.Add(time.Millisecond-1).UnixMilli(), 0))
}
