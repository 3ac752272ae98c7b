package extraction

// elementRole is a set of flags that says what an XML element means for the text.
// Letters in an element whose role does not account for them make the document Partial.
type elementRole uint16

const (
	// roleText makes the character data in the element and its descendants text.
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
	// rolePhraseEnd prevents a phrase from matching across the tags of the element.
	rolePhraseEnd

	// The other roles apply to the character data that directly follows the start tag, outside roleText.

	// roleSetting is for character data that is not displayed.
	roleSetting
	// roleValue is for a label or a number, which the preceding roleNumberFormat applies to.
	roleValue
	roleNumberFormat
	roleFieldCode
	// rolePageHeader is for text with the formatting codes of a spreadsheet's header or footer.
	rolePageHeader
)

// dialect describes the XML of a family of formats.
type dialect struct {
	getRole func(localName string) elementRole
	// omitsPlaceholders hides the shapes of a slide master whose text is only a prompt.
	omitsPlaceholders bool
}

var (
	officeDialect         = dialect{getRole: getOfficeRole}
	slideMasterDialect    = dialect{getRole: getOfficeRole, omitsPlaceholders: true}
	openDocumentDialect   = dialect{getRole: getOpenDocumentRole}
	embeddedObjectDialect = dialect{getRole: getEmbeddedObjectRole}
	svgDialect            = dialect{getRole: getSVGRole}
)

// getOfficeRole covers Office Open XML, which splits words over runs at will.
func getOfficeRole(localName string) elementRole {
	switch localName {
	case "t":
		return roleText
	case "text", "div":
		return roleText | roleBreak
	case "p", "br", "cr", "tab", "ptab", "noBreakHyphen", "sym", "footnoteReference", "endnoteReference", "oMath", "e", "num", "den", "sub", "sup":
		return roleBreak
	case "txbxContent":
		return roleAside | roleInlineBreak
	case "footnote", "endnote", "comment", "cm", "threadedComment":
		return rolePhraseEnd
	case "rt":
		return roleAside
	case "anchor":
		return roleFloating
	case "altChunk", "OLEObject", "oleObj", "oleObject", "objectEmbed":
		return roleUnreadable
	case "Fallback", "moveFrom", "rPh", "ClientData": // Repeated content, the readings of cells, and the settings of a control.
		return roleHidden
	case "v", "pt", "name":
		return roleValue
	case "formatCode", "strCache", "strLit", "multiLvlStrCache", "strDim", "tx": // Those without character data reset the format.
		return roleNumberFormat
	case "oddHeader", "oddFooter", "evenHeader", "evenFooter", "firstHeader", "firstFooter":
		return rolePageHeader
	case "instrText":
		return roleFieldCode
	case "id", "delText", "delInstrText", "fldData", "align", "attrName", "tableStyleId", "author", "separator", "binary",
		"f", "nf", "formula", "formula1", "formula2", "sqref", "definedName":
		return roleSetting
	}
	return 0
}

func getOpenDocumentRole(localName string) elementRole {
	switch localName {
	case "p", "h", "mi", "mn", "mo", "ms", "mtext":
		return roleText | roleBreak
	case "s", "tab", "line-break":
		return roleBreak
	case "title", "desc", "creator", "creator-initials", "sender-initials":
		return roleBreak | roleSetting
	case "annotation": // In MathML, it has the source of a formula.
		return roleAside | roleSetting
	case "note", "frame", "custom-shape":
		return roleAside | roleBreak
	case "notes", "header", "header-first", "header-left", "footer", "footer-first", "footer-left":
		return rolePhraseEnd
	case "ruby-text":
		return roleAside
	case "object-ole":
		return roleUnreadable
	case "tracked-changes", "binary-data":
		return roleHidden
	case "date", "text", "embedded-text", "currency-symbol", "index-title-template", "index-entry-span":
		return roleSetting
	case "header-decl", "footer-decl", "date-time-decl":
		return roleValue
	}
	return 0
}

// getAsideKind takes the name of an element with roleAside.
func getAsideKind(localName string) asideKind {
	switch localName {
	case "txbxContent", "frame", "custom-shape":
		return asideFrame
	case "rt", "ruby-text":
		return asideParallel
	}
	return asideSeparate
}

// getEmbeddedObjectRole adds the literals of number formats, since a chart does not store the text of its axes.
func getEmbeddedObjectRole(localName string) elementRole {
	if localName == "text" || localName == "currency-symbol" {
		return roleValue
	}
	return getOpenDocumentRole(localName)
}

func getSVGRole(localName string) elementRole {
	switch localName {
	case "text", "foreignObject":
		return roleText | roleBreak
	case "tspan", "div", "p", "br":
		return roleBreak
	case "style", "script", "metadata", "title", "desc":
		return roleHidden
	}
	return 0
}
