package object

import (
	"encoding/binary"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// MaxChangeTimeBytes is the most that AppendWithChangeTime adds to a descriptor.
const MaxChangeTimeBytes = binary.MaxVarintLen64

const flagsOffset = 1

// AppendWithChangeTime appends the descriptor in encoded for another write: with another ChangeTimeMs, and without
// TagOriginalVersion. Unless it has that field, the call does not allocate if buffer has room.
func AppendWithChangeTime(buffer, encoded []byte, changeTimeMs uint64) ([]byte, error) {
	encoded = removeOriginalVersion(encoded)
	reader := codec.NewReader(encoded)
	flags := skipToTimes(&reader)
	prefixBytes := len(encoded) - len(reader.GetRemaining())
	writeTimeMs, _ := readTimes(&reader, flags)
	if err := reader.Err(); err != nil {
		return buffer, fmt.Errorf("descriptor header: %w", err)
	}
	start := len(buffer)
	buffer = appendTimes(append(buffer, encoded[:prefixBytes]...), start, writeTimeMs, changeTimeMs)
	return append(buffer, reader.GetRemaining()...), nil
}

// appendTimes appends both times to the descriptor at buffer[start:], and sets their flags. The
// change time is a difference from the write time, which a put without a stated time omits.
func appendTimes(buffer []byte, start int, writeTimeMs, changeTimeMs uint64) []byte {
	flags := buffer[start+flagsOffset] &^ (flagWriteTime | flagChangeTime)
	if writeTimeMs != 0 {
		buffer, flags = binary.AppendUvarint(buffer, writeTimeMs), flags|flagWriteTime
	}
	if changeTimeMs != writeTimeMs {
		buffer, flags = binary.AppendUvarint(buffer, changeTimeMs-writeTimeMs), flags|flagChangeTime
	}
	buffer[start+flagsOffset] = flags
	return buffer
}

func readTimes(reader *codec.Reader, flags byte) (writeTimeMs, changeTimeMs uint64) {
	if flags&flagWriteTime != 0 {
		writeTimeMs = reader.ReadUvarint()
	}
	if flags&flagChangeTime != 0 {
		// The sum wraps around for a change time before the write time.
		return writeTimeMs, writeTimeMs + reader.ReadUvarint()
	}
	return writeTimeMs, writeTimeMs
}
