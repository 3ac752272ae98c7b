package extraction

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	secondsPerDay = 24 * 60 * 60
	// These are day numbers in the 1900 date system.
	unixEpochDay, epoch1904Day, lastDay = 25569, 1462, 2958465
	maxFormatDigitCount                 = 30
	maxFormatConditionCount             = 2
)

var secondsByElapsedUnit = map[string]int64{"h": 3600, "hh": 3600, "m": 60, "mm": 60, "s": 1, "ss": 1}

// numberFormat is the part of a spreadsheet's number format that decides the words of a cell. Digit
// grouping and the order of a date depend on the reader's locale, and are left to displayFormat. The zero value is "General".
type numberFormat struct {
	timeLayout                           string
	isPercentage                         bool
	integerDigitCount, decimalDigitCount int
	// elapsedUnit is the leading unit of a duration, such as the "h" of "[h]:mm".
	elapsedUnit string
	// scaleExponent is 2 for a percentage, and -3 for each comma after the last digit.
	scaleExponent int
	// condition is nil unless the section has one.
	condition *formatCondition
	// display applies to the numbers of the section, and textDisplay to the strings of the whole format.
	display, textDisplay displayFormat
}

// formatCondition is a comparison such as "[>=1000]". alternative formats the numbers that fail it.
type formatCondition struct {
	acceptsLess, acceptsEqual, acceptsGreater bool
	operand                                   float64
	alternative                               numberFormat
}

// parseFormatCondition returns nil unless text, the content of brackets, is a comparison.
func parseFormatCondition(text string) *formatCondition {
	operator := text[:len(text)-len(strings.TrimLeft(text, "<=>"))]
	if operator == "" {
		return nil
	}
	operand, err := strconv.ParseFloat(strings.TrimSpace(text[len(operator):]), 64)
	if err != nil {
		return nil
	}
	return &formatCondition{acceptsLess: strings.Contains(operator, "<"), acceptsEqual: strings.Contains(operator, "="), acceptsGreater: strings.Contains(operator, ">"), operand: operand}
}

func (c *formatCondition) acceptsNumber(number decimal) bool {
	// ParseFloat is slow for extreme exponents.
	number.pointIndex = min(max(number.pointIndex, -maxFormatDigitCount), maxFormatDigitCount)
	value, _ := strconv.ParseFloat(number.formatGeneralNotation(), 64)
	return value < c.operand && c.acceptsLess || value == c.operand && c.acceptsEqual || value > c.operand && c.acceptsGreater
}

// removeFormatLiterals returns the first section of code without its literals, colors and locales, in linear time.
// elapsedUnit is the key of secondsByElapsedUnit that the section has in brackets, if any. rest holds the other sections.
func removeFormatLiterals(code string) (section, elapsedUnit string, condition *formatCondition, rest string) {
	var symbols strings.Builder
	for code != "" && code[0] != ';' {
		symbol := code[0]
		switch code = code[1:]; symbol {
		case '"':
			_, code, _ = strings.Cut(code, `"`)
		case '[':
			var content string
			if content, code, _ = strings.Cut(code, "]"); secondsByElapsedUnit[strings.ToLower(content)] > 0 {
				elapsedUnit = strings.Clone(strings.ToLower(content)) // A substring would retain all of code.
			} else if condition == nil {
				condition = parseFormatCondition(content)
			}
		case '\\', '_', '*':
			_, byteCount := utf8.DecodeRuneInString(code)
			code = code[byteCount:]
		default:
			symbols.WriteByte(symbol)
		}
	}
	return strings.ReplaceAll(strings.ToLower(symbols.String()), "general", ""), elapsedUnit, condition, strings.TrimPrefix(code, ";")
}

func getBuiltInFormatCode(id int) string {
	switch {
	case id == 1:
		return "0"
	case id == 2:
		return "0.00"
	case id == 3, id == 37, id == 38:
		return "#,##0"
	case id == 4, id == 39, id == 40:
		return "#,##0.00"
	case id >= 15 && id <= 19:
		return []string{"d-mmm-yy", "d-mmm", "mmm-yy", "h:mm AM/PM", "h:mm:ss AM/PM"}[id-15]
	case id == 9:
		return "0%"
	case id == 10:
		return "0.00%"
	case id == 11, id == 48:
		return "0.00E+00"
	case id == 12, id == 13:
		return "# ?/?"
	case id == 14, id >= 27 && id <= 31, id >= 50 && id <= 58:
		return "y"
	case id == 46:
		return "[h]"
	case id == 20, id == 21, id == 45, id == 47:
		return "h"
	case id == 22:
		return "y h"
	}
	return ""
}

func parseNumberFormat(code string) numberFormat {
	format := parseFormatSections(code, maxFormatConditionCount)
	if lastSection := code[strings.LastIndexByte(code, ';')+1:]; strings.Contains(lastSection, "@") && strings.ContainsFunc(lastSection, unicode.IsLetter) {
		format.textDisplay = parseDisplayFormat(lastSection)
	}
	return format
}

// hasNumberSection reports whether code starts with a section other than the one for text.
func hasNumberSection(code string) bool {
	section, _, _, _ := removeFormatLiterals(code)
	return code != "" && !strings.Contains(section, "@")
}

func parseFormatSections(code string, maxConditionCount int) numberFormat {
	section, elapsedUnit, condition, rest := removeFormatLiterals(code)
	format := parseFormatSymbols(section, elapsedUnit)
	if elapsedUnit == "" {
		format.display = parseDisplayFormat(strings.TrimSuffix(code[:len(code)-len(rest)], ";"))
	}
	if condition == nil && hasNumberSection(rest) {
		// The sections are for positive numbers, negative numbers and zero. Without the third, zero uses the first.
		_, _, _, afterNext := removeFormatLiterals(rest)
		isFirst := maxConditionCount == maxFormatConditionCount
		condition = &formatCondition{acceptsGreater: isFirst, acceptsLess: !isFirst, acceptsEqual: isFirst && !hasNumberSection(afterNext)}
	}
	if condition != nil && maxConditionCount > 0 {
		format.condition, condition.alternative = condition, parseFormatSections(rest, maxConditionCount-1)
	}
	return format
}

func parseFormatSymbols(code, elapsedUnit string) numberFormat {
	switch hasDate, hasTime := strings.ContainsAny(code, "yd") || strings.Contains(code, "mmm"), strings.ContainsAny(code, "hs"); {
	case elapsedUnit != "":
		return numberFormat{elapsedUnit: elapsedUnit}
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
		if index := strings.LastIndexAny(code, "0#?"); index >= 0 && code[index] == '0' {
			suffix := code[index+1:]
			format.scaleExponent = -min(3*(len(suffix)-len(strings.TrimLeft(suffix, ","))), maxFormatDigitCount)
		}
	}
	if format.isPercentage {
		format.scaleExponent += 2
	}
	return format
}

// formatNumber returns the canonical form of stored, and the section of f that applies to it.
func (f numberFormat) formatNumber(stored string, hasEpoch1904 bool) (canonical string, section numberFormat) {
	number, isValid := parseDecimal(stored)
	if !isValid {
		return stored, numberFormat{}
	}
	number = number.roundDigits(displayedDigitCount)
	for f.condition != nil && !f.condition.acceptsNumber(number) {
		f = f.condition.alternative
	}
	return f.formatDecimal(number, stored, hasEpoch1904), f
}

func (f numberFormat) formatDecimal(number decimal, stored string, hasEpoch1904 bool) string {
	number = number.shiftPoint(f.scaleExponent)
	if (f.timeLayout != "" || f.elapsedUnit != "") && number.pointIndex < displayedDigitCount {
		switch days, _ := strconv.ParseFloat(number.formatFixedPoint(1, displayedDigitCount), 64); {
		case f.elapsedUnit != "" && math.Abs(days) <= lastDay:
			return number.sign + formatElapsedTime(int64(math.Round(math.Abs(days)*secondsPerDay)), f.elapsedUnit)
		case days >= 0 && days <= lastDay:
			if hasEpoch1904 {
				days += epoch1904Day
			}
			return time.Unix(int64(math.Round((days-unixEpochDay)*secondsPerDay)), 0).UTC().Format(f.timeLayout)
		}
	}
	suffix := ""
	if f.isPercentage {
		suffix = "%"
	}
	switch {
	case f.integerDigitCount > 0 || f.decimalDigitCount > 0:
		return number.formatFixedPoint(f.integerDigitCount, f.decimalDigitCount) + suffix
	case !f.isPercentage && !strings.ContainsAny(stored, ".eE"):
		return stored
	}
	return number.formatGeneralNotation() + suffix
}

// formatElapsedTime writes the total in unit, a key of secondsByElapsedUnit, and the remainder in each smaller unit.
func formatElapsedTime(seconds int64, unit string) string {
	unitSeconds := secondsByElapsedUnit[unit]
	text := fmt.Sprintf("%0*d", len(unit), seconds/unitSeconds)
	for ; unitSeconds > 1; unitSeconds /= 60 {
		text += fmt.Sprintf(":%02d", seconds%unitSeconds/(unitSeconds/60))
	}
	return text
}
