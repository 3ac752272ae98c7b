package extraction

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// isRasterOrRecording reports whether head starts a raster image, audio or video, which store no characters.
func isRasterOrRecording(head []byte) bool {
	category, _, _ := strings.Cut(contenttype.DetectType(head), "/")
	// DetectType knows neither TIFF nor JPEG XR.
	return category == "image" || category == "audio" || category == "video" || bytes.HasPrefix(head[min(len(head), 4):], []byte("ftyp")) ||
		slices.Contains([]string{"II*\x00", "MM\x00*", "II\xbc\x01"}, string(head[:min(len(head), 4)]))
}

// Record types of [MS-WMF] and [MS-EMF].
var (
	wmfTextRecords = []uint16{0x0521, 0x0a32}
	emfTextRecords = []uint32{83, 84, 96, 97, 108}
	// emfPlusFontObject is the type of an object record, followed by the type of the object. Text requires a font.
	emfPlusFontObject = [2]uint16{0x4008, 6}
)

const (
	wmfPlaceableHeaderBytes, wmfHeaderBytes, wmfRecordHeaderBytes = 22, 18, 6
	emfEndRecord, emfCommentRecord, emfCommentHeaderBytes         = 14, 70, 16
)

// isMetafileWithoutText reports whether content is a complete WMF or EMF picture in which no record draws characters.
func isMetafileWithoutText(content *bufio.Reader) bool {
	switch signature, _ := content.Peek(4); string(signature) {
	case "\xd7\xcd\xc6\x9a":
		return isWMFWithoutText(content, wmfPlaceableHeaderBytes+wmfHeaderBytes)
	case "\x01\x00\x09\x00", "\x02\x00\x09\x00":
		return isWMFWithoutText(content, wmfHeaderBytes)
	case "\x01\x00\x00\x00":
		return isEMFWithoutText(content)
	}
	return false
}

// peekAfter discards skippedBytes and returns the next byteCount bytes, or nil if content has fewer.
func peekAfter(content *bufio.Reader, skippedBytes, byteCount int) []byte {
	if _, err := content.Discard(skippedBytes); err != nil {
		return nil
	}
	if next, err := content.Peek(byteCount); err == nil {
		return next
	}
	return nil
}

func isWMFWithoutText(content *bufio.Reader, skippedBytes int) bool {
	for skippedBytes > 0 {
		header := peekAfter(content, skippedBytes, wmfRecordHeaderBytes)
		if header == nil {
			break
		}
		if recordType := binary.LittleEndian.Uint16(header[4:]); recordType == 0 || slices.Contains(wmfTextRecords, recordType) {
			return recordType == 0
		}
		skippedBytes = 2 * int(binary.LittleEndian.Uint32(header))
	}
	return false
}

func isEMFWithoutText(content *bufio.Reader) bool {
	for skippedBytes := 0; ; {
		header := peekAfter(content, skippedBytes, emfCommentHeaderBytes)
		if header == nil {
			return false
		}
		skippedBytes = int(binary.LittleEndian.Uint32(header[4:]))
		isFont := emfPlusFontObject == [2]uint16{binary.LittleEndian.Uint16(header), uint16(header[3] & 0x7f)}
		switch recordType := binary.LittleEndian.Uint32(header); {
		case skippedBytes == 0, isFont, slices.Contains(emfTextRecords, recordType):
			return false
		case recordType == emfEndRecord:
			return true
		case recordType == emfCommentRecord && string(header[12:]) == "EMF+":
			skippedBytes = emfCommentHeaderBytes // The enclosed records have their size at the same offset.
		}
	}
}
