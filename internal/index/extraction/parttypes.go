package extraction

import (
	"encoding/xml"
	"strings"
)

const partTypePrefix = "application/vnd.openxmlformats-officedocument."

// patternsByPartType gives the pattern of the conventional names for each type of Office part. Other names are valid too.
var patternsByPartType = map[string]string{
	"wordprocessingml.document.main+xml":   "word/document*.xml",
	"wordprocessingml.footnotes+xml":       "word/footnotes.xml",
	"wordprocessingml.endnotes+xml":        "word/endnotes.xml",
	"wordprocessingml.comments+xml":        "word/comments.xml",
	"wordprocessingml.header+xml":          "word/header*.xml",
	"wordprocessingml.footer+xml":          "word/footer*.xml",
	"presentationml.presentation.main+xml": "ppt/presentation.xml",
	"presentationml.slide+xml":             "ppt/slides/*.xml",
	"presentationml.notesSlide+xml":        "ppt/notesSlides/*.xml",
	"presentationml.comments+xml":          "ppt/comments/*.xml",
	"spreadsheetml.sheet.main+xml":         "xl/workbook.xml",
	"spreadsheetml.worksheet+xml":          "xl/worksheets/*.xml",
	"spreadsheetml.sharedStrings+xml":      "xl/[sS]haredStrings.xml",
	"spreadsheetml.styles+xml":             "xl/styles.xml",
	"spreadsheetml.comments+xml":           "xl/comments*.xml",
}

// readPartTypes fills patternsByName. A malformed list of types leaves the conventional names to decide.
func (a *archive) readPartTypes() {
	patternsByName, remainingBytes := map[string]string{}, maxXMLTokenBytes
	a.visitTokens(`\[Content_Types\].xml`, func(token xml.Token) {
		element, _ := token.(xml.StartElement)
		pattern, name := patternsByPartType[strings.TrimPrefix(getAttribute(element, "ContentType"), partTypePrefix)], getAttribute(element, "PartName")
		if pattern != "" && a.chargeBytes(&remainingBytes, len(name)) {
			patternsByName[strings.ToLower(strings.TrimPrefix(name, "/"))] = pattern
		}
	})
	a.patternsByName, a.reason = patternsByName, ""
}
