package attributes

import (
	"bytes"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	pairsMarker     = 0
	signatureMarker = 1
	maxPairBytes    = 128
	// A pair sets one bit of a signature for each byte of its CRC-32C.
	signatureBytes = 32
)

// commonMediaTypes is indexed by type code. A change other than an append needs a new format version in package bindings.
var commonMediaTypes = []string{
	1: "application/octet-stream", "text/plain", "text/html", "text/csv", "text/markdown", "text/xml", "message/rfc822",
	"application/json", "application/xml", "application/pdf", "application/rtf", "application/zip", "application/gzip", "application/x-gzip",
	"application/msword", "application/vnd.ms-excel", "application/vnd.ms-powerpoint", "binary/octet-stream",
	"application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	"application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	"application/vnd.openxmlformats-officedocument.presentationml.presentation",
	"application/vnd.oasis.opendocument.text", "application/vnd.oasis.opendocument.spreadsheet", "application/vnd.oasis.opendocument.presentation",
	"image/jpeg", "image/png", "image/gif", "image/webp", "image/heic", "image/tiff", "image/svg+xml",
	"audio/mpeg", "video/mp4", "video/quicktime", "video/webm",
}

// EncodeContentType returns the encoding of an object without metadata.
func EncodeContentType(contentType string) string {
	mediaType := contenttype.GetMediaType(contentType)
	if typeCode := slices.Index(commonMediaTypes, mediaType); typeCode > 0 {
		return string([]byte{byte(typeCode)})
	}
	return string(codec.AppendBytes([]byte{0}, mediaType))
}

// AddMetadata returns the encoding of an object with metadata. encodedType is a result of EncodeContentType.
func AddMetadata(encodedType string, metadata object.EncodedMetadata) string {
	if metadata.PairCount == 0 {
		return encodedType
	}
	var buffer [1 + maxPairBytes]byte
	encoded := append(buffer[:0], pairsMarker)
	for name, value := range metadata.VisitPairs {
		if len(encoded) <= len(buffer) && !isReservedName(name) {
			encoded = codec.AppendBytes(codec.AppendBytes(encoded, name), value)
		}
	}
	switch {
	case len(encoded) == 1:
		return encodedType
	case len(encoded) > len(buffer):
		var pairs signature
		for name, value := range metadata.VisitPairs {
			pairs.addPair(name, value)
		}
		encoded = append(append(buffer[:0], signatureMarker), pairs[:]...)
	}
	return encodedType + string(encoded)
}

// isReservedName reports whether name belongs to the S3 gateway, which stores digests with every object.
func isReservedName(name []byte) bool {
	return bytes.HasPrefix(name, []byte(keyspace.S3MetadataPrefix))
}

type signature [signatureBytes]byte

func (s *signature) addPair(name, value []byte) {
	checksum := codec.UpdateChecksum(codec.ComputeChecksum(name), value)
	for range 4 {
		s[uint8(checksum)/8] |= 1 << (checksum % 8)
		checksum >>= 8
	}
}

func (s *signature) isSubsetOf(other []byte) bool {
	for index, otherBits := range other[:min(len(other), len(s))] {
		if s[index]&^otherBits != 0 {
			return false
		}
	}
	return true
}
