package blob

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	recordFormatVersion = 1
	// stubFormatVersion replaces recordFormatVersion in the record of a stub.
	stubFormatVersion = 2
	itemIDBytes       = 16
	// recordHeaderBytes holds the format version, group id, item id and checksum.
	recordHeaderBytes = 1 + 8 + itemIDBytes + 4
	// bucketShift maps an item's epoch to the bucket of its digest.
	bucketShift = 10
	// listPageItems is the number of ids in a full page of an inventory.
	listPageItems = 4096
)

// itemID identifies an item within its group and kind. For a chunk it is the object.ChunkID; for a
// batch, the newest snapshot and the batch id.
type itemID struct {
	epoch    uint64
	sequence uint64
}

// maxItemID is above every id in use.
var maxItemID = itemID{math.MaxUint64, math.MaxUint64}

func getItemID(item *blobpb.Item) itemID { return itemID{item.Epoch, item.Sequence} }

func convertChunkID(id object.ChunkID) itemID { return itemID{id.LeaseEpoch, id.Sequence} }

func compareItemIDs(a, b itemID) int {
	return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.sequence, b.sequence))
}

func (id itemID) getBucket() uint64 { return id.epoch >> bucketShift }

func (id itemID) getSuccessor() itemID {
	if id.sequence == math.MaxUint64 {
		return itemID{epoch: id.epoch + 1}
	}
	return itemID{id.epoch, id.sequence + 1}
}

// getBucketBounds returns the half-open range of the ids in a bucket.
func getBucketBounds(bucket uint64) (start, end itemID) {
	start = itemID{epoch: bucket << bucketShift}
	if bucket == maxItemID.getBucket() {
		return start, maxItemID
	}
	return start, itemID{epoch: (bucket + 1) << bucketShift}
}

// appendItemIDs appends an encoding that sorts like compareItemIDs.
func appendItemIDs(buffer []byte, ids ...itemID) []byte {
	for _, id := range ids {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.epoch), id.sequence)
	}
	return buffer
}

func decodeItemID(encoded []byte) itemID {
	return itemID{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}
}

func decodeItemIDs(encoded []byte) ([]itemID, error) {
	if len(encoded)%itemIDBytes != 0 {
		return nil, errcode.New(errcode.InvalidArgument, "item id list has %d bytes, expected a multiple of %d", len(encoded), itemIDBytes)
	}
	ids := make([]itemID, len(encoded)/itemIDBytes)
	for index := range ids {
		ids[index] = decodeItemID(encoded[index*itemIDBytes:])
	}
	return ids, nil
}

func newItem(id itemID, data []byte) *blobpb.Item {
	return &blobpb.Item{Epoch: id.epoch, Sequence: id.sequence, Checksum: codec.UpdateChecksumInSteps(0, data), Data: data}
}

func verifyItems(items []*blobpb.Item) error {
	for _, item := range items {
		if checksum := codec.UpdateChecksumInSteps(0, item.Data); checksum != item.Checksum {
			return errcode.New(errcode.ChecksumMismatch, "item %v has checksum %08x, expected %08x", getItemID(item), checksum, item.Checksum)
		}
		if item.IsStub && len(item.Data) != stubBytes {
			return errcode.New(errcode.InvalidArgument, "stub %v has %d bytes, expected %d", getItemID(item), len(item.Data), stubBytes)
		}
	}
	return nil
}

func appendRecordHeader(buffer []byte, groupID uint64, item *blobpb.Item) []byte {
	formatVersion := byte(recordFormatVersion)
	if item.IsStub {
		formatVersion = stubFormatVersion
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, formatVersion), groupID)
	return binary.LittleEndian.AppendUint32(appendItemIDs(buffer, getItemID(item)), item.Checksum)
}

// appendItems appends one log record for each item.
func appendItems(log *wal.Log, getGroupID func(index int) uint64, items []*blobpb.Item) ([]wal.Position, error) {
	headers := make([]byte, 0, len(items)*recordHeaderBytes)
	parts := make([][]byte, 0, 2*len(items))
	records := make([][][]byte, len(items))
	for index, item := range items {
		headers = appendRecordHeader(headers, getGroupID(index), item)
		parts = append(parts, headers[index*recordHeaderBytes:], item.Data)
		records[index] = parts[2*index:]
	}
	positions, err := log.AppendRecords(records)
	if errors.Is(err, syscall.ENOSPC) {
		return nil, errcode.New(errcode.NoSpace, "%v", err)
	}
	return positions, err
}

// decodeRecord returns an item whose data aliases record.
func decodeRecord(record []byte) (groupID uint64, item *blobpb.Item, err error) {
	if len(record) < recordHeaderBytes || record[0] != recordFormatVersion && (record[0] != stubFormatVersion || len(record) != recordHeaderBytes+stubBytes) {
		return 0, nil, fmt.Errorf("blob record of %d bytes is not of format version %d: %w", len(record), recordFormatVersion, codec.ErrMalformed)
	}
	id := decodeItemID(record[9:])
	return binary.LittleEndian.Uint64(record[1:]), &blobpb.Item{
		Epoch: id.epoch, Sequence: id.sequence, IsStub: record[0] == stubFormatVersion,
		Checksum: binary.LittleEndian.Uint32(record[9+itemIDBytes:]), Data: record[recordHeaderBytes:],
	}, nil
}

// identifyDamagedRecord returns the item of a record that fails expectedChecksum, if only its data is damaged.
func identifyDamagedRecord(record []byte, expectedChecksum uint32) (groupID uint64, id itemID, isIdentified bool) {
	groupID, item, err := decodeRecord(record)
	if err != nil {
		return 0, itemID{}, false
	}
	// A CRC is linear, so damage to the data changes the checksums of the data and of the record by the same bits.
	return groupID, getItemID(item), codec.ComputeChecksum(record)^expectedChecksum == codec.ComputeChecksum(item.Data)^item.Checksum
}

// readItemAt reads the record at position, and verifies that it is the expected item.
func readItemAt(log *wal.Log, position wal.Position, groupID uint64, id itemID) (*blobpb.Item, error) {
	record, err := log.Read(position)
	if err != nil {
		return nil, err
	}
	storedGroupID, item, err := decodeRecord(record)
	if err != nil || storedGroupID != groupID || getItemID(item) != id {
		return nil, fmt.Errorf("record at %+v is not item %v of group %d: %w", position, id, groupID, wal.ErrCorrupt)
	}
	return item, nil
}

// isDamage reports whether a read error means that the copy needs a replacement, as opposed to a
// failure such as a lack of file descriptors.
func isDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, wal.ErrSegmentRemoved) ||
		errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}
