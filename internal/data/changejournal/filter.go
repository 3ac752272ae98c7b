package changejournal

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// maxFixedPrefixBytes and maxSeparatorCount define the indexed prefixes, and are part of the block format.
	maxFixedPrefixBytes = 8
	maxSeparatorCount   = 16
	// A filter has up to maxBitsPerPrefix, and about the block's uncompressed size over filterSizeDivisor at most.
	maxBitsPerPrefix  = 16
	filterSizeDivisor = 32
)

// prefixFilter is a Bloom filter of the indexed prefixes of a block's keys. An empty one matches any range.
type prefixFilter []byte

// appendIndexedPrefixes appends the prefixes of key above minLength that have 1, 2, 4 or 8 bytes, or that end
// with one of its first maxSeparatorCount slashes or colons. Those of a prefix of key are among those of key.
func appendIndexedPrefixes[Key string | []byte](prefixes []Key, key Key, minLength int) []Key {
	for length, separatorCount := 1, 0; length <= len(key) && separatorCount < maxSeparatorCount; length++ {
		if isSeparator(key[length-1]) {
			separatorCount++
		} else if length > maxFixedPrefixBytes || length&(length-1) != 0 {
			continue
		}
		if length > minLength {
			prefixes = append(prefixes, key[:length])
		}
	}
	return prefixes
}

func isSeparator(character byte) bool { return character == '/' || character == ':' }

// getRangePrefix returns a prefix that all keys of keyRange have. It inverts keyspace.NewPrefixRange.
func getRangePrefix(keyRange keyspace.Range) string {
	start, end := keyRange.Start, keyRange.End
	length := keyspace.GetCommonPrefixLength(start, end)
	if len(end) == length+1 && len(start) > length && start[length]+1 == end[length] {
		length++
	}
	return start[:length]
}

// listRangePrefixes returns the argument of containsAll for the keys of keyRange.
func listRangePrefixes(keyRange keyspace.Range) [][]byte {
	return appendIndexedPrefixes(nil, []byte(getRangePrefix(keyRange)), 0)
}

// listSetPrefixes returns the results of listRangePrefixes for ranges, or nil if one of those matches every block.
func listSetPrefixes(ranges keyspace.RangeSet) (lists [][][]byte) {
	for _, keyRange := range ranges {
		prefixes := listRangePrefixes(keyRange)
		if len(prefixes) == 0 {
			return nil
		}
		if len(lists) == 0 || !slices.EqualFunc(lists[len(lists)-1], prefixes, bytes.Equal) {
			lists = append(lists, prefixes)
		}
	}
	return lists
}

// containsAll returns false only if no key of the block has all of prefixes.
func (f prefixFilter) containsAll(prefixes [][]byte) bool {
	for _, prefix := range slices.Backward(prefixes) {
		if len(f) > 0 && !bloom.FilterPolicy(0).MayContain(sstable.TableFilter, f, prefix) {
			return false
		}
	}
	return true
}

// filterBuilder reuses its buffers between blocks.
type filterBuilder struct {
	prefixes []string
	key      []byte
	encoding []byte
}

// buildFilter returns the filter of commits, whose encoding has plainBytes. It is valid until the next call.
func (b *filterBuilder) buildFilter(commits []object.Commit, plainBytes int) prefixFilter {
	prefixes, previous := b.prefixes[:0], ""
	for _, commit := range commits {
		for _, mutation := range commit.Mutations {
			sharedLength := keyspace.GetCommonPrefixLength(previous, mutation.Key)
			if previous = mutation.Key; sharedLength < maxFixedPrefixBytes || hasSeparator(mutation.Key[sharedLength:]) {
				prefixes = appendIndexedPrefixes(prefixes, mutation.Key, sharedLength)
			}
		}
	}
	if len(prefixes) == 0 {
		return nil
	}
	bitsPerPrefix := min(max(8*plainBytes/filterSizeDivisor/len(prefixes), 1), maxBitsPerPrefix)
	writer := bloom.FilterPolicy(bitsPerPrefix).NewWriter(sstable.TableFilter)
	for _, prefix := range prefixes {
		b.key = append(b.key[:0], prefix...)
		writer.AddKey(b.key)
	}
	clear(prefixes)
	b.prefixes, b.encoding = prefixes, writer.Finish(b.encoding[:0])
	return b.encoding
}

func hasSeparator(text string) bool {
	return strings.IndexByte(text, '/') >= 0 || strings.IndexByte(text, ':') >= 0
}
