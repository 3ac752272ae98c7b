package extraction

import "encoding/xml"

const openDocumentManifest = "META-INF/manifest.xml"

// elementRole is a set of flags that says what an XML element means for the text.
type elementRole uint8

const (
	// roleText makes the character data in the element text.
	roleText elementRole = 1 << iota
	// roleBreak separates words at both tags of the element.
	roleBreak
	// roleHidden omits everything in the element.
	roleHidden
	// roleAside moves the text of the element behind the text that surrounds it.
	roleAside
	// roleUnreadable stands for text in another format, which is not extracted.
	roleUnreadable
	// roleFloating positions the content of the element outside the line of its anchor.
	roleFloating
	// roleInlineBreak is roleBreak, except within a floating or hidden element.
	roleInlineBreak
)

// getOfficeRole covers WordprocessingML and DrawingML, which split words over runs at will.
func getOfficeRole(localName string) elementRole {
	switch localName {
	case "t":
		return roleText
	case "text":
		return roleText | roleBreak
	case "p", "br", "cr", "tab", "ptab", "noBreakHyphen", "sym", "footnoteReference", "endnoteReference":
		return roleBreak
	case "txbxContent":
		return roleAside | roleInlineBreak
	case "anchor":
		return roleFloating
	case "altChunk", "OLEObject", "oleObj":
		return roleUnreadable
	case "Fallback", "moveFrom", "rt", "rPh": // Repeated content, and phonetic guides.
		return roleHidden
	}
	return 0
}

func getOpenDocumentRole(localName string) elementRole {
	switch localName {
	case "p", "h":
		return roleText | roleBreak
	case "s", "tab", "line-break", "title", "desc", "creator":
		return roleBreak
	case "annotation":
		return roleAside
	case "note", "frame", "custom-shape":
		return roleAside | roleBreak
	case "object-ole":
		return roleUnreadable
	case "tracked-changes", "binary-data", "ruby-text":
		return roleHidden
	}
	return 0
}

// writeParts writes the text of the parts that match patterns, and returns a.reason.
func (a *archive) writeParts(getRole func(localName string) elementRole, patterns ...string) SkipReason {
	for _, pattern := range patterns {
		textDepth, hiddenDepth, floatingDepth, hasText := 0, 0, 0, false
		applyTag := func(name xml.Name, depthChange int) {
			role := getRole(name.Local)
			if role&roleText != 0 {
				textDepth += depthChange
			}
			if role&roleHidden != 0 {
				hiddenDepth += depthChange
			}
			if role&roleFloating != 0 {
				floatingDepth += depthChange
			}
			if role&roleInlineBreak != 0 && floatingDepth == 0 && hiddenDepth == 0 {
				role |= roleBreak
			}
			if role&roleBreak != 0 && hasText {
				a.writeBreak()
				hasText = false
			}
			if role&roleAside != 0 && depthChange > 0 {
				a.openAside()
			} else if role&roleAside != 0 {
				a.closeAside()
				hasText = true // The surrounding text may end within a word.
			}
			a.isPartial = a.isPartial || role&roleUnreadable != 0
		}
		a.visitTokens(pattern, func(token xml.Token) {
			switch token := token.(type) {
			case xml.StartElement:
				applyTag(token.Name, 1)
				if formValue := getAttribute(token, "current-value"); formValue != "" && hiddenDepth == 0 {
					a.writeString(formValue + "\n") // OpenDocument lists the controls of a form outside its paragraphs.
				}
			case xml.EndElement:
				applyTag(token.Name, -1)
			case xml.CharData:
				if textDepth > 0 && hiddenDepth == 0 {
					a.writeBytes(token)
					hasText = true
				}
			}
		})
		a.flushAsides()
	}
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
