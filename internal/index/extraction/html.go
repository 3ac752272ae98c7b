package extraction

import (
	"bytes"
	"cmp"
	"mime"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// maxMetaOffset bounds the search for a charset declaration. Word writes long markup before it.
const maxMetaOffset = 8 << 10

const cdataStart = "<![CDATA["

// extractHTML writes the visible text. It adds the source if that text may lack what the author wrote: after an
// unclosed script, and in Markdown, XML or code that only starts like HTML. The content type of an object cannot
// decide this, since a detected type becomes a declared one in a copy by another tool. That of a mail part can.
func (e *extractor) extractHTML(body []byte, variant Variant) {
	charset := variant.Charset
	if charset == "" {
		charset = cmp.Or(findMetaCharset(body[:min(len(body), maxMetaOffset)]), findXMLEncoding(body))
		if charset != "" && variant.HasUTF8Label {
			if isAmbiguous, _ := needsUTF8Reading(bytes.NewReader(body), charset); isAmbiguous { // A bytes.Reader does not fail.
				e.writeHTMLReading(body, variant, analysis.DefaultCharset)
				e.writeAlternativeReading(func() { e.writeHTMLReading(body, variant, charset) })
				return
			}
		}
	}
	e.writeHTMLReading(body, variant, charset)
}

func (e *extractor) writeHTMLReading(body []byte, variant Variant, charset string) {
	newTokenizer := func() *html.Tokenizer {
		return html.NewTokenizer(analysis.NewDecodingReader(bytes.NewReader(body), charset))
	}
	isMailPart := e.nestingDepth > 0 && variant.IsHTML
	// XHTML and inline SVG display these sections. An unclosed one is a comment of HTML, which ends at the next ">".
	// The count of "]]>" may include unrelated text, so the other interpretation is added where it matters.
	endCount := bytes.Count(body, []byte("]]>"))
	allowsCDATA := bytes.Count(body, []byte(cdataStart)) <= endCount
	isHidden, hasAmbiguousSection := e.writeVisibleText(newTokenizer(), allowsCDATA)
	if hasAmbiguousSection && endCount > 0 {
		e.writeAlternativeReading(func() { e.writeVisibleText(newTokenizer(), !allowsCDATA) })
	}
	if isHidden || !isMailPart && startsWithFragment(newTokenizer()) {
		e.writeAlternativeReading(func() { e.writeDecodedText(body, charset) })
	}
}

// startsWithFragment reports whether the input starts with markup other than the start of an HTML document.
func startsWithFragment(tokenizer *html.Tokenizer) bool {
	for hasComment := false; ; {
		switch kind := tokenizer.Next(); kind {
		case html.CommentToken: // An XML declaration is one too.
			hasComment = true
		case html.TextToken, html.ErrorToken:
			if kind == html.ErrorToken || len(bytes.TrimSpace(tokenizer.Raw())) > 0 {
				return hasComment
			}
		case html.DoctypeToken:
			return !bytes.HasPrefix(bytes.ToLower(tokenizer.Text()), []byte("html"))
		default:
			return !slices.Contains([]atom.Atom{atom.Html, atom.Head, atom.Meta, atom.Body}, tokenizer.Token().DataAtom)
		}
	}
}

// writeVisibleText builds no tree, so that its memory is independent of the nesting. isHidden is set if
// the input ends within a script or a style. hasAmbiguousSection is set if a CDATA section was omitted, or had tags.
func (e *extractor) writeVisibleText(tokenizer *html.Tokenizer, allowsCDATA bool) (isHidden, hasAmbiguousSection bool) {
	tokenizer.AllowCDATA(allowsCDATA)
	var boundaries boundaryWriter
	// isStyled is set from a start tag that a style sheet is likely to apply to, until the end of the block. CSS may display
	// inline elements apart, as it does the links of a menu. hasInitial is set after a styled capital, which may be a drop cap.
	isStyled, hasInitial := false, false
	var invisible invisibleElement
	defer e.flushAsides()
	defer boundaries.flushReadings(e)
	for kind := tokenizer.Next(); kind != html.ErrorToken && e.err == nil; kind = tokenizer.Next() {
		if section, isCDATA := bytes.CutPrefix(tokenizer.Raw(), []byte(cdataStart)); isCDATA && !isHidden {
			hasAmbiguousSection = hasAmbiguousSection || !allowsCDATA || bytes.ContainsAny(section, "<&")
		}
		switch kind {
		case html.TextToken:
			if text := tokenizer.Text(); !isHidden && len(text) > 0 {
				if boundaries.writeText(e, text); invisible.depth > 0 {
					boundaries.visible.omitText()
				} else {
					boundaries.visible.addTerminalText(e, text)
				}
				initial, initialBytes := utf8.DecodeRune(text)
				hasInitial = isStyled && initialBytes == len(text) && unicode.IsUpper(initial)
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, hasAttributes := tokenizer.TagName()
			element := atom.Lookup(name)
			isHidden = kind == html.StartTagToken && (element == atom.Script || element == atom.Style)
			var hasStyle, isInvisible bool
			if kind != html.EndTagToken && hasAttributes {
				hasStyle, isInvisible = e.writeDisplayedAttributes(tokenizer, element)
			}
			invisible.visitTag(kind, element, isInvisible)
			displaysTags := kind == html.StartTagToken && (element == atom.Textarea || element == atom.Xmp || element == atom.Plaintext)
			if !isHidden && !displaysTags {
				tokenizer.NextIsNotRawText()
			}
			switch isStyled = isStyled || hasStyle; {
			case isInlineElement(element):
				if isStyled || element == atom.Sub {
					boundaries.markBoundary(joiningBoundary)
				}
			case hasInitial, isAmbiguousElement(element):
				boundaries.markBoundary(separatingBoundary)
			default:
				boundaries.endWord()
				e.writeBreak()
				isStyled, invisible.depth = hasStyle, 0
			}
		default:
			e.writeDecoderMark(tokenizer.Raw())
		}
	}
	e.writeDecoderMark(tokenizer.Raw())
	return isHidden, hasAmbiguousSection
}

// writeDecoderMark keeps the final U+FFFD of analysis.NewDecodingReader, if an unclosed tag or comment has it in its source.
func (e *extractor) writeDecoderMark(source []byte) {
	if mark := []byte("\ufffd"); bytes.HasSuffix(source, mark) {
		e.writeBytes(mark)
	}
}

// findMetaCharset returns the charset that a meta element declares, or "". The function for this in
// x/net/html/charset guesses Windows-1252 if there is none, and does not tell the two cases apart.
func findMetaCharset(head []byte) string {
	for tokenizer := html.NewTokenizer(bytes.NewReader(head)); tokenizer.Next() != html.ErrorToken; {
		token := tokenizer.Token()
		if token.DataAtom != atom.Meta {
			continue
		}
		for _, attribute := range token.Attr {
			_, parameters, _ := mime.ParseMediaType(attribute.Val)
			charset := parameters["charset"]
			if attribute.Key == "charset" {
				charset = attribute.Val
			}
			if charset != "" && isDeclarableInASCII(charset) {
				return charset
			}
		}
	}
	return ""
}

// isInlineElement reports whether a word may continue across the tags of element.
func isInlineElement(element atom.Atom) bool {
	switch element {
	case atom.A, atom.Abbr, atom.Acronym, atom.B, atom.Bdi, atom.Bdo, atom.Big, atom.Cite, atom.Code, atom.Data, atom.Dfn, atom.Em, atom.Font,
		atom.I, atom.Ins, atom.Kbd, atom.Mark, atom.Nobr, atom.S, atom.Samp, atom.Small, atom.Span, atom.Strike, atom.Strong, atom.Sub,
		atom.Time, atom.Tt, atom.U, atom.Var, atom.Wbr:
		return true
	default:
		return false
	}
}

// isAmbiguousElement reports whether element is inline, but usually holds a word of its own. An unknown element is inline too.
func isAmbiguousElement(element atom.Atom) bool {
	return slices.Contains([]atom.Atom{0, atom.Sup, atom.Del, atom.Label, atom.Output, atom.Ruby, atom.Slot}, element)
}
