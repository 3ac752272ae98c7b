package extraction

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// maxSectionBytes exceeds the 255 characters that Excel allows in a number format.
const maxSectionBytes = 1024

var (
	formatToken = regexp.MustCompile(`(?is)"[^"]*"?|\[[^\]]*\]?|[\\_*].|general|am/pm|e[+-]|y+|m+|d+|h+|s+|.`)
	// foreignLocale matches a locale identifier whose last two digits are neither English nor the system's language.
	foreignLocale = regexp.MustCompile(`(?i)\[\$[^\]]*-[0-9a-f]*([1-9a-f][0-9a-f]|0[1-8a-f])\]`)

	layoutsByToken = map[string]string{
		"y": "06", "yy": "06", "yyyy": "2006", "m": "1", "mm": "01", "mmm": "Jan", "mmmm": "January", "d": "2", "dd": "02", "ddd": "Mon", "dddd": "Monday",
		"h": "15", "hh": "15", "s": "5", "ss": "05", "am/pm": "PM",
	}
	minuteLayouts     = map[string]string{"m": "4", "mm": "04"}
	twelveHourLayouts = map[string]string{"h": "3", "hh": "03"}
)

// displayFormat renders what numberFormat omits from a section: literals, digit grouping, and the order and
// English names in a date. The zero value renders nothing.
type displayFormat struct {
	tokens []string
	// isIncomplete is set if the section displays words that are not rendered.
	isIncomplete bool
}

func parseDisplayFormat(section string) displayFormat {
	if len(section) > maxSectionBytes {
		return displayFormat{isIncomplete: true}
	}
	lowerCase := strings.ToLower(section)
	if strings.Trim(strings.TrimPrefix(lowerCase, "-"), "0#?.%@") == "" || slices.Contains([]string{"general", "y", "h", "y h"}, lowerCase) {
		return displayFormat{} // The last three are from getBuiltInFormatCode.
	}
	hasNames := strings.Contains(lowerCase, "mmm") || strings.Contains(lowerCase, "ddd")
	tokens := formatToken.FindAllString(strings.Clone(section), -1)
	return displayFormat{tokens: tokens, isIncomplete: hasNames && foreignLocale.MatchString(section) || hasFractionOrExponent(tokens)}
}

func hasFractionOrExponent(tokens []string) bool {
	for index := 1; index < len(tokens); index++ {
		if token := strings.ToLower(tokens[index]); token == "e+" || token == "e-" || token == "/" && isDigitPlaceholder(tokens[index-1]) {
			return true
		}
	}
	return false
}

// getLiteralText returns what token displays if it is no placeholder.
func getLiteralText(token string) string {
	switch token[0] {
	case '"':
		return strings.Trim(token, `"`)
	case '\\':
		return token[1:]
	case '_', '*':
		return " "
	case '[':
		if !strings.HasPrefix(token, "[$") {
			return ""
		}
		currency, _, _ := strings.Cut(strings.TrimSuffix(token[len("[$"):], "]"), "-")
		return currency
	}
	return token
}

func (f displayFormat) renderTime(instant time.Time) string {
	var text strings.Builder
	hasMeridiem := slices.ContainsFunc(f.tokens, func(token string) bool { return strings.EqualFold(token, "am/pm") })
	isAfterHour := false
	for index, token := range f.tokens {
		name := strings.ToLower(token)
		layout, isPlaceholder := layoutsByToken[name]
		switch {
		case !isPlaceholder:
			text.WriteString(getLiteralText(token))
			continue
		case minuteLayouts[name] != "" && (isAfterHour || index+1 < len(f.tokens) && f.tokens[index+1] == ":"):
			layout = minuteLayouts[name]
		case name[0] == 'h' && hasMeridiem:
			layout = twelveHourLayouts[name]
		}
		text.WriteString(instant.Format(layout))
		isAfterHour = name[0] == 'h'
	}
	return text.String()
}

func isDigitPlaceholder(token string) bool { return token == "0" || token == "#" || token == "?" }

// renderValue distributes the digits of value, a rounded number, over the placeholders. "@" and "General" take all of value.
func (f displayFormat) renderValue(value string) string {
	integer, fraction, _ := strings.Cut(strings.Trim(value, "-%"), ".")
	pointIndex, firstIndex := slices.Index(f.tokens, "."), slices.IndexFunc(f.tokens, isDigitPlaceholder)
	if pointIndex < 0 {
		pointIndex = len(f.tokens)
	}
	commaIndex := slices.Index(f.tokens, ",")
	hasGrouping := commaIndex > firstIndex && commaIndex+1 < pointIndex && isDigitPlaceholder(f.tokens[commaIndex+1])
	texts := make([]string, len(f.tokens))
	for index, token := range slices.Backward(f.tokens) {
		switch {
		case token == "@" || strings.EqualFold(token, "general"):
			texts[index] = value
		case index == pointIndex:
			texts[index] = "." + fraction
		case token == ",":
		case !isDigitPlaceholder(token):
			texts[index] = getLiteralText(token)
		case index > pointIndex:
		case index == firstIndex:
			const groupDigitCount = 3
			for end := len(integer) - groupDigitCount; hasGrouping && end > 0; end -= groupDigitCount {
				integer = integer[:end] + "," + integer[end:]
			}
			texts[index] = integer
		case !hasGrouping && integer != "":
			integer, texts[index] = integer[:len(integer)-1], integer[len(integer)-1:]
		}
	}
	return strings.Join(texts, "")
}

// writeNumber writes stored, a number in a spreadsheet or a chart, in its canonical form, and as an aside in its displayed form.
func (e *extractor) writeNumber(format numberFormat, stored string, hasEpoch1904 bool) {
	canonical, section := format.formatNumber(stored, hasEpoch1904)
	e.writeString(canonical)
	e.writeDisplayedValue(section, canonical)
}

func (e *extractor) writeDisplayedValue(section numberFormat, canonical string) {
	e.isPartial = e.isPartial || section.display.isIncomplete
	if len(section.display.tokens) == 0 || e.alternativeTextBytes < 0 {
		return
	}
	if len(canonical) > maxSectionBytes {
		canonical = " " // Only the literals are missing.
	}
	e.openAside(asideParallel)
	defer e.closeAside()
	e.writeAlternativeReading(func() {
		e.chargeBytes(&e.budget.textBytes, len(section.display.tokens)) // A token may have no output.
		var displayed string
		if section.timeLayout == "" {
			displayed = section.display.renderValue(canonical)
		} else if instant, err := time.Parse(section.timeLayout, canonical); err == nil {
			displayed = section.display.renderTime(instant)
		}
		if displayed != canonical {
			e.writeString(displayed)
		}
	})
}
