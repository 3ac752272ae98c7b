package extraction

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	secondsPerDay = 24 * 60 * 60
	// These are day numbers in the 1900 date system.
	unixEpochDay, epoch1904Day, lastDay = 25569, 1462, 2958465
	maxFormatDigitCount                 = 30
	// minDecimalMagnitude is the smallest number that the General format shows without an exponent.
	minDecimalMagnitude = 1e-9
)

// numberFormat is the part of a spreadsheet's number format that decides the words of a cell. Digit
// grouping and the order of a date depend on the reader's locale, and are left out. The zero value is "General".
type numberFormat struct {
	timeLayout                           string
	isPercentage                         bool
	integerDigitCount, decimalDigitCount int
}

// removeFormatLiterals returns the first section of code without its literals, colors and locales, in linear time.
func removeFormatLiterals(code string) string {
	var symbols strings.Builder
	for code != "" && code[0] != ';' {
		symbol := code[0]
		switch code = code[1:]; symbol {
		case '"':
			_, code, _ = strings.Cut(code, `"`)
		case '[':
			_, code, _ = strings.Cut(code, "]")
		case '\\', '_', '*':
			_, byteCount := utf8.DecodeRuneInString(code)
			code = code[byteCount:]
		default:
			symbols.WriteByte(symbol)
		}
	}
	return strings.ReplaceAll(symbols.String(), "general", "")
}

func getBuiltInFormatCode(id int) string {
	switch {
	case id == 1, id == 3, id == 37, id == 38:
		return "0"
	case id == 2, id == 4, id == 39, id == 40:
		return "0.00"
	case id == 9:
		return "0%"
	case id == 10:
		return "0.00%"
	case id >= 14 && id <= 17, id >= 27 && id <= 31, id >= 50 && id <= 58:
		return "y"
	case id >= 18 && id <= 21, id >= 45 && id <= 47:
		return "h"
	case id == 22:
		return "y h"
	}
	return ""
}

func parseNumberFormat(code string) numberFormat {
	code = removeFormatLiterals(strings.ToLower(code))
	switch hasDate, hasTime := strings.ContainsAny(code, "yd"), strings.ContainsAny(code, "hs"); {
	case hasDate && hasTime:
		return numberFormat{timeLayout: time.DateTime}
	case hasDate:
		return numberFormat{timeLayout: time.DateOnly}
	case hasTime:
		return numberFormat{timeLayout: time.TimeOnly}
	}
	format := numberFormat{isPercentage: strings.Contains(code, "%")}
	if integer, fraction, _ := strings.Cut(code, "."); !strings.ContainsAny(fraction, "#?") && !strings.ContainsAny(code, "e/") {
		format.integerDigitCount, format.decimalDigitCount = min(strings.Count(integer, "0"), maxFormatDigitCount), min(strings.Count(fraction, "0"), maxFormatDigitCount)
	}
	return format
}

func (f numberFormat) formatNumber(stored string, hasEpoch1904 bool) string {
	number, err := strconv.ParseFloat(stored, 64)
	if err != nil {
		return stored
	}
	if f.timeLayout != "" && number >= 0 && number <= lastDay {
		if hasEpoch1904 {
			number += epoch1904Day
		}
		return time.Unix(int64(math.Round((number-unixEpochDay)*secondsPerDay)), 0).UTC().Format(f.timeLayout)
	}
	suffix := ""
	if f.isPercentage {
		number, suffix = 100*number, "%"
	}
	switch {
	case f.decimalDigitCount > 0:
		return fmt.Sprintf("%0*.*f%s", f.integerDigitCount+1+f.decimalDigitCount, f.decimalDigitCount, number, suffix)
	case f.integerDigitCount > 0:
		return fmt.Sprintf("%0*.0f%s", f.integerDigitCount, math.Round(number), suffix)
	case !f.isPercentage && !strings.ContainsAny(stored, ".eE"):
		return stored
	}
	// Spreadsheets show 15 significant digits and store 17.
	text := strconv.FormatFloat(number, 'g', 15, 64)
	if rounded, _ := strconv.ParseFloat(text, 64); math.Abs(rounded) >= minDecimalMagnitude && math.Abs(rounded) < 1 {
		text = strconv.FormatFloat(rounded, 'f', -1, 64)
	}
	return text + suffix
}
