package extraction

import (
	"archive/zip"
	"bufio"
	"bytes"
	"regexp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// undisplayedPart matches the lower-case names of the parts that may stay unread. No other part may.
var undisplayedPart = regexp.MustCompile(`^(` + strings.Join([]string{
	// Structure, properties and signatures of the package.
	`\[content_types\]\.xml|.*\.rels|mimetype|.*manifest\.rdf|(docprops|docmetadata|customxml|meta-inf|_xmlsignatures|\[trash\])/.*`,
	// Formatting, settings and macros.
	`(.*/)?(meta|settings)\.xml|layout-cache|(configurations2|basic|scripts|dialogs|fonts|customui)/.*`,
	`(word|xl|ppt)/((theme|fonts|printersettings|webextensions|tags|ctrlprops|persons)/.*|vba[^/]*|customproperty\d*\.bin)`,
	// Previews and copies of text that another part has.
	`(.*/)?(thumbnails|objectreplacements)/.*|(word|xl|ppt)/diagrams/drawing\d*\.xml|xl/tables/.*|pictures/tablepreview.*`,
	// Sources of displayed values, and revisions. The anchor of a displayed embedding has roleUnreadable.
	`(word|xl|ppt)/embeddings/.*|word/glossary/.*|xl/(externallinks|pivotcache|model|revisions)/.*`,
}, "|") + `)$`)

var slideMasterPart = regexp.MustCompile(`^ppt/(slidelayouts|(slide|notes|handout)masters)/`)

// writeRemainingParts accounts for each part that has not been read: it writes its text, or sets isPartial if it may have any.
func (a *archive) writeRemainingParts(markup dialect) {
	for _, part := range a.files {
		name := strings.ToLower(getPartName(part))
		if a.reason != "" || a.err != nil || a.visitedParts[part] || part.UncompressedSize64 == 0 || undisplayedPart.MatchString(name) {
			continue
		}
		writer := a.newMarkupWriter(markup)
		switch {
		case strings.HasSuffix(name, "/content.xml"):
			writer.dialect = embeddedObjectDialect
		case strings.HasSuffix(name, ".svg"):
			writer.dialect = svgDialect
		case slideMasterPart.MatchString(name):
			writer.dialect = slideMasterDialect
		}
		if a.endPhrase(); !a.writeUnknownPart(part, writer) {
			a.isPartial = true
		}
		a.writeBreak()
		a.flushAsides()
	}
}

func (a *archive) writeUnknownPart(part *zip.File, writer *markupWriter) (isComplete bool) {
	source, err := part.Open()
	if err != nil {
		return false
	}
	defer source.Close()
	content := bufio.NewReaderSize(&chargingReader{extractor: a.extractor, source: source}, contenttype.HeadBytes)
	head, _ := content.Peek(contenttype.HeadBytes) // A part may be shorter.
	if bytes.HasPrefix(contenttype.TrimLeadingSpace(head), []byte("<")) || contenttype.HasUTF16Mark(head) {
		return a.decodePart(part, writer.visitToken) == nil
	}
	return isRasterOrRecording(head) || isMetafileWithoutText(content)
}
