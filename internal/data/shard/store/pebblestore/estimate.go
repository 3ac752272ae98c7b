package pebblestore

import (
	"bytes"
	"math/big"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// exactEstimateBytes is the size up to which EstimateRange reads the whole range.
	exactEstimateBytes = 1 << 20
	maxBisectionSteps  = 256
)

// EstimateRange implements store.Reader. It counts retained versions too. A large range is measured
// by its files, so writes that are still in a memtable are missing from its size.
func (s *Store) EstimateRange(keyRange keyspace.Range) (byteCount uint64, splitKey string, err error) {
	entries, isDone, err := s.Export(keyRange, ^keyspace.Version(0), store.Cursor{}, exactEstimateBytes)
	if err != nil {
		return 0, "", err
	}
	byteCount, splitKey = findMedianKey(entries)
	if isDone {
		return byteCount, splitKey, nil
	}
	err = s.readRange(keyRange, func(r *reader) error {
		diskBytes, err := s.database.EstimateDiskUsage(r.options.LowerBound, r.options.UpperBound)
		if err != nil || diskBytes <= byteCount {
			return err
		}
		byteCount = diskBytes
		medianKey, err := s.bisectRange(r, diskBytes/2)
		if medianKey > entries[0].Key {
			splitKey = medianKey
		}
		return err
	})
	return byteCount, splitKey, err
}

// findMedianKey returns the size of entries, and the key, other than the first, nearest to its half.
func findMedianKey(entries []object.Entry) (totalBytes uint64, medianKey string) {
	for _, entry := range entries {
		totalBytes += uint64(store.GetEntryBytes(entry))
	}
	var bytesBefore uint64
	for _, entry := range entries {
		if entry.Key != entries[0].Key {
			medianKey = entry.Key
			if bytesBefore >= totalBytes/2 {
				break
			}
		}
		bytesBefore += uint64(store.GetEntryBytes(entry))
	}
	return totalBytes, medianKey
}

// bisectRange returns the key of r's range that has about targetBytes of files before it. Both
// bounds snap to existing keys after each step, so long common prefixes cost no steps.
func (s *Store) bisectRange(r *reader, targetBytes uint64) (string, error) {
	if !r.iterator.Last() {
		return "", r.iterator.Error()
	}
	high := bytes.Clone(r.iterator.Key())
	if !r.iterator.First() {
		return "", r.iterator.Error()
	}
	low := bytes.Clone(r.iterator.Key())
	for step := 0; step < maxBisectionSteps && bytes.Compare(low, high) < 0; step++ {
		middle := computeMidpoint(low, high)
		bytesBefore, err := s.database.EstimateDiskUsage(r.options.LowerBound, middle)
		switch {
		case err != nil:
			return "", err
		case bytesBefore < targetBytes && r.iterator.SeekGE(middle):
			low = bytes.Clone(r.iterator.Key())
		case bytesBefore >= targetBytes && r.iterator.SeekLT(middle):
			high = bytes.Clone(r.iterator.Key())
		default:
			return "", r.iterator.Error()
		}
	}
	return string(appendObjectKey(nil, low)), nil
}

// computeMidpoint returns the byte string halfway between low and high, read as fractions.
func computeMidpoint(low, high []byte) []byte {
	padded := make([]byte, max(len(low), len(high))+1)
	sum := new(big.Int)
	for _, bound := range [][]byte{low, high} {
		clear(padded)
		copy(padded, bound)
		sum.Add(sum, new(big.Int).SetBytes(padded))
	}
	return sum.Rsh(sum, 1).FillBytes(padded)
}
