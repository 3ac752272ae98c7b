package extraction

import (
	"bytes"
	"compress/flate"
	"encoding/ascii85"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/adler32"
	"io"
	"regexp"
	"slices"

	"golang.org/x/image/tiff/lzw"
)

var (
	imageSubtype = regexp.MustCompile(`/Subtype\s*/Image\b`)
	formSubtype  = regexp.MustCompile(`/Subtype\s*/Form\b`)
	// streamFilters matches the ASCII encoding of a stream, and the filter after it.
	streamFilters            = regexp.MustCompile(`/Filter[\s\[]*(?:/(ASCII85|ASCIIHex)Decode\s*)?/?(\w*)`)
	unsupportedLZWParameters = regexp.MustCompile(`/EarlyChange\s+0|/Predictor\b`)
)

// parseStreamFilters returns empty names for absent filters.
func parseStreamFilters(dictionary []byte) (encoding, compression string) {
	match := streamFilters.FindSubmatch(dictionary)
	if match == nil {
		return "", ""
	}
	if len(match[1]) > 0 && !bytes.Contains(match[0], []byte("[")) { // The next key follows a single filter.
		return string(match[1]), ""
	}
	return string(match[1]), string(match[2])
}

// isStreamIntact reports whether data can be decoded and matches its checksum. It checks the operators of
// a stream without one, and records the result in v.malformedStreams.
func (v *pdfVerifier) isStreamIntact(dictionary, data []byte) bool {
	v.malformedStreams.Remove(v.objectNumber) // An update replaces the earlier definition.
	v.malformedFonts.Remove(v.objectNumber)
	// PDFium garbles the unused cross-reference streams of its copy.
	if len(data) == 0 || imageSubtype.Match(dictionary) || v.encryption != unencrypted && bytes.Contains(dictionary, []byte("/Type/XRef")) {
		return true
	}
	encoding, compression := parseStreamFilters(dictionary)
	if v.encryption < decrypted && compression == "FlateDecode" {
		v.flateStreams.Add(v.objectNumber)
	} else if v.encryption < decrypted {
		v.flateStreams.Remove(v.objectNumber)
	}
	if v.encryption == encrypted {
		return !bytes.Contains(data, zeroedRange)
	}
	source, operators, isIntact := newASCIIDecoder(encoding, data), &operatorVerifier{}, true
	var output io.Writer = operators
	var font fontBuffer
	if !v.flateStreams.Contains(v.objectNumber) {
		if encoding == "" && compression == "" {
			font.data = data
		} else if v.fontStreams.Contains(v.objectNumber) || fontStreamKey.Match(dictionary) {
			output = io.MultiWriter(operators, &font)
		}
	}
	switch compression {
	case "":
		isIntact = v.copyDecodedData(output, source)
	case "LZWDecode":
		// Some writers omit the end marker.
		isIntact = unsupportedLZWParameters.Match(dictionary) || v.copyDecodedData(output, lzw.NewReader(source, lzw.MSB, 8), io.ErrUnexpectedEOF)
	case "FlateDecode":
		if v.encryption == unencrypted { // PDFium compresses the plain streams of its copy, so their checksums prove nothing.
			output = io.Discard
		}
		// Some writers flush the compressor and never close it.
		isIntact = bytes.HasSuffix(bytes.TrimRight(data, "\r\n"), []byte("\x00\x00\xff\xff")) || v.copyZlibStream(output, source)
	}
	v.recordFontDamage(dictionary, font)
	if !operators.isMalformed() {
		return isIntact
	}
	v.malformedStreams.Add(v.objectNumber)
	return isIntact && !operators.selectsFont && !formSubtype.Match(dictionary) && (!operators.hasBinaryData || !bytes.Contains(dictionary, []byte("/ObjStm")))
}

func newASCIIDecoder(encoding string, data []byte) io.Reader {
	switch encoding {
	case "ASCII85":
		data, _, _ = bytes.Cut(bytes.TrimPrefix(data, []byte("<~")), []byte("~"))
		return ascii85.NewDecoder(bytes.NewReader(data))
	case "ASCIIHex":
		data, _, _ = bytes.Cut(data, []byte(">"))
		digits := slices.DeleteFunc(slices.Clone(data), isPDFWhitespace)
		return hex.NewDecoder(bytes.NewReader(digits[:len(digits)&^1]))
	}
	return bytes.NewReader(data)
}

// copyDecodedData reports whether decoder ended with io.EOF or one of allowedErrors. It charges one step for each byte.
func (v *pdfVerifier) copyDecodedData(output io.Writer, decoder io.Reader, allowedErrors ...error) (isComplete bool) {
	var err error
	for err == nil && v.err == nil {
		var byteCount int
		byteCount, err = decoder.Read(v.buffer)
		_, _ = output.Write(v.buffer[:byteCount]) // No verifier fails.
		v.budget.pdf.StepCount -= int64(byteCount)
		if v.err = v.ctx.Err(); v.budget.pdf.StepCount < 0 {
			v.err = TooLarge
		}
	}
	return errors.Is(err, io.EOF) || slices.Contains(allowedErrors, err)
}

// copyZlibStream accepts an absent checksum, which compress/zlib cannot tell from truncated data.
func (v *pdfVerifier) copyZlibStream(output io.Writer, source io.Reader) (isIntact bool) {
	const headerBytes, deflateMethod = 2, 8
	v.compressed.Reset(source)
	if _, err := io.ReadFull(v.compressed, v.buffer[:headerBytes]); err != nil || v.buffer[0]&0x0f != deflateMethod || binary.BigEndian.Uint16(v.buffer)%31 != 0 {
		return false
	}
	checksum := adler32.New()
	if v.decompressor.(flate.Resetter).Reset(v.compressed, nil) != nil || !v.copyDecodedData(io.MultiWriter(checksum, output), v.decompressor) {
		return false
	}
	stored, _ := v.compressed.Peek(adler32.Size)
	return len(stored) < adler32.Size || binary.BigEndian.Uint32(stored) == checksum.Sum32()
}
