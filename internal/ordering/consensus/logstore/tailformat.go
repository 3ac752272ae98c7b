package logstore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A marker file is a sequence of sectors. Each has a header, a part of the encoded marker, and its own CRC-32C. A device
// writes a sector atomically, and a marker overwrites only valid sectors. So a torn write leaves valid sectors with
// different headers, and an invalid or missing sector is always damage.

const (
	sectorBytes = 512
	// sectorHeaderBytes covers the length and CRC-32C of the encoded marker, and its Sequence, LastEntry, Segment and Offset.
	sectorHeaderBytes    = 44
	sectorChecksumOffset = sectorBytes - 4
	sectorPayloadBytes   = sectorChecksumOffset - sectorHeaderBytes
	// minMarkerBytes is one page, so its copies of the header cost no further I/O.
	minMarkerBytes = 8 * sectorBytes
)

// markerState is the result of decoding a marker file.
type markerState int

const (
	markerIntact markerState = iota
	// markerTorn means that the last write of the file did not finish, so no acknowledgement followed it.
	markerTorn
	// markerDamaged means that only the fields of the header are readable.
	markerDamaged
	// markerUnreadable means that the file may have named any entry.
	markerUnreadable
)

// markerEncoder reuses its buffers between markers.
type markerEncoder struct{ payload, content []byte }

// encodeMarker returns the sectors of marker, which are valid until the next call.
func (e *markerEncoder) encodeMarker(marker *consensuspb.TailMarker) ([]byte, error) {
	e.payload = append(e.payload[:0], make([]byte, marker.SizeVT())...)
	payload := e.payload
	if _, err := marker.MarshalToSizedBufferVT(payload); err != nil {
		return nil, err
	}
	header := make([]byte, 0, sectorHeaderBytes)
	for _, field := range []uint32{uint32(len(payload)), codec.ComputeChecksum(payload), marker.Offset} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	for _, field := range []uint64{marker.Segment, marker.Sequence, marker.LastEntry.Term, marker.LastEntry.Index} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	contentBytes := max(minMarkerBytes, (len(payload)+sectorPayloadBytes-1)/sectorPayloadBytes*sectorBytes)
	e.content = append(e.content[:0], make([]byte, contentBytes)...)
	for sector := range slices.Chunk(e.content, sectorBytes) {
		copy(sector, header)
		payload = payload[copy(sector[sectorHeaderBytes:sectorChecksumOffset], payload):]
		binary.LittleEndian.PutUint32(sector[sectorChecksumOffset:], codec.ComputeChecksum(sector[:sectorChecksumOffset]))
	}
	return e.content, nil
}

func isSectorValid(sector []byte) bool {
	return len(sector) == sectorBytes && codec.ComputeChecksum(sector[:sectorChecksumOffset]) == binary.LittleEndian.Uint32(sector[sectorChecksumOffset:])
}

// decodeMarker returns the marker in the content of a file. It is nil for markerTorn and markerUnreadable.
func decodeMarker(content []byte) (*consensuspb.TailMarker, markerState) {
	sectors := slices.Collect(slices.Chunk(content, sectorBytes))
	firstValidIndex := slices.IndexFunc(sectors, isSectorValid)
	if firstValidIndex < 0 || firstValidIndex*sectorBytes >= minMarkerBytes {
		// Release 0.4.0 wrote the length, the CRC-32C and the encoded marker without sectors.
		reader := codec.NewReader(content)
		length, checksum := reader.ReadUint32(), reader.ReadUint32()
		if marker := decodeMarkerPayload(reader.ReadFixed(int(length)), checksum); marker != nil {
			return marker, markerIntact
		}
		return nil, markerUnreadable
	}
	header := sectors[firstValidIndex][:sectorHeaderBytes]
	reader := codec.NewReader(header)
	length, checksum := int(reader.ReadUint32()), reader.ReadUint32()
	var payload []byte
	for index, sector := range sectors {
		if index*sectorBytes >= minMarkerBytes && index*sectorPayloadBytes >= length || !isSectorValid(sector) {
			continue
		}
		if !bytes.HasPrefix(sector, header) {
			return nil, markerTorn
		}
		payload = append(payload, sector[sectorHeaderBytes:sectorChecksumOffset]...)
	}
	if marker := decodeMarkerPayload(payload[:min(length, len(payload))], checksum); marker != nil {
		return marker, markerIntact
	}
	return &consensuspb.TailMarker{
		Offset: reader.ReadUint32(), Segment: reader.ReadUint64(), Sequence: reader.ReadUint64(),
		LastEntry: &consensuspb.Position{Term: reader.ReadUint64(), Index: reader.ReadUint64()},
	}, markerDamaged
}

// decodeMarkerPayload returns nil unless payload has checksum and is a marker.
func decodeMarkerPayload(payload []byte, checksum uint32) *consensuspb.TailMarker {
	marker := &consensuspb.TailMarker{}
	if codec.ComputeChecksum(payload) != checksum || marker.UnmarshalVT(payload) != nil || marker.LastEntry == nil {
		return nil
	}
	return marker
}
