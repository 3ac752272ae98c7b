package extraction

import (
	"slices"
	"strings"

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
