package extraction

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func TestNumbersAreFormattedAsDisplayed(t *testing.T) {
	for _, test := range []struct{ stored, code, expected string }{
		{"12.125", "0.00", "12.13"},
		{"2.6749999999999998", "0.00", "2.68"},
		{"-1.005", "0.00", "-1.01"},
		{"99.995", "0.00", "100.00"},
		{"0.04125", "0.00%", "4.13%"},
		{"0", "0%", "0%"},
		{"-12", "0000", "-0012"},
		{"5e-324", "0.00", "0.00"},
		{"5e-324", "General", "5e-324"},
		{"1.5E+20", "General", "1.5e+20"},
		{"0.0", "General", "0"},
		{"1e999999999", "0", "1e999999999"},
		{"1234567.8", `#,##0.0,,"M"`, "1.2"},
		{"742", `[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "742"},
		{"1000", `[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "1.0"},
		{"2500000", `[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "2.5"},
		{"999", `[>999999]#,##0,,"M";[>999]#,##0,"K";General`, "999"},
		{"742", `[Red][>999]0,`, "742"},
		{"1.5", `[=0]0;[<>2]0.00;0`, "1.50"},
		{"-2000", `[<-999]0,;0`, "-2"},
		{"-742", `0.0,,"M";-0`, "-742"},
		{"2500000", `0.0,,"M";-0`, "2.5"},
		{"742", `[>=1000000]0.0,,"M";-0.0,,"M";0`, "742"},
		{"0", `0.0;-0.00`, "0.0"},
		{"0", `0.0;-0.00;0.000;@`, "0.000"},
		{"-1.5", `0.00;@`, "-1.50"},
		{"1.6875", "[h]:mm:ss", "40:30:00"},
		{"1.6875", getBuiltInFormatCode(46), "40:30:00"},
		{"-0.0625", "[Red][HH]:MM", "-01:30:00"},
		{"0.0625", "[mm]:ss", "90:00"},
		{"0.0625", "[s]", "5400"},
	} {
		if actual, _ := parseNumberFormat(test.code).formatNumber(test.stored, false); actual != test.expected {
			t.Errorf("%s with the format %s is %q, expected %q", test.stored, test.code, actual, test.expected)
		}
	}
}

func TestRoundingEqualsRationalArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		stored := fmt.Sprintf("%d.%03de%d", random.IntN(200)-100, random.IntN(1000), random.IntN(16)-8)
		format := numberFormat{integerDigitCount: 1, decimalDigitCount: random.IntN(6)}
		rational, _ := new(big.Rat).SetString(stored)
		expected := rational.FloatString(format.decimalDigitCount)
		if actual, _ := format.formatNumber(stored, false); actual != expected {
			t.Fatalf("%s is formatted as %q, expected %q", stored, actual, expected)
		}
	}
}

func TestCellEscapesAreDecoded(t *testing.T) {
	expectTerms(t, extractiontest.BuildZip(
		"xl/workbook.xml", `<sheet name="first_x0020_sheet"/>`,
		"xl/sharedStrings.xml", "<si><t>annual_x000D_\nbudget</t></si>",
		"xl/worksheets/a.xml", `<c t="s"><v>0</v></c><c t="str"><v>_x005F_x0041_ _xD842__xDFB7_ _xZZZZ_ _x1</v></c>`,
		"xl/comments1.xml", "<text><t>please_x000a_check</t></text>",
	), Variant{}, "first sheet | annual budget x0041 𠮷 xzzzz x1 | please check")
}

func FuzzFormatNumber(f *testing.F) {
	f.Add("-9.995e-1", "0.00,%")
	f.Add("1.6875", "[h]:mm")
	f.Fuzz(func(t *testing.T, stored, code string) {
		if text, _ := parseNumberFormat(code).formatNumber(stored, false); len(text) > len(stored)+500 {
			t.Errorf("%q with the format %q has %d bytes, expected at most 500 more than the input", stored, code, len(text))
		}
	})
}
