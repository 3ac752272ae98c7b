package extraction

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	openDocumentManifest = "META-INF/manifest.xml"
	maxArchiveEntryCount = 100_000
	// maxXMLTokenBytes bounds a tag or a run of text, which the decoder holds in memory.
	maxXMLTokenBytes = 8 << 20
	maxNestingDepth  = 1000
)

// archive is a ZIP file whose XML parts are being read.
type archive struct {
	*extractor
	files        []*zip.File
	visitedParts map[*zip.File]bool
	// patternsByName maps the lower-case name of a part to its entry in patternsByPartType.
	patternsByName map[string]string
	styles         styleTable
	// hasCellEscapes applies decodeCellEscapes to all character data.
	hasCellEscapes bool
	// reason is set by the first part that fails.
	reason SkipReason
}

func (e *extractor) extractArchive(body []byte) SkipReason {
	// The reader allocates for each entry of the central directory, whatever count the file states.
	if bytes.Count(body, []byte("PK\x01\x02")) > maxArchiveEntryCount {
		return TooLarge
	}
	reader, _ := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	if reader == nil || hasExcessCompressedBytes(reader.File, len(body)) {
		return Damaged
	}
	a := &archive{extractor: e, files: reader.File, visitedParts: map[*zip.File]bool{}, styles: styleTable{}}
	switch a.readPartTypes(); {
	case a.hasPart("word/document*.xml"):
		return a.writeParts(officeDialect, "word/document*.xml", "word/footnotes.xml", "word/endnotes.xml", "word/comments.xml",
			"word/header*.xml", "word/footer*.xml", "word/diagrams/data*.xml", "word/charts/chart*.xml")
	case a.hasPart("ppt/presentation.xml"):
		return a.writeParts(officeDialect, "ppt/slides/*.xml", "ppt/notesSlides/*.xml", "ppt/comments/*.xml", "ppt/diagrams/data*.xml", "ppt/charts/chart*.xml")
	case a.hasPart("xl/workbook.xml"):
		a.writeWorkbook()
		return a.writeParts(officeDialect, "xl/comments*.xml", "xl/drawings/*.xml", "xl/charts/chart*.xml")
	case a.hasPart("xl/workbook.bin"):
		return UnsupportedFormat
	case a.hasEncryptedParts():
		return Encrypted
	case a.hasPart("content.xml") && a.hasPart(openDocumentManifest):
		return a.writeParts(openDocumentDialect, "content.xml", "styles.xml")
	}
	return NotText
}

// writeParts writes the text of the parts that match patterns, then that of all others, and returns a.reason.
func (a *archive) writeParts(markup dialect, patterns ...string) SkipReason {
	a.readStyles()
	for _, pattern := range patterns {
		a.visitTokens(pattern, a.newMarkupWriter(markup).visitToken)
		a.flushAsides()
	}
	a.writeRemainingParts(markup)
	return a.reason
}

// hasEncryptedParts reports whether the archive is an OpenDocument file with a password.
func (a *archive) hasEncryptedParts() (isEncrypted bool) {
	a.visitTokens(openDocumentManifest, func(token xml.Token) {
		element, isStart := token.(xml.StartElement)
		isEncrypted = isEncrypted || isStart && element.Name.Local == "encryption-data"
	})
	return isEncrypted
}

func getPartName(part *zip.File) string { return strings.ReplaceAll(part.Name, `\`, "/") }

// hasExcessCompressedBytes reports whether files have more compressed bytes than their archive, so that they overlap.
// Each would decompress the shared bytes again, and empty deflate blocks yield no output to charge.
func hasExcessCompressedBytes(files []*zip.File, archiveBytes int) bool {
	remainingBytes := uint64(archiveBytes)
	for _, file := range files {
		if file.CompressedSize64 > remainingBytes {
			return true
		}
		remainingBytes -= file.CompressedSize64
	}
	return false
}

func (a *archive) hasPart(pattern string) bool { return len(a.findParts(pattern)) > 0 }

// findParts returns the files that match pattern by name or by type, with slide2.xml before slide10.xml.
func (a *archive) findParts(pattern string) (parts []*zip.File) {
	for _, file := range a.files {
		name := getPartName(file)
		if isMatch, _ := path.Match(pattern, name); isMatch || a.patternsByName[strings.ToLower(name)] == pattern {
			parts = append(parts, file)
		}
	}
	slices.SortStableFunc(parts, func(a, b *zip.File) int { return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name)) })
	return parts
}

// visitTokens calls visit with the tokens of the parts that match pattern. Names have their prefixes
// in Space, and a token is valid only during its visit.
func (a *archive) visitTokens(pattern string, visit func(xml.Token)) {
	for _, part := range a.findParts(pattern) {
		if a.reason != "" || a.err != nil {
			return
		}
		a.visitedParts[part] = true
		a.endPhrase()
		if err := a.decodePart(part, visit); errors.Is(err, TooLarge) {
			a.reason = TooLarge
		} else if err != nil {
			a.reason = Damaged
		}
	}
}

func (a *archive) decodePart(part *zip.File, visit func(xml.Token)) error {
	content, err := part.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	limited := &io.LimitedReader{R: transform.NewReader(&chargingReader{extractor: a.extractor, source: content}, unicode.BOMOverride(transform.Nop))}
	decoder := xml.NewDecoder(limited)
	// Both standards allow only UTF-8, and UTF-16 with a byte order mark, which is decoded above.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	for {
		limited.N = maxXMLTokenBytes
		switch token, err := decoder.RawToken(); {
		case limited.N <= 0:
			return TooLarge
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		default:
			if text, isText := token.(xml.CharData); isText && a.hasCellEscapes {
				token = xml.CharData(decodeCellEscapes(text))
			}
			visit(token)
		}
	}
}

func getAttribute(element xml.StartElement, localName string) string {
	for _, attribute := range element.Attr {
		if attribute.Name.Local == localName {
			return attribute.Value
		}
	}
	return ""
}

// chargingReader charges what it reads to the extractor's expandedBytes.
type chargingReader struct {
	*extractor
	source io.Reader
}

func (r *chargingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	if !r.chargeBytes(&r.budget.expandedBytes, byteCount) {
		return 0, r.err
	}
	return byteCount, err
}
