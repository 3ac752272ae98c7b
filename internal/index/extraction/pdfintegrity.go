package extraction

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/ascii85"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"
	"math"
	"regexp"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
)

var (
	imageSubtype = regexp.MustCompile(`/Subtype\s*/Image\b`)
	flateFilter  = regexp.MustCompile(`/Filter[\s\[]*(/ASCII85Decode\s*)?/FlateDecode`)
	streamLength = regexp.MustCompile(`/Length\s+(\d+)\s*[/>]`)
	// inlineImage matches the operators around the data of an image within a page. Text may contain "BI/", so a key must follow.
	inlineImage = regexp.MustCompile(`(?s)\bBI\s*/(BPC|CS|DP?|F|H|IM?|L|W|BitsPerComponent|ColorSpace|Decode(Parms)?|Filter|Height|ImageMask|Intent|Interpolate|Length|Subtype|Type|Width)\b` +
		`.*?\bID\s.*?(\sEI(\s|$)|$)`)
	// zeroedRange is half of a disk sector, since a sector may span the boundary of a stream.
	zeroedRange = make([]byte, 256)
)

// pdfVerifier finds the damage that PDFium skips without an error: lost objects and undecodable streams.
// It ignores wrong offsets and lengths, which PDFium repairs without loss.
type pdfVerifier struct {
	*extractor
	isEncrypted bool
	// listedObjects are in use according to a cross-reference table, and definedObjects have a header.
	listedObjects, definedObjects roaring.Bitmap
	compressed                    *bufio.Reader
	decompressor                  io.Reader
	buffer                        []byte
}

// hasPDFDataLoss scans body once. The result means nothing once e.err is set.
func (e *extractor) hasPDFDataLoss(body []byte, isEncrypted bool) bool {
	v := pdfVerifier{extractor: e, isEncrypted: isEncrypted, compressed: bufio.NewReader(nil), buffer: make([]byte, 32<<10)}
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
	return !roaring.AndNot(&v.listedObjects, &v.definedObjects).IsEmpty()
}

// cutAtStreamKeyword splits body around the first "stream" that follows a dictionary.
func cutAtStreamKeyword(body []byte) (before, after []byte, isFound bool) {
	const keyword = "stream"
	for after = body; ; {
		if before, after, isFound = bytes.Cut(after, []byte(keyword)); !isFound {
			return body, nil, false
		}
		if bytes.HasSuffix(bytes.TrimSpace(before), []byte(">>")) {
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

// hasZeroedOperators reports whether the content of a page has a zeroedRange outside its inline images.
func hasZeroedOperators(content []byte) bool {
	return bytes.Contains(inlineImage.ReplaceAllLiteral(content, nil), zeroedRange)
}

// scanObjects records the object headers and cross-reference entries in syntax, which has no stream data.
// It returns the last object, or false if part of an object is zeroed.
func (v *pdfVerifier) scanObjects(syntax []byte) (lastObject []byte, isIntact bool) {
	for object := range bytes.SplitSeq(syntax, []byte("endobj")) {
		// A palette may be a string of NULs, and padding may follow the end of the file.
		if content, _, _ := bytes.Cut(object, []byte("%%EOF")); bytes.Contains(content, zeroedRange) && !bytes.Contains(content, []byte("/Indexed")) {
			return nil, false
		}
		v.recordObjectNumbers(object)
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
		case operandCount >= 2 && bytes.HasPrefix(token, []byte("obj")):
			v.definedObjects.Add(operands[2])
		default:
			isInTable = string(token) == "xref"
		}
		operandCount = 0
	}
}

func (v *pdfVerifier) isStreamIntact(dictionary, data []byte) bool {
	if len(data) == 0 || imageSubtype.Match(dictionary) {
		return true
	}
	switch filter := flateFilter.FindSubmatch(dictionary); {
	case v.isEncrypted:
		return !bytes.Contains(data, zeroedRange)
	case filter == nil:
		// Without a checksum, only NULs within the operators of a page are evidence. Binary data has an earlier NUL.
		prefix, _, isZeroed := bytes.Cut(data, zeroedRange)
		return !isZeroed || bytes.IndexByte(prefix, 0) >= 0 || !bytes.Contains(data, []byte(" Tf")) || !hasZeroedOperators(data)
	case len(filter[1]) > 0:
		data, _, _ = bytes.Cut(bytes.TrimPrefix(data, []byte("<~")), []byte("~"))
		return v.isZlibStreamIntact(ascii85.NewDecoder(bytes.NewReader(data)))
	}
	// Some writers flush the compressor and never close it.
	return bytes.HasSuffix(bytes.TrimRight(data, "\r\n"), []byte("\x00\x00\xff\xff")) || v.isZlibStreamIntact(bytes.NewReader(data))
}

// isZlibStreamIntact accepts an absent checksum, which compress/zlib cannot tell from truncated data.
// It charges one step for each decompressed byte.
func (v *pdfVerifier) isZlibStreamIntact(source io.Reader) bool {
	const headerBytes, deflateMethod = 2, 8
	v.compressed.Reset(source)
	if _, err := io.ReadFull(v.compressed, v.buffer[:headerBytes]); err != nil || v.buffer[0]&0x0f != deflateMethod || binary.BigEndian.Uint16(v.buffer)%31 != 0 {
		return false
	}
	checksum, err := adler32.New(), v.decompressor.(flate.Resetter).Reset(v.compressed, nil)
	for err == nil && v.err == nil {
		var byteCount int
		byteCount, err = v.decompressor.Read(v.buffer)
		_, _ = checksum.Write(v.buffer[:byteCount]) // A hash does not fail.
		v.budget.pdf.StepCount -= int64(byteCount)
		if v.err = v.ctx.Err(); v.budget.pdf.StepCount < 0 {
			v.err = TooLarge
		}
	}
	stored, _ := v.compressed.Peek(adler32.Size)
	return errors.Is(err, io.EOF) && (len(stored) < adler32.Size || binary.BigEndian.Uint32(stored) == checksum.Sum32())
}
