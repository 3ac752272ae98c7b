package certifier

import (
	"encoding/binary"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// A log entry is the format version, the two varints of an EntryTime, and a body. A body is
// its kind followed by an encoded Command, or by records as in batch.go.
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

	// bodyKindSingleBatch was written through release 0.4.0.
	bodyKindSingleBatch  = 1
	bodyKindCommand      = 2
	bodyKindRecords      = 3
	bodyKindCodedRecords = 4
	// maxElapsedMs caps the increment of one entry, so that a paused leader expires nothing.
	maxElapsedMs = 2000
)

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
