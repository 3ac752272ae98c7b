package extraction

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

var inputTypesWithHiddenValue = []string{"hidden", "password", "checkbox", "radio", "range", "color", "image", "file"}

var hidingStyle = regexp.MustCompile(`(?i)display\s*:\s*none|font-size\s*:\s*0[a-z%]*\s*(;|!|$)`)

// invisibleElement tracks the outermost inline element that an attribute hides.
type invisibleElement struct {
	element atom.Atom
	// depth counts the open elements of that name.
	depth int
}

func (i *invisibleElement) visitTag(kind html.TokenType, element atom.Atom, isInvisible bool) {
	switch {
	case i.depth == 0 && isInvisible && kind == html.StartTagToken:
		i.element, i.depth = element, 1
	case i.depth > 0 && element == i.element && kind == html.StartTagToken:
		i.depth++
	case i.depth > 0 && element == i.element && kind == html.EndTagToken:
		i.depth--
	}
}

// writeDisplayedAttributes writes the labels and values of the current tag as asides. isStyled is set if
// a style sheet is likely to apply to the element, and isInvisible if an attribute hides it.
func (e *extractor) writeDisplayedAttributes(tokenizer *html.Tokenizer, element atom.Atom) (isStyled, isInvisible bool) {
	var inputValue []byte
	isValueHidden := element != atom.Input
	for hasMore := true; hasMore; {
		var name, value []byte
		switch name, value, hasMore = tokenizer.TagAttr(); string(name) {
		case "alt", "label", "placeholder":
			e.writeAside(asideSeparate, value)
		case "value":
			inputValue = value
		case "type":
			isValueHidden = isValueHidden || slices.Contains(inputTypesWithHiddenValue, strings.ToLower(string(value)))
		case "srcdoc":
			e.isPartial = true
		case "class", "style", "href":
			isStyled, isInvisible = true, isInvisible || string(name) == "style" && hidingStyle.Match(value)
		case "hidden":
			isStyled, isInvisible = true, true
		}
	}
	if !isValueHidden {
		e.writeAside(asideSeparate, inputValue)
	}
	return isStyled, isInvisible
}
