package extraction

import (
	"bytes"
	"cmp"
	"mime"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// maxMetaOffset bounds the search for a charset declaration. Word writes long markup before it.
const maxMetaOffset = 8 << 10

// extractHTML uses a tokenizer and builds no tree, so that its memory is independent of the nesting.
func (e *extractor) extractHTML(body []byte, charset string) {
	if charset == "" {
		charset = cmp.Or(findMetaCharset(body[:min(len(body), maxMetaOffset)]), findXMLEncoding(body))
	}
	tokenizer := html.NewTokenizer(analysis.NewDecodingReader(bytes.NewReader(body), charset))
	isHidden := false
	for kind := tokenizer.Next(); kind != html.ErrorToken && e.err == nil; kind = tokenizer.Next() {
		switch kind {
		case html.TextToken:
			if !isHidden {
				e.writeBytes(tokenizer.Text())
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := tokenizer.TagName()
			element := atom.Lookup(name)
			isHidden = kind == html.StartTagToken && (element == atom.Script || element == atom.Style)
			if !isHidden {
				tokenizer.NextIsNotRawText()
			}
			if !isInlineElement(element) {
				e.writeBreak()
			}
		default:
		}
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
