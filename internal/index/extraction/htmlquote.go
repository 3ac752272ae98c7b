package extraction

import (
	"bytes"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// decodeQuotedHTML returns the text that page displays from the offset start to the end of the enclosing element, with its
// line ends. If only comments precede start, the rest of page is no HTML, and is returned unchanged.
func decodeQuotedHTML(page []byte, start int) (text []byte) {
	tokenizer := html.NewTokenizer(bytes.NewReader(page))
	// The counts are those of the elements that were opened before and after start.
	outerCounts, innerCounts := map[atom.Atom]int{}, map[atom.Atom]int{}
	hasOnlyComments, isHidden := true, false
	for end := 0; ; {
		kind := tokenizer.Next()
		offset, source := end, tokenizer.Raw()
		if end += len(source); end > start && hasOnlyComments && offset > 0 && kind == html.TextToken {
			return page[start:]
		}
		switch kind {
		case html.ErrorToken:
			return text
		case html.DoctypeToken:
			hasOnlyComments = false
		case html.TextToken:
			if end > start && !isHidden {
				text = append(text, html.UnescapeString(string(source[max(0, start-offset):]))...)
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := tokenizer.TagName()
			element, counts := atom.Lookup(name), outerCounts
			hasOnlyComments, isHidden = false, kind == html.StartTagToken && (element == atom.Script || element == atom.Style)
			if offset >= start {
				if counts = innerCounts; kind == html.EndTagToken && innerCounts[element] == 0 && outerCounts[element] > 0 {
					return text
				} else if !isInlineElement(element) && len(bytes.TrimRight(text[max(0, len(text)-1):], "\r\n")) > 0 {
					text = append(text, ' ')
				}
			}
			if kind == html.StartTagToken {
				counts[element]++
			} else if kind == html.EndTagToken && counts[element] > 0 {
				counts[element]--
			}
			if !isHidden {
				tokenizer.NextIsNotRawText()
			}
		}
	}
}
