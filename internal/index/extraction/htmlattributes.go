package extraction

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

var inputTypesWithHiddenValue = []string{"hidden", "password", "checkbox", "radio", "range", "color", "image", "file"}

// writeDisplayedAttributes writes the labels and values of the current tag as asides. isStyled is set if
// a style sheet is likely to apply to the element.
func (e *extractor) writeDisplayedAttributes(tokenizer *html.Tokenizer, element atom.Atom) (isStyled bool) {
	var inputValue []byte
	isValueHidden := element != atom.Input
	for hasMore := true; hasMore; {
		var name, value []byte
		switch name, value, hasMore = tokenizer.TagAttr(); string(name) {
		case "alt", "label", "placeholder":
			e.writeAside(value)
		case "value":
			inputValue = value
		case "type":
			isValueHidden = isValueHidden || slices.Contains(inputTypesWithHiddenValue, strings.ToLower(string(value)))
		case "srcdoc":
			e.isPartial = true
		case "class", "style", "href":
			isStyled = true
		}
	}
	if !isValueHidden {
		e.writeAside(inputValue)
	}
	return isStyled
}

// wordSplitter writes the two sides of a styled inline tag as words of their own, since CSS may display them apart,
// as it does the links of a menu.
type wordSplitter struct {
	// lastWord ends the text so far.
	lastWord []byte
	// isStyled describes the last inline start tag.
	isStyled, isAtStyledTag bool
}

func (s *wordSplitter) addText(e *extractor, text []byte) {
	isWordPart := func(character rune) bool { return unicode.In(character, unicode.L, unicode.M, unicode.N) }
	firstWord := text[:len(text)-len(bytes.TrimLeftFunc(text, isWordPart))]
	if s.isAtStyledTag && len(s.lastWord) > 0 && len(firstWord) > 0 {
		e.openAside()
		e.writeAlternativeReading(func() { e.writeBytes(slices.Concat(s.lastWord, []byte(" "), firstWord)) })
		e.closeAside()
	}
	if s.isAtStyledTag || len(firstWord) < len(text) {
		s.lastWord = s.lastWord[:0]
	}
	s.lastWord, s.isAtStyledTag = append(s.lastWord, text[len(bytes.TrimRightFunc(text, isWordPart)):]...), false
}
