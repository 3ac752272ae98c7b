package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
)

// A pack is the length of its table in 4 little-endian bytes, the table, and each distinct small
// body in the order of its first object.
const (
	formatVersion = 3
	// oldestFormatVersion lacks the change time of each object, and whether its type was declared.
	oldestFormatVersion = 2
	tableLengthBytes    = 4
	flagTypeDeclared    = 1

	// maxPackedBodyBytes is the largest body that a commit request can embed.
	maxPackedBodyBytes = 256 << 10
	// These limits make a pack one read request, also with the restore's marker, and one commit.
	maxPackObjectCount = 999
	maxPackBytes       = 4 << 20
	// maxTableBytes allows for the length prefixes, which getPackedBytes does not count.
	maxTableBytes = 4 * maxPackBytes
)

type digest = [sha256.Size]byte

// table is the objects of one pack, in ascending key order. Versions are not stored.
type table []quire.ObjectInfo

func isPacked(info *quire.ObjectInfo) bool { return info.Size <= maxPackedBodyBytes }

func getAttributeBytes(info *quire.ObjectInfo) int64 {
	byteCount := len(info.ContentType)
	for name, value := range info.Metadata {
		byteCount += len(name) + len(value)
	}
	return int64(byteCount)
}

// getPackedBytes returns the share of info in maxPackBytes.
func getPackedBytes(info *quire.ObjectInfo) int64 {
	byteCount := int64(len(info.Key)) + getAttributeBytes(info)
	if isPacked(info) {
		byteCount += info.Size
	}
	return byteCount
}

// appendAttributes appends a canonical encoding of everything that a copy shares with its source.
func appendAttributes(buffer []byte, info *quire.ObjectInfo) []byte {
	var flags byte
	if info.IsTypeDeclared {
		flags = flagTypeDeclared
	}
	buffer = append(binary.AppendUvarint(append(buffer, flags), uint64(info.Size)), info.SHA256[:]...)
	buffer = binary.AppendUvarint(buffer, encodeTime(info.WriteTime))
	buffer = binary.AppendUvarint(codec.AppendBytes(buffer, info.ContentType), uint64(len(info.Metadata)))
	if len(info.Metadata) == 0 {
		return buffer
	}
	for _, name := range slices.Sorted(maps.Keys(info.Metadata)) {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, name), info.Metadata[name])
	}
	return buffer
}

// encodeTime returns Unix milliseconds, or 0 for the zero time.
func encodeTime(value time.Time) uint64 { return uint64(max(value.UnixMilli(), 0)) }

func readTime(reader *codec.Reader) time.Time {
	timeMs := reader.ReadUvarint()
	if timeMs > object.MaxWriteTimeMs {
		reader.Fail()
	} else if timeMs != 0 {
		return time.UnixMilli(int64(timeMs)).UTC()
	}
	return time.Time{}
}

// isSameObject accepts any write time if expected has none, since a restore then assigns one.
func isSameObject(stored, expected *quire.ObjectInfo) bool {
	return stored.Key == expected.Key && stored.Size == expected.Size && stored.SHA256 == expected.SHA256 &&
		stored.ContentType == expected.ContentType && maps.Equal(stored.Metadata, expected.Metadata) &&
		(expected.WriteTime.IsZero() || stored.WriteTime.Equal(expected.WriteTime))
}

// appendObject appends everything but the key.
func appendObject(buffer []byte, info *quire.ObjectInfo) []byte {
	return binary.AppendUvarint(appendAttributes(buffer, info), encodeTime(info.ChangeTime))
}

// readObject reads the result of appendObject in the given format version.
func readObject(reader *codec.Reader, version uint8, info *quire.ObjectInfo) {
	info.IsTypeDeclared = version > oldestFormatVersion && reader.ReadUint8()&flagTypeDeclared != 0
	size := reader.ReadUvarint()
	info.Size = int64(size)
	copy(info.SHA256[:], reader.ReadFixed(sha256.Size))
	info.WriteTime = readTime(reader)
	info.ContentType = string(reader.ReadBytes())
	if pairCount := reader.ReadCount(); pairCount > 0 {
		info.Metadata = make(map[string]string)
		for range pairCount {
			name := string(reader.ReadBytes())
			info.Metadata[name] = string(reader.ReadBytes())
		}
	}
	if version > oldestFormatVersion {
		info.ChangeTime = readTime(reader)
	}
	if size > quire.MaxObjectBytes {
		reader.Fail()
	}
}

func (t table) encodeTable() []byte {
	buffer := binary.AppendUvarint([]byte{formatVersion}, uint64(len(t)))
	previousKey := ""
	for index := range t {
		buffer = appendObject(codec.AppendKey(buffer, previousKey, t[index].Key), &t[index])
		previousKey = t[index].Key
	}
	return buffer
}

func decodeTable(encoded []byte) (table, error) {
	reader := codec.NewReader(encoded)
	version := reader.ReadUint8()
	if version < oldestFormatVersion || version > formatVersion {
		return nil, fmt.Errorf("format version %d, expected %d", version, formatVersion)
	}
	objectCount := reader.ReadCount()
	if objectCount == 0 || objectCount > maxPackObjectCount {
		return nil, fmt.Errorf("%d objects, expected 1 to %d", objectCount, maxPackObjectCount)
	}
	objects := make(table, objectCount)
	var key []byte
	var previousKey string
	for index := range objects {
		info := &objects[index]
		key = reader.ReadKey(key)
		info.Key = string(key)
		if readObject(&reader, version, info); info.Key <= previousKey {
			reader.Fail()
		}
		previousKey = info.Key
	}
	return objects, reader.Finish()
}

// listPackedBodies returns the first object that has each small body.
func (t table) listPackedBodies() []*quire.ObjectInfo {
	var objects []*quire.ObjectInfo
	seenDigests := make(map[digest]bool, len(t))
	for index := range t {
		if info := &t[index]; isPacked(info) && !seenDigests[info.SHA256] {
			seenDigests[info.SHA256] = true
			objects = append(objects, info)
		}
	}
	return objects
}

// countPacked returns the number and the total size of the objects that have a small body.
func (t table) countPacked() (objectCount, byteCount int64) {
	for index := range t {
		if isPacked(&t[index]) && !t.hasHiddenRecords() {
			objectCount, byteCount = objectCount+1, byteCount+t[index].Size
		}
	}
	return objectCount, byteCount
}
