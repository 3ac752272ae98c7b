package certifier

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier/conflict"
)

// An encoded record is:
//
//	flags
//	precheck                    if flagIsLarge (see precheck.go)
//	id hash, snapshot
//	id snapshot                 if only flagOtherIDSnapshot
//	request hash                if flagsRequestHash
//	(a resolve record continues with its fields)
//	oldest lease epoch          if flagHasUploads
//	checked lease epoch         if the oldest has hasCheckedEpochBit
//	later lease epochs          if the oldest has hasLaterEpochsBit: count; each is its distance from the oldest
//	bundle hash, writes digest
//	write keys                  count; each is shared length << 1 | is read, suffix (see writekeys.go)
//	read keys, not written      count; each is base, shared length, suffix
//	ranges                      count; each is base, shared length, suffix, shared length, suffix
//	fields                      to the end of the record
//
// A key shares a prefix with the one before it. A non-zero base names a write key (base - 1) to
// share with instead, so the path of a folder that is both read and written is stored once.
const (
	flagIsResolve = 1 << iota
	flagHasUploads
	flagSameIDSnapshot
	flagOtherIDSnapshot
	// flagHasCopies selects the encoding of write keys. Release 0.1.0 wrote records without it.
	flagHasCopies
	// flagIsLarge marks more than maxInlineReadCount reads, or flagIsBulk.
	flagIsLarge
	// flagIsBulk marks more than maxInlineKeyCount reads or writes, or writes to more than maxInlineFolderCount folders.
	flagIsBulk
	flagIsImported

	// flagsRequestHash is a combination that no generated id has.
	flagsRequestHash = flagSameIDSnapshot | flagOtherIDSnapshot

	precheckOffset = 1
	// These bits are above every lease epoch. The flags have no free bit.
	hasLaterEpochsBit  = 1 << 63
	hasCheckedEpochBit = 1 << 62
)

// Record is what the log holds of a transaction.
type Record struct {
	ID       TransactionID
	Snapshot uint64
	// IsImported marks a decision of another cluster, which is never suspended.
	IsImported bool
	// IsResolve logs an abort if ID has no decision. The remaining fields are then ignored.
	IsResolve bool
	// ReadKeys and WriteKeys are sorted and distinct. A record without WriteKeys still gets a version.
	ReadKeys, WriteKeys []string
	// ReadRanges is a keyspace.RangeSet whose bounds have at most keyspace.MaxKeyBytes + 1 bytes.
	ReadRanges []keyspace.Range
	// HasUploads makes the record abort if the lease of OldestLeaseEpoch, or of one of LaterLeaseEpochs, has expired.
	HasUploads       bool
	OldestLeaseEpoch uint64
	LaterLeaseEpochs []uint64
	// CheckedLeaseEpoch is that of the newest UploadCheck to which the gateway has subjected the uploads.
	CheckedLeaseEpoch uint64
	BundleHash        object.BundleHash
	// WritesDigest identifies the logical writes, so that a gateway can detect a reused id.
	WritesDigest [8]byte
	// RequestHash identifies a chosen id and its writes without their principal. At most one record commits with each
	// value but zero.
	RequestHash [16]byte
	// GuardVersion, unless it is 0, gives the record StatusNewerWrite if one of WriteKeys was written after it and after Snapshot.
	GuardVersion uint64
	// GuardRanges are checked like WriteKeys under GuardVersion.
	GuardRanges keyspace.RangeSet
	// GuardGroup, unless it is 0, exempts the writes of records with the same GuardGroup and GuardVersion. See guard.go.
	GuardGroup uint64
	// IgnoresRestore permits WriteKeys under the fence of an unfinished restore, which otherwise abort the record.
	IgnoresRestore bool
	// Fields has the tags above those of recordfields.go. A voter stops at a required field that it does not implement, since any
	// verdict could differ from that of the other voters.
	Fields codec.Fields
}

// AppendRecord appends the encoding of record.
func AppendRecord(buffer []byte, record *Record) []byte {
	recordStart := len(buffer)
	buffer = appendRecordHeader(buffer, record)
	if record.IsResolve {
		return append(buffer, record.Fields...)
	}
	var stackBuffer [16]string
	unwrittenKeys, readKeys := stackBuffer[:0], record.ReadKeys
	buffer = binary.AppendUvarint(buffer, uint64(len(record.WriteKeys)))
	var slots [smallTailTableSize]uint32
	previous, tails := "", newTailTable(slots[:], len(record.WriteKeys), recordStart)
	for _, key := range record.WriteKeys {
		for len(readKeys) > 0 && readKeys[0] < key {
			unwrittenKeys, readKeys = append(unwrittenKeys, readKeys[0]), readKeys[1:]
		}
		sharedLength := keyspace.GetCommonPrefixLength(previous, key)
		head := uint64(sharedLength) << 1
		if len(readKeys) > 0 && readKeys[0] == key {
			head, readKeys = head|1, readKeys[1:]
		}
		buffer = tails.appendSuffix(binary.AppendUvarint(buffer, head), key, sharedLength)
		previous = key
	}
	unwrittenKeys = append(unwrittenKeys, readKeys...)

	buffer = binary.AppendUvarint(buffer, uint64(len(unwrittenKeys)))
	previous = ""
	for _, key := range unwrittenKeys {
		buffer = appendBasedKey(buffer, record.WriteKeys, previous, key)
		previous = key
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(record.ReadRanges)))
	previous = ""
	for _, readRange := range record.ReadRanges {
		buffer = appendBasedKey(buffer, record.WriteKeys, previous, readRange.Start)
		buffer = codec.AppendKey(buffer, readRange.Start, readRange.End)
		previous = readRange.End
	}
	return appendRecordFields(buffer, record)
}

func appendRecordHeader(buffer []byte, record *Record) []byte {
	var flags byte = flagHasCopies
	if record.IsResolve {
		flags = flagIsResolve
	} else if record.HasUploads {
		flags |= flagHasUploads
	}
	switch {
	case record.ID.Snapshot == record.Snapshot:
		flags |= flagSameIDSnapshot
	case record.ID.Snapshot != 0:
		flags |= flagOtherIDSnapshot
	case record.RequestHash != [16]byte{}:
		flags |= flagsRequestHash
	}
	if record.IsImported {
		flags |= flagIsImported
	}
	flags |= getSizeFlags(record)
	if buffer = append(buffer, flags); flags&flagIsLarge != 0 {
		buffer = appendPrecheck(buffer, precheck{})
	}
	buffer = binary.AppendUvarint(append(buffer, record.ID.Hash[:]...), record.Snapshot)
	switch flags & flagsRequestHash {
	case flagOtherIDSnapshot:
		buffer = binary.AppendUvarint(buffer, record.ID.Snapshot)
	case flagsRequestHash:
		buffer = append(buffer, record.RequestHash[:]...)
	}
	if record.IsResolve {
		return buffer
	}
	if record.HasUploads {
		buffer = appendLeaseEpochs(buffer, record)
	}
	return append(append(buffer, record.BundleHash[:]...), record.WritesDigest[:]...)
}

func appendLeaseEpochs(buffer []byte, record *Record) []byte {
	head := record.OldestLeaseEpoch
	if len(record.LaterLeaseEpochs) > 0 {
		head |= hasLaterEpochsBit
	}
	if record.CheckedLeaseEpoch > record.OldestLeaseEpoch {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, head|hasCheckedEpochBit), record.CheckedLeaseEpoch)
	} else {
		buffer = binary.AppendUvarint(buffer, head)
	}
	if len(record.LaterLeaseEpochs) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(record.LaterLeaseEpochs)))
	}
	for _, epoch := range record.LaterLeaseEpochs {
		buffer = binary.AppendUvarint(buffer, epoch-record.OldestLeaseEpoch)
	}
	return buffer
}

func getSizeFlags(record *Record) byte {
	switch readCount := len(record.ReadKeys) + len(record.ReadRanges); {
	case record.IsResolve:
		return 0
	case max(readCount, len(record.WriteKeys)) > maxInlineKeyCount || conflict.ExceedsFolderCount(record.WriteKeys, maxInlineFolderCount):
		return flagIsLarge | flagIsBulk
	case readCount > maxInlineReadCount:
		return flagIsLarge
	}
	return 0
}

// appendBasedKey encodes key against previous or the next write key, whichever shares more.
func appendBasedKey(buffer []byte, writeKeys []string, previous, key string) []byte {
	base := 0
	if len(writeKeys) > 0 {
		index, _ := slices.BinarySearch(writeKeys[:len(writeKeys)-1], key)
		if keyspace.GetCommonPrefixLength(writeKeys[index], key) > keyspace.GetCommonPrefixLength(previous, key) {
			base, previous = index+1, writeKeys[index]
		}
	}
	return codec.AppendKey(binary.AppendUvarint(buffer, uint64(base)), previous, key)
}

// recordHeader is the part of a record before its keys.
type recordHeader struct {
	id                               TransactionID
	snapshot                         uint64
	isResolve, hasUploads, hasCopies bool
	isLarge, isImported              bool
	precheck                         precheck
	oldestLeaseEpoch                 uint64
	checkedLeaseEpoch                uint64
	laterLeaseEpochs                 []uint64
	bundleHash                       object.BundleHash
	writesDigest                     [8]byte
	hasRequestHash                   bool
	requestHash                      [16]byte
}

func (h *recordHeader) decode(reader *codec.Reader) {
	flags := reader.ReadUint8()
	*h = recordHeader{isResolve: flags&flagIsResolve != 0, hasUploads: flags&flagHasUploads != 0, hasCopies: flags&flagHasCopies != 0}
	h.isImported = flags&flagIsImported != 0
	if h.isLarge = flags&flagIsLarge != 0; h.isLarge {
		h.precheck = readPrecheck(reader)
	}
	copy(h.id.Hash[:], reader.ReadFixed(len(h.id.Hash)))
	h.snapshot = reader.ReadUvarint()
	switch flags & flagsRequestHash {
	case flagOtherIDSnapshot:
		h.id.Snapshot = reader.ReadUvarint()
	case flagSameIDSnapshot:
		h.id.Snapshot = h.snapshot
	case flagsRequestHash:
		h.hasRequestHash = true
		copy(h.requestHash[:], reader.ReadFixed(len(h.requestHash)))
	}
	if h.isResolve {
		return
	}
	if h.hasUploads {
		h.oldestLeaseEpoch = reader.ReadUvarint()
	}
	if h.oldestLeaseEpoch&hasCheckedEpochBit != 0 {
		h.oldestLeaseEpoch &^= hasCheckedEpochBit
		h.checkedLeaseEpoch = reader.ReadUvarint()
	}
	if h.oldestLeaseEpoch&hasLaterEpochsBit != 0 {
		h.oldestLeaseEpoch &^= hasLaterEpochsBit
		for range reader.ReadCount() {
			h.laterLeaseEpochs = append(h.laterLeaseEpochs, h.oldestLeaseEpoch+reader.ReadUvarint())
		}
	}
	copy(h.bundleHash[:], reader.ReadFixed(len(h.bundleHash)))
	copy(h.writesDigest[:], reader.ReadFixed(len(h.writesDigest)))
}

// EncodedRecord is a record as AppendRecord wrote it. Its methods are exact for a record that
// committed, and safe for any bytes.
type EncodedRecord []byte

func (r EncodedRecord) isLarge() bool { return len(r) > 0 && r[0]&flagIsLarge != 0 }

// IsBulk reports whether the record may wait for others in PrecheckBatch, so that it should be a batch of its own.
func (r EncodedRecord) IsBulk() bool { return r.isLarge() && r[0]&flagIsBulk != 0 }

// GetBundleHash returns the hash of the record's bundle.
func (r EncodedRecord) GetBundleHash() object.BundleHash { return r.decodeHeader().bundleHash }

// GetSnapshot returns Record.Snapshot.
func (r EncodedRecord) GetSnapshot() keyspace.Version { return r.decodeHeader().snapshot }

func (r EncodedRecord) decodeHeader() (header recordHeader) {
	reader := codec.NewReader(r)
	header.decode(&reader)
	return header
}

var keyBufferPool = sync.Pool{New: func() any { return new([keyspace.MaxKeyBytes]byte) }}

// VisitWriteKeys calls visit with each write key in ascending order, until it returns false. The
// key is valid only during the call, and visit must not modify it.
func (r EncodedRecord) VisitWriteKeys(visit func(key []byte) bool) {
	reader := codec.NewReader(r)
	var header recordHeader
	if header.decode(&reader); header.isResolve {
		return
	}
	buffer := keyBufferPool.Get().(*[keyspace.MaxKeyBytes]byte)
	defer keyBufferPool.Put(buffer)
	key := buffer[:0]
	for range reader.ReadCount() {
		sharedLength := reader.ReadUvarint() >> 1
		literal, copied := r.readSuffix(&reader, header.hasCopies)
		if reader.Err() != nil || sharedLength > uint64(len(key)) {
			return
		}
		if key = append(append(key[:sharedLength], literal...), copied...); !visit(key) {
			return
		}
	}
}
