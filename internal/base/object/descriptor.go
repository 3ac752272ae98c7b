package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// MaxWriteTimeMs is the end of the year 9999, the last that HTTP and RFC 3339 dates can express.
const MaxWriteTimeMs = 253_402_300_799_999

const descriptorFormatVersion = 1

// fieldsMarker separates a complete body from the fields. No chunk reference starts with it, since group ids are positive.
const fieldsMarker = 0

const (
	flagText = 1 << iota
	flagInline
	flagMetadata
	flagWriteTime
	flagChangeTime
	flagDeclaredType
	flagDocument
	flagBinary
)

// commonContentTypes are encoded as their index plus one. The list is part of the stored format:
// entries may only be appended.
var commonContentTypes = []string{
	"application/octet-stream", "text/plain; charset=utf-8", "text/plain", "application/json",
}

// ChunkID identifies a chunk within its blob group.
type ChunkID struct {
	// LeaseEpoch is the log time, in seconds, at which the upload began. A transaction can
	// reference a new chunk only while the lease floor is at or below this value.
	LeaseEpoch uint64
	// Sequence distinguishes the chunks of one lease epoch.
	Sequence uint64
}

// ChunkRef locates and authenticates one chunk of a body.
type ChunkRef struct {
	GroupID uint64
	ID      ChunkID
	Size    uint32
	// Checksum is the CRC-32C of the chunk's bytes.
	Checksum uint32
}

// Descriptor describes one object. The body is Inline if Chunks is empty.
type Descriptor struct {
	Size        uint64
	SHA256      [sha256.Size]byte
	ContentType string
	// IsTypeDeclared is set if a caller stated ContentType, which is otherwise detected from the body.
	IsTypeDeclared bool
	// IsText, IsDocument and IsBinary record whether the gateway detected text, a container such as PDF or ZIP,
	// or neither. Releases through 0.3.0 never set IsBinary, and let the declared type change the other two, so
	// those only estimate the cost of indexing the body.
	IsText, IsDocument, IsBinary bool
	Metadata                     map[string]string
	// WriteTimeMs is the Unix time that the put stated, or that of its gateway's clock. No decision depends on it.
	WriteTimeMs uint64
	// ChangeTimeMs is the Unix time, by the gateway's clock, of the put, move or copy that last wrote
	// the key. It equals WriteTimeMs for a descriptor of release 0.2.0 or earlier.
	ChangeTimeMs uint64
	Inline       []byte
	Chunks       []ChunkRef
	// Fields follow the body, so a packed listing omits them.
	Fields codec.Fields
}

// Append appends the encoding of d to buffer.
func (d *Descriptor) Append(buffer []byte) []byte {
	var flags byte
	if d.IsText {
		flags |= flagText
	}
	if d.IsDocument {
		flags |= flagDocument
	}
	if d.IsBinary {
		flags |= flagBinary
	}
	if len(d.Chunks) == 0 {
		flags |= flagInline
	}
	if len(d.Metadata) > 0 {
		flags |= flagMetadata
	}
	if d.IsTypeDeclared {
		flags |= flagDeclaredType
	}
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, descriptorFormatVersion, flags), d.Size)
	buffer = append(buffer, d.SHA256[:]...)
	typeCode := slices.Index(commonContentTypes, d.ContentType) + 1
	buffer = append(buffer, byte(typeCode))
	if typeCode == 0 {
		buffer = codec.AppendBytes(buffer, d.ContentType)
	}
	buffer = appendTimes(buffer, start, d.WriteTimeMs, d.ChangeTimeMs)
	if flags&flagMetadata != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(d.Metadata)))
		for _, name := range slices.Sorted(maps.Keys(d.Metadata)) {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, name), d.Metadata[name])
		}
	}
	buffer = append(buffer, d.Inline...)
	for _, chunk := range d.Chunks {
		buffer = chunk.Append(buffer)
	}
	if len(d.Fields) > 0 {
		buffer = append(append(buffer, fieldsMarker), d.Fields...)
	}
	return buffer
}

// HasChunks reports whether an encoded Descriptor has chunk references instead of an inline body.
func HasChunks(encoded []byte) bool { return len(encoded) > 1 && encoded[1]&flagInline == 0 }

// DecodeHeader sets every field of d except Inline, Chunks and Fields, which it clears.
func (d *Descriptor) DecodeHeader(encoded []byte) error {
	reader := codec.NewReader(encoded)
	_, err := d.readHeader(&reader)
	return err
}

// EncodedMetadata is up to PairCount length-prefixed names and values at the start of Data.
type EncodedMetadata struct {
	PairCount int
	Data      []byte
}

// VisitPairs is an iter.Seq2 of the names and values, which alias Data.
func (m EncodedMetadata) VisitPairs(visit func(name, value []byte) bool) {
	reader := codec.NewReader(m.Data)
	for range m.PairCount {
		if len(reader.GetRemaining()) == 0 || !visit(reader.ReadBytes(), reader.ReadBytes()) {
			return
		}
	}
}

// DecodeScalarFields is DecodeHeader that returns the metadata instead of allocating d.Metadata.
func (d *Descriptor) DecodeScalarFields(encoded []byte) (metadata EncodedMetadata, err error) {
	reader := codec.NewReader(encoded)
	flags, err := d.readScalarFields(&reader)
	if flags&flagMetadata != 0 {
		metadata = EncodedMetadata{PairCount: reader.ReadCount(), Data: reader.GetRemaining()}
		for range 2 * metadata.PairCount {
			reader.ReadBytes()
		}
	}
	if err == nil && reader.Err() != nil {
		return EncodedMetadata{}, fmt.Errorf("descriptor header: %w", reader.Err())
	}
	return metadata, err
}

// Decode sets every field of d. Inline and Fields alias encoded.
func (d *Descriptor) Decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	flags, err := d.readHeader(&reader)
	if err != nil {
		return err
	}
	var bodySize uint64
	if flags&flagInline != 0 {
		d.Inline = reader.ReadFixed(int(min(d.Size, uint64(len(reader.GetRemaining())))))
		bodySize = uint64(len(d.Inline))
	} else {
		for len(reader.GetRemaining()) > 0 && (bodySize < d.Size || reader.GetRemaining()[0] != fieldsMarker) {
			chunk := ReadChunkRef(&reader)
			d.Chunks = append(d.Chunks, chunk)
			bodySize += uint64(chunk.Size)
		}
	}
	if reader.Err() != nil || bodySize != d.Size {
		return fmt.Errorf("descriptor of size %d has %d body bytes: %w", d.Size, bodySize, codec.ErrMalformed)
	}
	if len(reader.GetRemaining()) > 0 && (reader.ReadUint8() != fieldsMarker || len(reader.GetRemaining()) == 0) {
		reader.Fail()
	}
	if d.Fields, err = reader.FinishWithFields(); err != nil {
		return fmt.Errorf("fields of a descriptor of size %d: %w", d.Size, err)
	}
	return nil
}

// GetHeader returns the part of an encoded Descriptor that DecodeHeader reads.
func GetHeader(encoded []byte) []byte {
	reader := codec.NewReader(encoded)
	if len(encoded) > 0 {
		_ = skipHeader(&reader) // DecodeHeader reports a malformed header.
	}
	return encoded[:len(encoded)-len(reader.GetRemaining())]
}

// skipHeader is readHeader without a result, and without allocations. It accepts the same input.
func skipHeader(reader *codec.Reader) error {
	flags := skipToTimes(reader)
	if flags&flagWriteTime != 0 {
		reader.SkipUvarint()
	}
	if flags&flagChangeTime != 0 {
		reader.SkipUvarint()
	}
	if flags&flagMetadata != 0 {
		for range 2 * reader.ReadCount() {
			reader.ReadBytes()
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("descriptor has no header of format version %d: %w", descriptorFormatVersion, err)
	}
	return nil
}

// skipToTimes skips the fields that precede the times of a descriptor.
func skipToTimes(reader *codec.Reader) (flags byte) {
	if reader.ReadUint8() != descriptorFormatVersion {
		reader.Fail()
	}
	flags = reader.ReadUint8()
	reader.SkipUvarint()
	reader.ReadFixed(sha256.Size)
	if typeCode := int(reader.ReadUint8()); typeCode == 0 {
		reader.ReadBytes()
	} else if typeCode > len(commonContentTypes) {
		reader.Fail()
	}
	return flags
}

// CountMetadataEntries returns the number of metadata entries of an encoded Descriptor, or 0 if it is malformed.
func CountMetadataEntries(encoded []byte) int {
	reader := codec.NewReader(encoded)
	if flags, _ := new(Descriptor).readScalarFields(&reader); flags&flagMetadata == 0 {
		return 0
	}
	return reader.ReadCount()
}

// readScalarFields reads the fields that precede the metadata.
func (d *Descriptor) readScalarFields(reader *codec.Reader) (flags byte, err error) {
	if version := reader.ReadUint8(); version != descriptorFormatVersion {
		return 0, fmt.Errorf("descriptor has format version %d, expected %d: %w", version, descriptorFormatVersion, codec.ErrMalformed)
	}
	flags = reader.ReadUint8()
	*d = Descriptor{
		IsText: flags&flagText != 0, IsDocument: flags&flagDocument != 0, IsBinary: flags&flagBinary != 0,
		IsTypeDeclared: flags&flagDeclaredType != 0, Size: reader.ReadUvarint(),
	}
	copy(d.SHA256[:], reader.ReadFixed(sha256.Size))
	switch typeCode := int(reader.ReadUint8()); {
	case typeCode == 0:
		d.ContentType = string(reader.ReadBytes())
	case typeCode <= len(commonContentTypes):
		d.ContentType = commonContentTypes[typeCode-1]
	default:
		reader.Fail()
	}
	d.WriteTimeMs, d.ChangeTimeMs = readTimes(reader, flags)
	return flags, nil
}

func (d *Descriptor) readHeader(reader *codec.Reader) (flags byte, err error) {
	if flags, err = d.readScalarFields(reader); err != nil {
		return 0, err
	}
	if flags&flagMetadata != 0 {
		d.Metadata = map[string]string{}
		for range reader.ReadCount() {
			name := string(reader.ReadBytes())
			d.Metadata[name] = string(reader.ReadBytes())
		}
	}
	if err := reader.Err(); err != nil {
		return 0, fmt.Errorf("descriptor header: %w", err)
	}
	return flags, nil
}

// Append appends the encoding of r to buffer.
func (r ChunkRef) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, r.GroupID)
	buffer = binary.AppendUvarint(buffer, r.ID.LeaseEpoch)
	buffer = binary.LittleEndian.AppendUint64(buffer, r.ID.Sequence)
	buffer = binary.AppendUvarint(buffer, uint64(r.Size))
	return binary.LittleEndian.AppendUint32(buffer, r.Checksum)
}

// ReadChunkRef reads a value written by ChunkRef.Append.
func ReadChunkRef(reader *codec.Reader) ChunkRef {
	return ChunkRef{
		GroupID:  reader.ReadUvarint(),
		ID:       ChunkID{LeaseEpoch: reader.ReadUvarint(), Sequence: reader.ReadUint64()},
		Size:     uint32(reader.ReadUvarint()),
		Checksum: reader.ReadUint32(),
	}
}
