package extraction

import (
	"bufio"
	"bytes"
	"compress/flate"
	"io"
	"math"
	"regexp"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
)

var (
	streamLength = regexp.MustCompile(`/Length\s+(\d+)\s*[/>]`)
	// textStreamEntry matches the references to the content of a page, or to the character map of a font.
	textStreamEntry = regexp.MustCompile(`/(?:Contents|ToUnicode)[\s\[]*(?:\d+\s+\d+\s+R\s*)+`)
	literalString   = regexp.MustCompile(`(?s)\((?:[^()\\]|\\.)*\)`)
	objectReference = regexp.MustCompile(`(\d+)\s+\d+\s+R`)
)

type pdfEncryption int

const (
	unencrypted pdfEncryption = iota
	encrypted
	// decrypted describes the copy that PDFium has saved of an encrypted file.
	decrypted
	// decryptedFromObjectStreams describes a copy that omits the object streams of the file, so only references show their loss.
	decryptedFromObjectStreams
)

// pdfVerifier finds the damage that PDFium skips without an error: lost objects and undecodable streams.
// It ignores wrong offsets and lengths, which PDFium repairs without loss.
type pdfVerifier struct {
	*extractor
	encryption pdfEncryption
	// objectNumber is that of the last object header.
	objectNumber uint32
	// textStreams are referenced by a textStreamEntry, and malformedStreams would be damaged if they were.
	textStreams, malformedStreams roaring.Bitmap
	// fontStreams are referenced by a fontStreamEntry, and malformedFonts would be damaged if they were.
	fontStreams, malformedFonts roaring.Bitmap
	// flateStreams have a checksum in the stored file. The scan of a decrypted copy only reads it.
	flateStreams *roaring.Bitmap
	// listedObjects are in use according to a cross-reference table, and definedObjects have a header.
	listedObjects, definedObjects roaring.Bitmap
	compressed                    *bufio.Reader
	decompressor                  io.Reader
	buffer                        []byte
}

// hasPDFDataLoss scans body, and decryptedBody unless it is nil. The result means nothing once e.err is set.
func (e *extractor) hasPDFDataLoss(body, decryptedBody []byte) bool {
	flateStreams := roaring.New()
	if decryptedBody == nil {
		return e.findPDFDataLoss(body, unencrypted, flateStreams)
	}
	copyEncryption := decrypted
	if bytes.Contains(body, []byte("/ObjStm")) {
		copyEncryption = decryptedFromObjectStreams
	}
	return e.findPDFDataLoss(body, encrypted, flateStreams) || e.findPDFDataLoss(decryptedBody, copyEncryption, flateStreams)
}

func (e *extractor) findPDFDataLoss(body []byte, encryption pdfEncryption, flateStreams *roaring.Bitmap) (isFound bool) {
	v := pdfVerifier{extractor: e, encryption: encryption, flateStreams: flateStreams, compressed: bufio.NewReader(nil), buffer: make([]byte, 32<<10)}
	v.decompressor = flate.NewReader(v.compressed)
	for len(body) > 0 && e.err == nil {
		syntax, rest, hasStream := cutAtStreamKeyword(body)
		dictionary, isIntact := v.scanObjects(syntax)
		data, rest, hasEnd := cutStreamData(dictionary, rest)
		if !isIntact || hasStream && (!hasEnd || !v.isStreamIntact(dictionary, bytes.TrimLeft(data, " \r\n"))) {
			return true
		}
		body = rest
	}
	return v.textStreams.Intersects(&v.malformedStreams) || v.fontStreams.Intersects(&v.malformedFonts) ||
		!roaring.AndNot(&v.listedObjects, &v.definedObjects).IsEmpty()
}

// cutAtStreamKeyword splits body around the first "stream" that follows a dictionary.
func cutAtStreamKeyword(body []byte) (before, after []byte, isFound bool) {
	const keyword = "stream"
	for after = body; ; {
		if before, after, isFound = bytes.Cut(after, []byte(keyword)); !isFound {
			return body, nil, false
		}
		hasLineEnd := len(after) > 0 && (after[0] == '\r' || after[0] == '\n')
		// Some writers omit the line end. The text of a bookmark has no length in its object.
		hasLength := bytes.Contains(before[max(0, bytes.LastIndex(before, []byte(" obj"))):], []byte("/Length"))
		if (hasLineEnd || hasLength) && bytes.HasSuffix(bytes.TrimSpace(before), []byte(">>")) {
			return body[:len(body)-len(after)-len(keyword)], after, true
		}
	}
}

// cutStreamData splits rest around the "endstream" at the length in dictionary, or else around the first one.
func cutStreamData(dictionary, rest []byte) (data, after []byte, hasEnd bool) {
	const keyword, maxLineEndBytes = "endstream", len("\r\n\r\n")
	if match := streamLength.FindSubmatch(dictionary); match != nil {
		if length, err := strconv.Atoi(string(match[1])); err == nil && length <= len(rest) {
			if index := bytes.Index(rest[length:min(len(rest), length+maxLineEndBytes+len(keyword))], []byte(keyword)); index >= 0 {
				return rest[:length+index], rest[length+index+len(keyword):], true
			}
		}
	}
	return bytes.Cut(rest, []byte(keyword))
}

// scanObjects records the object headers and cross-reference entries in syntax, which has no stream data.
// It returns the last object, or false if part of an object is overwritten, or a stream has no start.
func (v *pdfVerifier) scanObjects(syntax []byte) (lastObject []byte, isIntact bool) {
	for object := range bytes.SplitSeq(syntax, []byte("endobj")) {
		// A palette may be a string of NULs, and padding may follow the end of the file.
		content, _, _ := bytes.Cut(object, []byte("%%EOF"))
		if hasBinaryObjectData(content) && !bytes.Contains(content, []byte("/Indexed")) || bytes.HasSuffix(bytes.TrimSpace(object), []byte("endstream")) {
			return nil, false
		}
		object = literalString.ReplaceAllLiteral(object, []byte("()"))
		v.recordObjectNumbers(object)
		recordReferences(&v.textStreams, textStreamEntry, object)
		recordReferences(&v.fontStreams, fontStreamEntry, object)
		lastObject = object
	}
	return lastObject, true
}

func (v *pdfVerifier) recordObjectNumbers(syntax []byte) {
	// operands ends with the operandCount integers that precede the current token.
	var operands [4]uint32
	operandCount, isInTable, entryNumber := 0, false, uint32(0)
	for token := range bytes.FieldsFuncSeq(syntax, func(character rune) bool { return character <= ' ' }) {
		if token[0] >= '0' && token[0] <= '9' {
			value, _ := strconv.ParseUint(string(token), 10, 32)
			operands, operandCount = [4]uint32{operands[1], operands[2], operands[3], uint32(value)}, operandCount+1
			continue
		}
		switch {
		case isInTable && (string(token) == "n" || string(token) == "f"):
			if operandCount >= len(operands) { // The header of a subsection precedes the entry.
				if entryNumber = operands[0]; entryNumber == 1 && operands[3] == math.MaxUint16 {
					entryNumber = 0 // Some scanners number the head of the free list, object 0, as 1.
				}
			}
			if token[0] == 'n' && operands[2] > 0 { // Quartz lists unused objects with the offset 0.
				v.listedObjects.Add(entryNumber)
			}
			entryNumber++
		case v.encryption == decryptedFromObjectStreams && operandCount >= 2 && string(token) == "R":
			v.listedObjects.Add(operands[2])
		case operandCount >= 2 && bytes.HasPrefix(token, []byte("obj")):
			v.objectNumber = operands[2]
			v.definedObjects.Add(v.objectNumber)
		default:
			isInTable = string(token) == "xref"
		}
		operandCount = 0
	}
}

// recordReferences adds the objects that the matches of entryPattern refer to.
func recordReferences(objects *roaring.Bitmap, entryPattern *regexp.Regexp, syntax []byte) {
	for entry := entryPattern.FindIndex(syntax); entry != nil; entry = entryPattern.FindIndex(syntax) {
		for reference := range bytes.SplitAfterSeq(syntax[entry[0]:entry[1]], []byte("R")) {
			if match := objectReference.FindSubmatch(reference); match != nil {
				number, _ := strconv.ParseUint(string(match[1]), 10, 32) // An overflow gives a number without an object.
				objects.Add(uint32(number))
			}
		}
		syntax = syntax[entry[1]:]
	}
}

// hasBinaryObjectData ignores other bytes than NULs before the header of object.
func hasBinaryObjectData(object []byte) bool {
	_, definition, _ := bytes.Cut(object, []byte(" 0 obj"))
	var verifier operatorVerifier
	_, _ = verifier.Write(definition) // It does not fail.
	return verifier.hasBinaryData || bytes.Contains(object, zeroedRange)
}
