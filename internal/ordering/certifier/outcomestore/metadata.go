package outcomestore

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// The metadata of a run grows with its chosen ids, which never expire. So it is read in pages. The file has one
// checksum for all of it; loadMetadata verifies that, and computes those of the pages.
const (
	filterPageBytes     = 4 << 10
	handlesPerIndexPage = 128
	maxHandleBytes      = 8 + 3*binary.MaxVarintLen64
	// Metadata of up to maxResidentMetadataBytes stays in memory, so that a lookup in recent runs reads no page.
	maxResidentMetadataBytes = 256 << 10
	// pageCacheSlotCount gives the cache 32 MiB, the filters of 16 million ids.
	pageCacheSlotCount = 8192
)

// metadataPage locates a part of the metadata. content is nil unless the metadata is resident.
type metadataPage struct {
	offset           uint64
	length, checksum uint32
	content          []byte
}

// indexPage holds the handles of consecutive blocks.
type indexPage struct {
	metadataPage
	firstBlock blockHandle
}

// pageCache is a direct-mapped cache of verified pages. It is safe for concurrent use.
type pageCache [pageCacheSlotCount]atomic.Pointer[cachedPage]

// cachedPage is immutable. A Store never reuses a file number.
type cachedPage struct {
	fileNumber, offset uint64
	content            []byte
}

// readPage returns the verified content of page, which the caller must not modify.
func (r *run) readPage(page metadataPage) ([]byte, error) {
	if page.content != nil {
		return page.content, nil
	}
	const fileHashMultiplier = 0x9e3779b97f4a7c15
	slot := &r.cache[(r.info.FileNumber*fileHashMultiplier>>32+page.offset/filterPageBytes)%pageCacheSlotCount]
	if cached := slot.Load(); cached != nil && cached.fileNumber == r.info.FileNumber && cached.offset == page.offset {
		return cached.content, nil
	}
	content := make([]byte, page.length)
	if err := r.readBytes(content, page.offset); err != nil {
		return nil, err
	}
	if codec.ComputeChecksum(content) != page.checksum {
		return nil, r.newChecksumError(page.offset, uint64(page.length))
	}
	slot.Store(&cachedPage{fileNumber: r.info.FileNumber, offset: page.offset, content: content})
	return content, nil
}

// readBlockHandle decodes the handle of the block at offset.
func (r *run) readBlockHandle(reader *codec.Reader, offset uint64) blockHandle {
	firstKey := Key{snapshot: reader.ReadUvarint(), high: reader.ReadUint64(), low: reader.ReadUvarint()}
	return blockHandle{firstKey: firstKey, offset: offset, length: min(reader.ReadUvarint(), r.info.FileBytes)}
}

// metadataScanner divides the metadata into pages. It stops once readError or isMalformed is set.
type metadataScanner struct {
	input *bufio.Reader
	// offset and endOffset bound the unread bytes before the checksum.
	offset, endOffset       uint64
	checksum                uint32
	isResident, isMalformed bool
	readError               error
}

func (s *metadataScanner) hasFailed() bool { return s.readError != nil || s.isMalformed }

// scanPage offers decode up to maxBytes, and returns the page of those that it has read.
func (s *metadataScanner) scanPage(maxBytes uint64, decode func(*codec.Reader)) metadataPage {
	if s.hasFailed() {
		return metadataPage{}
	}
	var content []byte
	content, s.readError = s.input.Peek(int(min(maxBytes, s.endOffset-s.offset)))
	reader := codec.NewReader(content)
	decode(&reader)
	content, s.isMalformed = content[:len(content)-len(reader.GetRemaining())], reader.Err() != nil
	page := metadataPage{offset: s.offset, length: uint32(len(content)), checksum: codec.ComputeChecksum(content)}
	if s.isResident {
		page.content = append(page.content, content...)
	}
	s.offset, s.checksum = s.offset+uint64(len(content)), codec.UpdateChecksum(s.checksum, content)
	_, _ = s.input.Discard(len(content)) // The bytes are buffered.
	return page
}

// loadMetadata verifies the metadata, and sets indexPages, filterPages and filterBytes.
func (r *run) loadMetadata() error {
	start, length := r.info.MetadataOffset, r.info.FileBytes-r.info.MetadataOffset
	s := metadataScanner{
		input:  bufio.NewReaderSize(io.NewSectionReader(r.file, int64(start), int64(length)), int(min(length, maxResidentMetadataBytes))),
		offset: start, endOffset: r.info.FileBytes - checksumBytes, isResident: length <= maxResidentMetadataBytes,
	}
	var version uint8
	var blockCount, blockOffset uint64
	s.scanPage(1+binary.MaxVarintLen64, func(reader *codec.Reader) { version, blockCount = reader.ReadUint8(), reader.ReadUvarint() })
	for ; blockCount > 0 && !s.hasFailed(); blockCount -= min(blockCount, handlesPerIndexPage) {
		var page indexPage
		page.metadataPage = s.scanPage(handlesPerIndexPage*maxHandleBytes, func(reader *codec.Reader) {
			page.firstBlock = r.readBlockHandle(reader, blockOffset)
			blockOffset += page.firstBlock.length
			for range min(blockCount, handlesPerIndexPage) - 1 {
				blockOffset += r.readBlockHandle(reader, blockOffset).length
			}
		})
		r.indexPages = append(r.indexPages, page)
	}
	s.scanPage(binary.MaxVarintLen64, func(reader *codec.Reader) { r.filterBytes = reader.ReadUvarint() })
	isConsistent := blockOffset == start && r.filterBytes == s.endOffset-s.offset && r.filterBytes%filterBlockBytes == 0
	for s.offset < s.endOffset && !s.hasFailed() {
		r.filterPages = append(r.filterPages, s.scanPage(filterPageBytes, func(reader *codec.Reader) { reader.ReadFixed(len(reader.GetRemaining())) }))
	}
	var expectedChecksum uint32
	if !s.hasFailed() {
		s.readError = binary.Read(s.input, binary.LittleEndian, &expectedChecksum)
	}
	switch {
	case s.readError != nil:
		return r.convertReadError(s.readError, r.info.FileBytes)
	case s.isMalformed || s.checksum != expectedChecksum:
		return r.newChecksumError(start, length)
	case version != runFormatVersion:
		return fmt.Errorf("outcome run %s has format version %d, expected %d", r.path, version, runFormatVersion)
	case !isConsistent:
		return newCorruptError(r.path, "has malformed metadata")
	}
	return nil
}
