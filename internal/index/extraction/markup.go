package extraction

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// markupWriter writes the text of a sequence of XML tokens. It sets isPartial for letters that its dialect does not account for.
type markupWriter struct {
	*extractor
	dialect
	textDepth, hiddenDepth, floatingDepth int
	// leafRole is the role of the last tag if that was a start tag.
	leafRole                                elementRole
	numberFormat                            numberFormat
	fieldCode                               []byte
	hasText, isInPlaceholder, isSpreadsheet bool
	positions                               positionTracker
	boundaries                              boundaryWriter
	// dropCapTagCount is the number of paragraph tags that remain between a drop cap, which is a paragraph in Word, and the rest of its word.
	dropCapTagCount int
	// rootDepth counts the open elements with the name of the root element.
	rootName  string
	rootDepth int
}

func (a *archive) newMarkupWriter(markup dialect) *markupWriter {
	return &markupWriter{extractor: a.extractor, dialect: markup, positions: positionTracker{styles: a.styles}}
}

func (w *markupWriter) visitToken(token xml.Token) {
	w.positions.visitToken(token)
	switch token := token.(type) {
	case xml.StartElement:
		if token.Name.Local == "framePr" && slices.Contains([]string{"drop", "margin"}, getAttribute(token, "dropCap")) {
			w.dropCapTagCount = 2
		}
		if w.leafRole = w.applyTag(token.Name.Local, 1); w.leafRole&roleNumberFormat != 0 {
			w.numberFormat = numberFormat{}
		}
		w.isSpreadsheet = w.isSpreadsheet || token.Name.Local == "spreadsheet"
		if text := getAttributeText(token, w.isSpreadsheet); w.hiddenDepth == 0 && strings.TrimSpace(text) != "" {
			w.writeAside(asideSeparate, []byte(text))
		}
	case xml.EndElement:
		w.applyTag(token.Name.Local, -1)
		w.leafRole = 0
	case xml.CharData:
		if w.hiddenDepth <= 0 && !w.isInPlaceholder {
			w.writeCharacterData(token)
		}
	}
}

func (w *markupWriter) writeCharacterData(text []byte) {
	switch {
	case w.textDepth > 0:
		w.boundaries.writeRun(w.extractor, text, w.positions.position)
		w.hasText = true
	case w.leafRole&roleValue != 0:
		w.writeNumber(w.numberFormat, string(text), false)
		w.writeBreak()
	case w.leafRole&roleNumberFormat != 0:
		w.numberFormat = parseNumberFormat(string(text))
	case w.leafRole&roleFieldCode != 0:
		w.fieldCode = append(w.fieldCode, text[:min(len(text), maxInstructionBytes-len(w.fieldCode))]...)
	case w.leafRole&rolePageHeader != 0:
		w.writeAside(asideSeparate, removePageHeaderCodes(text))
	case w.leafRole&roleSetting == 0 && bytes.ContainsFunc(text, unicode.IsLetter):
		w.isPartial = true
	}
}

func (w *markupWriter) applyTag(localName string, depthChange int) elementRole {
	role := w.getRole(localName)
	if role&roleText != 0 {
		w.textDepth += depthChange
	}
	if role&roleHidden != 0 {
		w.hiddenDepth += depthChange
	}
	if role&roleFloating != 0 {
		w.floatingDepth += depthChange
	}
	if role&roleInlineBreak != 0 && w.floatingDepth == 0 && w.hiddenDepth == 0 {
		role |= roleBreak
	}
	if localName == "p" && w.dropCapTagCount > 0 {
		w.dropCapTagCount, w.hasText = w.dropCapTagCount-1, false
		w.boundaries.markBoundary(joiningBoundary)
	}
	if role&roleBreak != 0 && w.hasText {
		w.boundaries.endWord()
		w.writeBreak()
		w.hasText = false
	}
	if w.rootDepth <= 0 {
		w.rootName, w.rootDepth = localName, 0
	}
	if localName == w.rootName {
		w.rootDepth += depthChange
	}
	if role&(rolePhraseEnd|roleValue) != 0 || w.rootDepth == 0 {
		w.boundaries.flushVisibleReading(w.extractor)
	}
	if role&rolePhraseEnd != 0 {
		w.endPhrase()
	}
	if role&roleAside != 0 && depthChange > 0 {
		w.boundaries.openAside(w.extractor, getAsideKind(localName))
	} else if role&roleAside != 0 {
		w.boundaries.closeAside(w.extractor)
		w.hasText = true // The surrounding text may end within a word.
	}
	w.isPartial = w.isPartial || role&roleUnreadable != 0
	w.isInPlaceholder = w.omitsPlaceholders && (localName == "ph" || w.isInPlaceholder && localName != "sp")
	if localName == "fldChar" {
		w.writeFieldText(w.fieldCode)
		w.fieldCode, w.hasText = w.fieldCode[:0], true
	}
	return role
}

// pageHeaderCode matches a font, a color, a font size, or a code of one character.
var pageHeaderCode = regexp.MustCompile(`&("[^"]*"|K[[:xdigit:]+-]{6}|\d+|.)`)

// removePageHeaderCodes deletes the codes that format characters, and replaces those of sections and fields by a space.
func removePageHeaderCodes(text []byte) []byte {
	return pageHeaderCode.ReplaceAllFunc(text, func(code []byte) []byte {
		switch {
		case code[1] == '&':
			return code[1:]
		case bytes.ContainsAny(code[1:2], `"KBIUESOH0123456789`):
			return nil
		}
		return []byte(" ")
	})
}
