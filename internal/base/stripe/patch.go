package stripe

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// A bulk load changes a stripe in most segments each second. A patch is a sequence of steps, each of which skips some
// stripes of the replaced segments, copies some, and adds some.

// DiffSegments returns the patch that turns the segments replaced into added. Each is a subsequence of a result of EncodeSegments.
func DiffSegments(replaced, added [][]byte) (patch []byte, err error) {
	base, err := decodeStripes(replaced)
	if err != nil {
		return nil, err
	}
	next, err := decodeStripes(added)
	for previousEnd := ""; len(next) > 0; {
		skippedCount, copiedCount := base.countBelow(next[0].End), 0
		for base = base[skippedCount:]; len(base) > 0 && len(next) > 0 && base[0] == next[0]; copiedCount++ {
			previousEnd, base, next = next[0].End, base[1:], next[1:]
		}
		addedCount := 0
		for candidates := base; addedCount < len(next); addedCount++ {
			if candidates = candidates[candidates.countBelow(next[addedCount].End):]; len(candidates) > 0 && candidates[0] == next[addedCount] {
				break
			}
		}
		for _, count := range [...]int{skippedCount, copiedCount, addedCount} {
			patch = binary.AppendUvarint(patch, uint64(count))
		}
		for _, current := range next[:addedCount] {
			patch, previousEnd = appendStripe(patch, previousEnd, current), current.End
		}
		next = next[addedCount:]
	}
	return patch, err
}

// countBelow returns the number of stripes whose End is below end, in time proportional to the result.
func (t Table) countBelow(end string) (count int) {
	for count < len(t) && t[count].End < end {
		count++
	}
	return count
}

// PatchSegments reverses DiffSegments.
func PatchSegments(replaced [][]byte, patch []byte) (added [][]byte, err error) {
	base, err := decodeStripes(replaced)
	if err != nil {
		return nil, err
	}
	next, reader := make(Table, 0, len(base)), codec.NewReader(patch)
	var key []byte
	for len(reader.GetRemaining()) > 0 {
		skippedCount, copiedCount := reader.ReadUvarint(), reader.ReadUvarint()
		if skippedCount > uint64(len(base)) || copiedCount > uint64(len(base))-skippedCount {
			return nil, codec.ErrMalformed
		}
		if next, base = append(next, base[skippedCount:][:copiedCount]...), base[skippedCount+copiedCount:]; copiedCount > 0 {
			key = append(key[:0], next[len(next)-1].End...)
		}
		for range reader.ReadCount() {
			key = reader.ReadKey(key)
			next = append(next, Stripe{End: string(key), ShardID: reader.ReadUvarint()})
		}
	}
	return next.EncodeSegments(), reader.Err()
}
