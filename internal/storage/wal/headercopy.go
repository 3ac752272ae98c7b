package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The file at Options.HeaderCopyPath has the number and the header of each segment. It is replaced before a
// new segment gets its name, so it has the salt of that segment and the final length of the previous one.
const headerCopyFormatVersion = 1

// readHeaderCopies returns the copies by segment number. A missing or damaged file has none.
func (l *Log) readHeaderCopies() (map[uint64]*segmentHeader, error) {
	headers := map[uint64]*segmentHeader{}
	if l.options.HeaderCopyPath == "" {
		return headers, nil
	}
	content, err := durable.ReadFile(l.options.FS, l.options.HeaderCopyPath, headerCopyFormatVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrCorrupt) {
		return nil, err
	}
	for encoded := range slices.Chunk(content, 8+segmentHeaderBytes) {
		reader := codec.NewReader(encoded)
		number := reader.ReadUint64()
		header, err := decodeSegmentHeader(reader.GetRemaining(), number)
		if err != nil {
			return nil, err
		}
		headers[number] = &header
	}
	return headers, nil
}

// writeHeaderCopies stores next and the headers of the existing segments, none of which takes further records.
func (l *Log) writeHeaderCopies(next segmentHeader) error {
	if l.options.HeaderCopyPath == "" {
		return nil
	}
	var content []byte
	appendHeader := func(header segmentHeader) {
		content = append(binary.LittleEndian.AppendUint64(content, header.number), header.encode()...)
	}
	l.mutex.Lock()
	for _, existing := range l.segments {
		header := existing.header
		// No result of a failed read is stored.
		if !existing.needsRecovery && existing.replacedHeaderErr == nil {
			header.state, header.length = stateClosed, existing.length
		}
		// The salt is unknown if Open could read neither the header nor its copy.
		if existing.seed == header.getChecksumSeed() {
			appendHeader(header)
		}
	}
	l.mutex.Unlock()
	appendHeader(next)
	return durable.WriteFile(l.options.FS, l.options.HeaderCopyPath, headerCopyFormatVersion, content)
}
