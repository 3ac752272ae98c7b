package extraction

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// drawLetters returns one text object for each letter of text, at steps of deltaX and deltaY. It draws no spaces.
func drawLetters(text string, deltaX, deltaY float64) string {
	var operators strings.Builder
	for _, letter := range text {
		if letter != ' ' {
			fmt.Fprintf(&operators, "(%c) Tj ", letter)
		}
		fmt.Fprintf(&operators, "%v %v Td ", deltaX, deltaY)
	}
	return operators.String()
}

// buildMonospacedPDF uses a font whose glyphs are 7.2 wide.
func buildMonospacedPDF(operators string) string {
	return strings.Replace(string(extractiontest.BuildPDFFromStream("BT /F1 12 Tf 72 700 Td "+operators+" ET", "", "")), "/Helvetica/", "/Courier  /", 1)
}

func TestUprightVerticalTextKeepsItsWords(t *testing.T) {
	for _, step := range []float64{11, 14, 22} {
		operators := "(The heading of this page is wide) Tj "
		for index, column := range []string{"the supplier in town", "a I", "sent 42 boxes"} {
			operators += fmt.Sprintf("1 0 0 1 %d 670 Tm %s", 200-15*index, drawLetters(column, 0, -step))
		}
		expectPhrase(t, buildMonospacedPDF(operators), Variant{}, "is wide the supplier in town a i sent 42 boxes")
	}
}

func TestTextWithLetterSpacingKeepsItsWords(t *testing.T) {
	for _, matrix := range []string{"1 0 0 1", "0 -1 1 0", "0 1 -1 0", ".8 .6 -.6 .8"} {
		for _, advance := range []float64{10, 13, 15} {
			operators := matrix + " 300 400 Tm " + drawLetters("annual report", advance, 0) +
				fmt.Sprintf("%v -14 Td ", -13*advance) + drawLetters("of 2024", advance, 0)
			expectPhrase(t, buildMonospacedPDF(operators), Variant{}, "annual report of 2024")
		}
	}
	expectPhrase(t, buildMonospacedPDF("(7) Tj 0 -14 Td "+drawLetters("annual report", 13, 0)), Variant{}, "7 annual report")
	emphasis := "(this is a) Tj 75 0 Td " + drawLetters("spaced", 12, 0) + "5 0 Td (word in it) Tj"
	expectPhrase(t, buildMonospacedPDF(emphasis), Variant{}, "this is a spaced word in it")
}

func TestSeparateLettersFormNoWord(t *testing.T) {
	for _, operators := range []string{
		"(the options a b c are open) Tj",
		"(half is) Tj 70 7 Td " + drawLetters("ab", 0, -14),
		drawLetters("abc", 40, 0) + "-120 -14 Td " + drawLetters("bca", 40, 0) + "-120 -14 Td " + drawLetters("cab", 40, 0),
		"(a.) Tj 0 -14 Td (b.) Tj 0 -14 Td (c.) Tj",
		drawLetters("123", 0, -14),
	} {
		expectNoPhrase(t, buildMonospacedPDF("(The heading of this page is wide) Tj 0 -30 Td "+operators), "ab", "abc", "123")
	}
}

func TestSpacedWordThatTheTextHasIsNotRepeated(t *testing.T) {
	expectTerms(t, []byte(buildMonospacedPDF("1 Tc (annual report) Tj")), Variant{}, "annual report")
}

func TestStackedOrSpacedRightToLeftLettersAreReadAsPartial(t *testing.T) {
	for name, operators := range map[string]string{
		"stacked": drawLetters("cdea eca", 0, -14),
		"spaced":  drawLetters("ace aedc", 13, 0),
	} {
		if terms, err := extractTerms(t, buildArabicPDF(operators)); !errors.Is(err, Partial) || !strings.Contains(strings.Join(terms, " "), "سلام اسم") {
			t.Errorf("%s: terms %q and error %v, expected both words and %v", name, terms, err, Partial)
		}
	}
}

func TestHyphenatedWordWithLetterSpacingIsJoined(t *testing.T) {
	body := buildMonospacedPDF(drawLetters("the fore-", 13, 0) + "-117 -14 Td " + drawLetters("cast today", 13, 0))
	expectPhrases(t, []string{body}, "the forecast today", "the fore cast today")
}

// TeX stacks letters by their heights and depths, and puts the last one on the baseline of the line.
func TestUnevenStackWithinALineIsOneWord(t *testing.T) {
	const stack = "(l) Tj 0 -9 Td (o) Tj 0 -9 Td (g) Tj 0 -14.5 Td (i) Tj 0 -9 Td (c) Tj"
	expectPhrase(t, buildMonospacedPDF("(The heading of this page is wide) Tj 0 -30 Td "+stack+" 12 0 Td (wins) Tj"), Variant{}, "logic wins")
}

func TestOneLetterWordsWithoutDrawnSpacesFormNoWord(t *testing.T) {
	body := buildMonospacedPDF("[(the)-600(options)-600(a)-600(b)-600(c)-600(weigh)-600(1)-600(9)-600(8)-600(4)-600(2)] TJ")
	expectNoPhrase(t, body, "abc", "19842")
	if terms, err := extractTerms(t, buildArabicPDF("(cde a c d ace) Tj")); err != nil || len(terms) != 5 {
		t.Errorf("terms %q and error %v, expected 5 terms and no error", terms, err)
	}
}

func TestSpacedCodesAndColumnsKeepTheirWords(t *testing.T) {
	for operators, phrase := range map[string]string{
		drawLetters("k7x9q2", 12, 0): "k7x9q2",
		drawLetters("invoice number", 10, 0) + "40 0 Td " + drawLetters("copy", 15, 0): "invoice number copy",
		"(to ) Tj 21.6 0 Td " + drawLetters("pay", 14.4, 0):                            "to pay",
	} {
		expectPhrase(t, buildMonospacedPDF(operators), Variant{}, phrase)
	}
}

func TestEntriesOfAColumnVectorAreTerms(t *testing.T) {
	expectPhrase(t, buildMonospacedPDF(drawLetters("1984", 0, -14)), Variant{}, "1 9 8 4")
}

func TestDigitsInNarrowCellsFormNoNumber(t *testing.T) {
	drawRows := func(rows ...string) (operators string) {
		for _, row := range rows {
			operators += drawLetters(row, 12, 0) + fmt.Sprintf("%d -14 Td ", -12*len(row))
		}
		return buildMonospacedPDF(operators)
	}
	expectNoPhrase(t, drawRows("abcd", "1984", "2025"), "abcd", "1984", "2025")
	expectNoPhrase(t, drawRows("53817", "26940"), "53817", "26940")
	expectNoPhrase(t, drawRows("19842 ", " 24891"), "19842", "24891")
	expectPhrase(t, drawRows("room 101", "desk 202"), Variant{}, "room 101 desk 202")
	expectPhrase(t, drawRows("annual", "report", "2024"), Variant{}, "annual report 2024")
}

func TestSpacedLettersOfTwoSizesKeepTheirWords(t *testing.T) {
	drawSmallCaps := func(word string) string {
		return "/F1 16 Tf " + drawLetters(word[:1], 14.6, 0) + "/F1 10 Tf " + drawLetters(word[1:], 11, 0) + "9 0 Td "
	}
	expectPhrase(t, buildMonospacedPDF(drawSmallCaps("chapter")+drawSmallCaps("seven")), Variant{}, "chapter seven")
	title := "/F1 40 Tf " + drawLetters("northwind", 26, 0) + "/F1 10 Tf 40 0 Td " + drawLetters("annual", 11, 0)
	expectPhrase(t, buildMonospacedPDF(title), Variant{}, "northwind annual")
}

func TestUnevenGapsBetweenDrawnSpacesKeepTheWord(t *testing.T) {
	expectPhrases(t, []string{buildMonospacedPDF("[(our valu)-220(ed partners)] TJ"), buildMonospacedPDF("[(our v)-300(alu)-420(e)-250(d partners)] TJ")}, "our valued partners")
	expectNoPhrase(t, buildMonospacedPDF("[(our valued)-600(partners say)] TJ"), "valuedpartners")
	// TeX draws no spaces, and shrinks the gaps of a justified line.
	expectNoPhrase(t, buildMonospacedPDF("[(our)-600(valued)-400(partners)-600(say)] TJ"), "valuedpartners")
}

// Chromium draws each small capital with an ActualText, whose box lacks the side bearings.
func TestSmallCapitalsWithActualTextKeepTheirWords(t *testing.T) {
	var operators strings.Builder
	for _, letter := range "available licenses" {
		fmt.Fprintf(&operators, "/Span<</ActualText(%c)>>BDC (%s) Tj EMC ", letter, strings.ToUpper(string(letter)))
	}
	expectPhrase(t, buildStandardPDF(operators.String()), Variant{}, "available licenses")
}
