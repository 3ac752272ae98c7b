package extraction

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

const (
	// displayedDigitCount is the precision that spreadsheets show. They store 17 significant digits.
	displayedDigitCount = 15
	// maxDecimalExponent exceeds the range of a float64.
	maxDecimalExponent = 400
	// minFixedExponent is the lowest exponent that the General format shows in fixed-point notation.
	minFixedExponent = -9
)

// decimal is the number 0.digits * 10^pointIndex. Spreadsheets round in base 10, unlike strconv, which also
// takes tens of microseconds for a subnormal number.
type decimal struct {
	sign string
	// digits has no leading or trailing zeros.
	digits     string
	pointIndex int
}

func parseDecimal(text string) (number decimal, isValid bool) {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	if strings.HasPrefix(mantissa, "-") {
		number.sign = "-"
	}
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(mantissa, cmp.Or(number.sign, "+")), ".")
	digits := integer + fraction
	exponent, err := strconv.Atoi(cmp.Or(exponentText, "0"))
	if err != nil || exponent < -maxDecimalExponent || exponent > maxDecimalExponent || digits == "" || strings.Trim(digits, "0123456789") != "" {
		return decimal{}, false
	}
	digits = strings.TrimLeft(digits, "0")
	number.digits = strings.TrimRight(digits, "0")
	return number.shiftPoint(len(digits) - len(fraction) + exponent), true
}

// shiftPoint multiplies d by 10^exponent.
func (d decimal) shiftPoint(exponent int) decimal {
	if d.digits != "" {
		d.pointIndex += exponent
	}
	return d
}

// roundDigits rounds half away from zero to digitCount significant digits.
func (d decimal) roundDigits(digitCount int) decimal {
	switch {
	case digitCount >= len(d.digits):
	case digitCount < 0:
		d.digits = ""
	case d.digits[digitCount] < '5':
		d.digits = strings.TrimRight(d.digits[:digitCount], "0")
	default:
		if prefix := []byte(strings.TrimRight(d.digits[:digitCount], "9")); len(prefix) > 0 {
			prefix[len(prefix)-1]++
			d.digits = string(prefix)
		} else {
			d.digits, d.pointIndex = "1", d.pointIndex+1
		}
	}
	return d
}

// formatFixedPoint pads the integer part with zeros to integerDigitCount, or to one digit.
func (d decimal) formatFixedPoint(integerDigitCount, decimalDigitCount int) string {
	d = d.roundDigits(d.pointIndex + decimalDigitCount)
	integerDigitCount = max(1, integerDigitCount, d.pointIndex)
	text := strings.Repeat("0", integerDigitCount+decimalDigitCount)
	if d.digits != "" {
		offset := integerDigitCount - d.pointIndex
		text = text[:offset] + d.digits + text[offset+len(d.digits):]
	}
	return strings.TrimSuffix(d.sign+text[:integerDigitCount]+"."+text[integerDigitCount:], ".")
}

func (d decimal) formatGeneralNotation() string {
	if exponent := d.pointIndex - 1; exponent < minFixedExponent || exponent >= displayedDigitCount {
		return fmt.Sprintf("%se%+03d", d.shiftPoint(-exponent).formatFixedPoint(1, len(d.digits)-1), exponent)
	}
	return d.formatFixedPoint(1, max(0, len(d.digits)-d.pointIndex))
}
