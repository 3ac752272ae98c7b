package changejournal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A body of kind bodyWithReferences omits the bundles that the node's bundle log has. It is:
//
//	batches       count; each is the segment, offset and length of a record of the bundle log
//	checksum      CRC-32C of the hashes of the omitted bundles
//	locations     byte count; for each commit 0, or the number of its batch from 1 and its index there
//	skeleton      a body of another kind, in which the omitted bundles are empty

// referenceList is the part of a bodyWithReferences before its skeleton.
type referenceList struct {
	batches   []wal.Position
	checksum  uint32
	locations []byte
	// omittedBytes is the size of the omitted bundles. It is not stored.
	omittedBytes int
}

// appendTo appends nothing if the list has no batch.
func (l *referenceList) appendTo(buffer []byte) []byte {
	if len(l.batches) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, bodyWithReferences), uint64(len(l.batches)))
	for _, position := range l.batches {
		for _, field := range []uint64{position.Segment, uint64(position.Offset), uint64(position.Length)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, l.checksum)
	return codec.AppendBytes(buffer, l.locations)
}

// splitReferences returns the batches to which body refers, and the rest of body. There are none unless it is a
// well-formed bodyWithReferences.
func splitReferences(body []byte) (batches []wal.Position, rest []byte) {
	reader := codec.NewReader(body)
	if reader.ReadUint8() != bodyWithReferences {
		return nil, body
	}
	for range reader.ReadCount() {
		batches = append(batches, wal.Position{Segment: reader.ReadUvarint(), Offset: uint32(reader.ReadUvarint()), Length: uint32(reader.ReadUvarint())})
	}
	if reader.Err() != nil {
		return nil, body
	}
	return batches, reader.GetRemaining()
}

// loadedBatch is a record of the bundle log with a valid checksum.
type loadedBatch struct {
	position   wal.Position
	getBundles func() []blob.OpenedBundle
}

// batchLoader reads the batches of consecutive blocks. Most batches span two blocks, which share one decoding.
type batchLoader struct {
	journal  *Journal
	previous []loadedBatch
}

// loadBatches returns the batches to which body refers.
func (l *batchLoader) loadBatches(body []byte) ([]loadedBatch, error) {
	positions, _ := splitReferences(body)
	reader := wal.PinnedReader{FS: l.journal.config.FS, Directory: l.journal.config.BundleLogDirectory}
	defer reader.Close()
	var batches []loadedBatch
	for _, position := range positions {
		if index := slices.IndexFunc(l.previous, func(batch loadedBatch) bool { return batch.position == position }); index >= 0 {
			batches = append(batches, l.previous[index])
			continue
		}
		record, err := reader.ReadPayload(position)
		if err != nil {
			l.journal.shared.suspects.Store(position.Segment, nil)
			return nil, fmt.Errorf("bundle log %s: %w", reader.Directory, err)
		}
		batches = append(batches, loadedBatch{position, sync.OnceValue(func() []blob.OpenedBundle { return blob.OpenBatchRecord(record) })})
	}
	l.previous = batches
	return batches, nil
}

// restoreBundles is decompressBody for a bodyWithReferences. Its batches take up to maxSharedBlockBytes beyond maxBytes.
func restoreBundles(body []byte, batches []loadedBatch, maxBytes int) ([]byte, error) {
	_, body = splitReferences(body)
	reader := codec.NewReader(body)
	expectedChecksum, locations := reader.ReadUint32(), reader.ReadBytes()
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	skeleton, err := decompressBody(reader.GetRemaining(), maxBytes)
	if err != nil {
		return nil, err
	}
	bundles, err := findBundles(batches, locations, expectedChecksum)
	if err != nil {
		// The records have valid checksums, so the bundle log is not the one of this journal.
		return nil, fmt.Errorf("the bundle log lacks the bundles of a journal block: %w: %w", err, wal.ErrCorrupt)
	}
	return insertBundles(skeleton, bundles)
}

// findBundles returns the bundle for each of locations, or nil if the skeleton has it.
func findBundles(batches []loadedBatch, locations []byte, expectedChecksum uint32) (bundles [][]byte, err error) {
	var hashes []byte
	for reader := codec.NewReader(locations); len(reader.GetRemaining()) > 0; {
		batchNumber := reader.ReadUvarint()
		if reader.Err() != nil || batchNumber > uint64(len(batches)) {
			return nil, codec.ErrMalformed
		} else if batchNumber == 0 {
			bundles = append(bundles, nil)
			continue
		}
		opened, index := batches[batchNumber-1].getBundles(), reader.ReadUvarint()
		if index >= uint64(len(opened)) || opened[index].Bundle == nil {
			return nil, errors.New("a bundle is missing or incomplete")
		}
		bundles, hashes = append(bundles, opened[index].Bundle), append(hashes, opened[index].Hash[:]...)
	}
	if checksum := codec.ComputeChecksum(hashes); checksum != expectedChecksum {
		return nil, fmt.Errorf("their hashes have checksum %08x, expected %08x", checksum, expectedChecksum)
	}
	return bundles, nil
}

// insertBundles returns skeleton, a result of AppendCommits, with each of bundles appended to the bundle of its commit.
func insertBundles(skeleton []byte, bundles [][]byte) ([]byte, error) {
	capacity := len(skeleton)
	for _, bundle := range bundles {
		capacity += len(bundle)
	}
	plain, reader := make([]byte, 0, capacity), codec.NewReader(skeleton)
	reader.ReadFixed(len(timedCommitsPrefix))
	reader.SkipUvarint()
	reader.SkipUvarint()
	for _, bundle := range bundles {
		reader.SkipUvarint()
		reader.SkipUvarint()
		plain = append(plain, skeleton[:len(skeleton)-len(reader.GetRemaining())]...)
		inline := reader.ReadFixed(int(reader.ReadUint32()))
		plain = append(append(binary.LittleEndian.AppendUint32(plain, uint32(len(inline)+len(bundle))), inline...), bundle...)
		skeleton = reader.GetRemaining()
	}
	return plain, reader.Finish()
}
