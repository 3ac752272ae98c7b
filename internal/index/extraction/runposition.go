package extraction

import (
	"encoding/xml"
	"strings"
)

const (
	maxStyleNameBytes = 256
	// maxStyleDepth bounds the chain of parent styles, which may be cyclic.
	maxStyleDepth = 16
)

type characterStyle struct {
	parentName  string
	position    textPosition
	hasPosition bool
}

// styleTable holds the styles of a document by name. A nil table records nothing.
type styleTable map[string]characterStyle

func (t styleTable) findPosition(styleName string) (position textPosition, isFound bool) {
	for range maxStyleDepth {
		style, isDefined := t[styleName]
		if !isDefined || style.hasPosition {
			return style.position, isDefined
		}
		styleName = style.parentName
	}
	return positionBaseline, false
}

// positionTracker follows the textPosition in Office Open XML and OpenDocument, and records the styles that it passes.
type positionTracker struct {
	styles   styleTable
	position textPosition
	// outerPositions has an entry for each open span.
	outerPositions []textPosition
	// styleName is set within the definition of a style.
	styleName string
}

func (t *positionTracker) visitToken(token xml.Token) {
	switch token := token.(type) {
	case xml.StartElement:
		t.visitStartTag(token)
	case xml.EndElement:
		switch last := len(t.outerPositions) - 1; token.Name.Local {
		case "style":
			t.styleName = ""
		case "r", "pPr", "p":
			if last < 0 {
				t.position = positionBaseline
			}
		case "span":
			if last >= 0 {
				t.position, t.outerPositions = t.outerPositions[last], t.outerPositions[:last]
			}
		}
	}
}

func (t *positionTracker) visitStartTag(element xml.StartElement) {
	switch element.Name.Local {
	case "style":
		t.styleName = getAttribute(element, "styleId") + getAttribute(element, "name")
		t.defineStyle(characterStyle{parentName: getAttribute(element, "parent-style-name")})
	case "basedOn":
		t.defineStyle(characterStyle{parentName: getAttribute(element, "val")})
	case "r":
		t.position = positionBaseline
	case "span", "rStyle":
		if element.Name.Local == "span" && len(t.outerPositions) < maxNestingDepth {
			t.outerPositions = append(t.outerPositions, t.position)
		}
		if position, isFound := t.styles.findPosition(getAttribute(element, "style-name") + getAttribute(element, "val")); isFound {
			t.position = position
		}
	default:
		if position, isFound := getDeclaredPosition(element); isFound && t.styleName != "" {
			t.defineStyle(characterStyle{position: max(position, t.styles[t.styleName].position), hasPosition: true})
		} else if isFound {
			t.position = position
		}
	}
}

func (t *positionTracker) defineStyle(style characterStyle) {
	if t.styles != nil && t.styleName != "" && len(t.styles) < maxStyleCount && len(t.styleName)+len(style.parentName) <= 2*maxStyleNameBytes {
		t.styles[t.styleName] = style
	}
}

// getDeclaredPosition reads a formatting property. It ignores an offset of zero, which writers add beside a superscript.
func getDeclaredPosition(element xml.StartElement) (position textPosition, isFound bool) {
	var offset string
	switch element.Name.Local {
	case "vanish":
		value := getAttribute(element, "val")
		return positionHidden, value != "0" && value != "false" && value != "off"
	case "vertAlign", "position":
		if offset = getAttribute(element, "val"); offset == "baseline" {
			return positionBaseline, true
		}
	case "rPr":
		offset = getAttribute(element, "baseline")
	case "text-properties":
		if getAttribute(element, "display") == "none" {
			return positionHidden, true
		}
		offset, _, _ = strings.Cut(getAttribute(element, "text-position"), " ")
	}
	switch {
	case strings.HasPrefix(offset, "sub"), strings.HasPrefix(offset, "-"):
		return positionLowered, true
	case strings.HasPrefix(offset, "super"), strings.ContainsAny(offset, "123456789"):
		return positionRaised, true
	}
	return positionBaseline, false
}

// readStyles records the styles that the text refers to. Malformed styles do not make the text unreadable.
func (a *archive) readStyles() {
	tracker := positionTracker{styles: a.styles}
	for _, part := range append(a.findParts("word/styles*.xml"), a.findParts("styles.xml")...) {
		_ = a.decodePart(part, tracker.visitToken)
	}
}
