package object

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A sliced bundle is its format version, its fields, and a list of slices in key order. A slice is a key range, and
// either the mutations in that range or their digest. The bundle's hash is that of the encoding with only digests. So
// every selection of slices has the same hash, and names the ranges that it omits. See journal/bundle-slices.md.
const (
	slicedBundleFormatVersion = 2
	sliceDigestBytes          = 16
	// MaxSliceCount is the number of bits of a SliceMask.
	MaxSliceCount = 64
)

// SliceMask has bit i set if it selects slice i.
type SliceMask uint64

// Slice is the input for one slice of a bundle.
type Slice struct {
	// Limits contains the keys of Mutations, of which there is at least one. The encoded range lies within it.
	Limits    keyspace.Range
	Mutations []Mutation
}

// getShortestRange returns a range within s.Limits that contains the keys, and whose bounds are short.
func (s Slice) getShortestRange() keyspace.Range {
	first, last := s.Mutations[0].Key, s.Mutations[len(s.Mutations)-1].Key
	start := first[:min(keyspace.GetCommonPrefixLength(s.Limits.Start, first)+1, len(s.Limits.Start))]
	if length := keyspace.GetCommonPrefixLength(last, s.Limits.End); length < len(last) {
		return keyspace.Range{Start: start, End: last[:length] + string([]byte{last[length] + 1})}
	}
	return keyspace.Range{Start: start, End: last + "\x00"}
}

// AppendSlicedBundle is AppendBundle for up to MaxSliceCount slices whose Limits ascend and do not overlap.
func AppendSlicedBundle(buffer []byte, slices []Slice, fields codec.Fields) []byte {
	buffer = codec.AppendBytes(append(buffer, slicedBundleFormatVersion), fields)
	previousEnd := ""
	for _, slice := range slices {
		keyRange := slice.getShortestRange()
		buffer = append(codec.AppendKey(codec.AppendKey(buffer, previousEnd, keyRange.Start), keyRange.Start, keyRange.End), 0, 0, 0, 0)
		offset := len(buffer)
		buffer, previousEnd = appendMutations(buffer, keyRange.Start, slice.Mutations), keyRange.End
		binary.LittleEndian.PutUint32(buffer[offset-4:], uint32(len(buffer)-offset))
	}
	return buffer
}

// IsSliced reports whether bundle must pass OpenBundle before it can be decoded.
func IsSliced(bundle []byte) bool { return len(bundle) > 0 && bundle[0] == slicedBundleFormatVersion }

// parsedSlice aliases its bundle, except for keyRange.
type parsedSlice struct {
	keyRange     keyspace.Range
	encodedRange []byte
	// body is empty if the slice is omitted.
	body     []byte
	digest   [sliceDigestBytes]byte
	isHashed bool
}

func (s *parsedSlice) getDigest() []byte {
	if len(s.body) > 0 && !s.isHashed {
		hash := sha256.Sum256(s.body)
		s.digest, s.isHashed = [sliceDigestBytes]byte(hash[:]), true
	}
	return s.digest[:]
}

// Slicer selects slices of one bundle at a time. It treats a bundle that is not sliced, or is malformed, as indivisible.
type Slicer struct {
	bundle, header []byte
	fields         codec.Fields
	slices         []parsedSlice
	// presentMask selects the slices that bundle does not omit.
	presentMask SliceMask
	scratch     []byte
}

var slicerPool = sync.Pool{New: func() any { return new(Slicer) }}

func (s *Slicer) returnToPool() {
	const maxPooledBytes = 64 << 10
	if s.SetBundle(nil); cap(s.scratch) <= maxPooledBytes {
		slicerPool.Put(s)
	}
}

// SetBundle parses bundle, and retains it until the next call.
func (s *Slicer) SetBundle(bundle []byte) {
	clear(s.slices)
	*s = Slicer{bundle: bundle, slices: s.slices[:0], scratch: s.scratch[:0]}
	if IsSliced(bundle) && !s.parseSlices() {
		clear(s.slices)
		s.slices, s.presentMask = s.slices[:0], 0
	}
}

func (s *Slicer) parseSlices() (isValid bool) {
	reader := codec.NewReader(s.bundle[1:])
	s.fields = reader.ReadBytes()
	s.header = s.bundle[:len(s.bundle)-len(reader.GetRemaining())]
	var boundBuffer [keyspace.MaxKeyBytes + 1]byte
	var boundLengths [MaxSliceCount][2]uint16
	bound := boundBuffer[:0]
	for index := 0; index < MaxSliceCount && len(reader.GetRemaining()) > 0; index++ {
		remaining := reader.GetRemaining()
		for side := range boundLengths[index] {
			bound = reader.ReadKey(bound)
			s.scratch, boundLengths[index][side] = append(s.scratch, bound...), uint16(len(bound))
		}
		slice := parsedSlice{encodedRange: remaining[:len(remaining)-len(reader.GetRemaining())]}
		if slice.body = reader.ReadFixed(int(reader.ReadUint32())); len(slice.body) == 0 {
			copy(slice.digest[:], reader.ReadFixed(sliceDigestBytes))
		} else {
			s.presentMask |= 1 << index
		}
		s.slices = append(s.slices, slice)
	}
	bounds := string(s.scratch)
	for index := range s.slices {
		startLength, endLength := boundLengths[index][0], boundLengths[index][1]
		s.slices[index].keyRange, bounds = keyspace.Range{Start: bounds[:startLength], End: bounds[startLength:][:endLength]}, bounds[startLength+endLength:]
	}
	return reader.Finish() == nil
}

// FindSlices returns the slices that may have a key in ranges.
func (s *Slicer) FindSlices(ranges keyspace.RangeSet) (mask SliceMask) {
	for index := range s.slices {
		if ranges.Overlaps(s.slices[index].keyRange) {
			mask |= 1 << index
		}
	}
	return mask
}

// SelectSlices returns the bundle without the slices outside mask. If the bundle is sliced, the result is valid only
// until the next call of SelectSlices or SetBundle.
func (s *Slicer) SelectSlices(mask SliceMask) []byte {
	if mask &= s.presentMask; mask == s.presentMask {
		return s.bundle
	}
	s.scratch = append(s.scratch[:0], s.header...)
	buffer := s.scratch
	for index := range s.slices {
		slice := &s.slices[index]
		if buffer = append(buffer, slice.encodedRange...); mask&(1<<index) != 0 {
			buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(slice.body))), slice.body...)
		} else {
			buffer = append(binary.LittleEndian.AppendUint32(buffer, 0), slice.getDigest()...)
		}
	}
	s.scratch = buffer
	return buffer
}

func (s *Slicer) computeHash() BundleHash { return sha256.Sum256(s.SelectSlices(0)) }

// joinSlices returns a new bundle that is not sliced, with the mutations of the present slices in mask, or nil if one is malformed.
func (s *Slicer) joinSlices(mask SliceMask) []byte {
	var mutationCount, keyBytes uint64
	capacity := 1 + 2*binary.MaxVarintLen32 + len(s.fields)
	for index := range s.slices {
		if slice := &s.slices[index]; mask&(1<<index) != 0 {
			reader := codec.NewReader(slice.body)
			mutationCount, keyBytes = mutationCount+reader.ReadUvarint(), keyBytes+reader.ReadUvarint()
			capacity += len(slice.keyRange.Start) + len(slice.body)
		}
	}
	bundle := binary.AppendUvarint(binary.AppendUvarint(append(make([]byte, 0, capacity), bundleFormatVersion), mutationCount), keyBytes)
	var keyBuffer [keyspace.MaxKeyBytes + 1]byte
	for index := range s.slices {
		if slice := &s.slices[index]; mask&(1<<index) != 0 {
			reader := codec.NewReader(slice.body)
			reader.SkipUvarint()
			reader.SkipUvarint()
			firstKey := reader.ReadKey(append(keyBuffer[:0], slice.keyRange.Start...))
			if reader.Err() != nil {
				return nil
			}
			// The first key shares no prefix with its predecessor.
			bundle = append(codec.AppendBytes(append(bundle, 0), firstKey), reader.GetRemaining()...)
		}
	}
	return append(bundle, s.fields...)
}

// RestrictBundle returns bundle without the slices that have no key in ranges.
func RestrictBundle(bundle []byte, ranges keyspace.RangeSet) []byte {
	slicer := slicerPool.Get().(*Slicer)
	defer slicer.returnToPool()
	slicer.SetBundle(bundle)
	if mask := slicer.FindSlices(ranges); slicer.presentMask&^mask != 0 {
		return bytes.Clone(slicer.SelectSlices(mask))
	}
	return bundle
}

// HashBundle returns the hash that a commit record carries for bundle, or for the bundle of which it is a selection.
func HashBundle(bundle []byte) BundleHash {
	slicer := slicerPool.Get().(*Slicer)
	defer slicer.returnToPool()
	slicer.SetBundle(bundle)
	return slicer.computeHash()
}

// OpenBundle returns an input of DecodeBundle with every mutation in ranges of the bundle that has hash, and possibly
// others. isValid is false if content has another hash, or omits a slice that overlaps ranges. The result is content
// itself unless that is sliced.
func OpenBundle(content []byte, hash BundleHash, ranges keyspace.RangeSet) (bundle []byte, isValid bool) {
	if !IsSliced(content) {
		return content, sha256.Sum256(content) == hash
	}
	slicer := slicerPool.Get().(*Slicer)
	defer slicer.returnToPool()
	slicer.SetBundle(content)
	if mask := slicer.FindSlices(ranges); len(slicer.slices) > 0 && mask&^slicer.presentMask == 0 && slicer.computeHash() == hash {
		bundle = slicer.joinSlices(mask)
	}
	return bundle, bundle != nil
}

// OpenWholeBundle is OpenBundle for all keys, for a caller that verifies hash itself. bundle is nil if content omits a slice.
func OpenWholeBundle(content []byte) (bundle []byte, hash BundleHash) {
	if !IsSliced(content) {
		return content, sha256.Sum256(content)
	}
	slicer := slicerPool.Get().(*Slicer)
	defer slicer.returnToPool()
	if slicer.SetBundle(content); len(slicer.slices) == 0 || bits.OnesCount64(uint64(slicer.presentMask)) < len(slicer.slices) {
		return nil, hash
	}
	return slicer.joinSlices(slicer.presentMask), slicer.computeHash()
}

// OpenBundleCopy is OpenBundle with a result that does not retain the message around content. It returns nil if
// content is empty or not valid.
func OpenBundleCopy(content []byte, hash BundleHash, ranges keyspace.RangeSet) []byte {
	if len(content) == 0 {
		return nil
	}
	switch bundle, isValid := OpenBundle(content, hash, ranges); {
	case !isValid:
		return nil
	case IsSliced(content):
		return bundle
	default:
		return bytes.Clone(bundle)
	}
}
