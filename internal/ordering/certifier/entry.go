package certifier

import (
	"encoding/binary"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// A log entry is the format version, the two varints of an EntryTime, and a body. A body is
// its kind followed by an encoded Command, or by the group id, the batch id and the records.
const (
	entryFormatVersion = 4
	// Through untimedFormatVersion, an entry has no wall time.
	untimedFormatVersion = 3
	// undecidedExpiryFormatVersion has the same layout. Through this format, a chosen id with an expired or
	// foreign snapshot gets StatusExpired, and no decision.
	undecidedExpiryFormatVersion = 2
	// legacyEntryFormatVersion has the same layout. Some voters applied such an entry with release 0.2.0
	// or earlier, so all apply it under the rules of those releases: chosen ids expire, and all
	// principals share the limits of pins and lease holds.
	legacyEntryFormatVersion = 1

	bodyKindBatch   = 1
	bodyKindCommand = 2
	// maxElapsedMs caps the increment of one entry, so that a paused leader expires nothing.
	maxElapsedMs = 2000
)

// Batch is a decoded batch entry. Record i belongs to bundle i of Ref.
type Batch struct {
	Ref     object.BatchRef
	Records []EncodedRecord
}

// EncodeBatch returns the entry body for records, each encoded by AppendRecord.
func EncodeBatch(batch object.BatchRef, records [][]byte) []byte {
	size := 1 + 3*binary.MaxVarintLen64
	for _, record := range records {
		size += binary.MaxVarintLen32 + len(record)
	}
	body := append(make([]byte, 0, size), bodyKindBatch)
	body = binary.AppendUvarint(body, batch.GroupID)
	body = binary.LittleEndian.AppendUint64(body, batch.BatchID)
	body = binary.AppendUvarint(body, uint64(len(records)))
	for _, record := range records {
		body = codec.AppendBytes(body, record)
	}
	return body
}

// EncodeCommand returns the entry body for command.
func EncodeCommand(command *certifierpb.Command) []byte {
	return append([]byte{bodyKindCommand}, marshalMessage(command)...)
}

// marshalMessage encodes a generated message. Generated encoders have no failing path.
func marshalMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// EntryTime is the leader's reading of its clocks for one log entry.
type EntryTime struct {
	// ElapsedMs is the increment of log time.
	ElapsedMs uint64
	// WallTimeMs is the Unix time, or 0 in an entry of release 0.4.0 or earlier.
	WallTimeMs uint64
}

// StampEntry returns the log entry that advances the log's clocks by entryTime and then applies body.
func StampEntry(entryTime EntryTime, body []byte) []byte {
	entry := append(make([]byte, 0, 1+2*binary.MaxVarintLen64+len(body)), entryFormatVersion)
	return append(binary.AppendUvarint(binary.AppendUvarint(entry, entryTime.ElapsedMs), entryTime.WallTimeMs), body...)
}

func isLegacyEntry(entry []byte) bool { return len(entry) > 0 && entry[0] == legacyEntryFormatVersion }

// isNewerEntry reports whether a later release wrote entry. Skipping it would drop that release's commits.
func isNewerEntry(entry []byte) bool { return len(entry) > 0 && entry[0] > entryFormatVersion }

// splitEntry parses the header of entry. The kind is 0 if the header is malformed.
func splitEntry(entry []byte) (entryTime EntryTime, kind uint8, payload []byte) {
	reader := codec.NewReader(entry)
	version := reader.ReadUint8()
	if version < legacyEntryFormatVersion || version > entryFormatVersion {
		return EntryTime{}, 0, nil
	}
	entryTime.ElapsedMs = min(reader.ReadUvarint(), maxElapsedMs)
	if version > untimedFormatVersion {
		entryTime.WallTimeMs = min(reader.ReadUvarint(), object.MaxWriteTimeMs)
	}
	kind = reader.ReadUint8()
	return entryTime, kind, reader.GetRemaining()
}

// DecodeEntry splits a batch entry into records that alias entry. It fails for any other entry.
func DecodeEntry(entry []byte) (Batch, error) {
	_, kind, payload := splitEntry(entry)
	if kind != bodyKindBatch {
		return Batch{}, fmt.Errorf("entry has body kind %d, expected %d: %w", kind, bodyKindBatch, codec.ErrMalformed)
	}
	return decodeBatch(payload)
}

func decodeBatch(payload []byte) (Batch, error) {
	reader := codec.NewReader(payload)
	batch := Batch{Ref: object.BatchRef{GroupID: reader.ReadUvarint(), BatchID: reader.ReadUint64()}}
	batch.Records = make([]EncodedRecord, reader.ReadCount())
	for index := range batch.Records {
		batch.Records[index] = reader.ReadBytes()
	}
	if err := reader.Finish(); err != nil {
		return Batch{}, fmt.Errorf("batch of %d bytes: %w", len(payload), err)
	}
	return batch, nil
}
