package extraction

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func encodeUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestTextLineThatStartsWithFromIsExtracted(t *testing.T) {
	const header = "From a@example.com Mon Jan  4 10:00:00 +0000 2027\nFrom: a\nContent-Transfer-Encoding: quoted-printable\n\n"
	for body, expected := range map[string]string{
		header + "From 9:00 in 2027 walrus\nReferences: ot=\nter\n":   "from a from 9 00 in 2027 walrus references otter",
		header + "From 9:00 in room 1204\nhttps://example.com\n":      "from a from 9 00 in room 1204 https example com",
		"From the desk of Walrus\nFrom: Ann\nTo: Bob\nPlease read.\n": "from the desk of walrus from ann to bob please read",
	} {
		expectTerms(t, []byte(body), PlainVariant, expected)
	}
}

func TestMailTextIsDecodedOnce(t *testing.T) {
	const header = "From: a\nContent-Type: text/plain; charset="
	for body, phrase := range map[string]string{
		encodeUTF16(header + "iso-8859-1\n\nMüller"):                                            "muller",
		encodeUTF16(header + "utf-16\n\nwalrus"):                                                "walrus",
		encodeUTF16(multipartHeader + "--b\n" + header + "koi8-r\n\nмир\n--b--\n"):              "мир",
		encodeUTF16(header + "latin1\nContent-Transfer-Encoding: quoted-printable\n\nM=FCller"): "muller",
		header + "utf-8\n\n\n" + header + "koi8-r\n\nмир":                                       "мир",
		header + "us-ascii\n\nмир":                                                              "мир",
		"\ufeff" + header + "latin1\n\nM\xfcller":                                               "muller",
		"\ufeff" + header + "iso-2022-jp\n\n\x1b$BF|K\\\x1b(B":                                  "日 本",
	} {
		expectPhrase(t, body, PlainVariant, phrase)
	}
}

func TestTextThatOnlyStartsLikeMailKeepsAllFields(t *testing.T) {
	for _, body := range []string{"From: Ann\nTo: Bob\nReferences: walrus\n\nPlease sign.", "from: berlin\nto: paris\nlist-name: walrus\n"} {
		for _, resaved := range []string{body, "\n" + body, encodeUTF16(body)} {
			expectPhrase(t, resaved, PlainVariant, "walrus")
		}
	}
}

func TestNotesAndInlineTextBoxesSeparateWords(t *testing.T) {
	const textBox = "<txbxContent><p><t>x</t></p></txbxContent>"
	buildDocument := func(drawing string) string {
		return string(extractiontest.BuildZip("word/document.xml", "<p><t>walrus</t>"+drawing+"<t>otter</t></p>"))
	}
	for _, body := range []string{
		`{\rtf1 walrus{\footnote x}otter}`, `{\rtf1 walrus{\shp{\*\shpinst{\shptxt x}}}otter}`,
		buildDocument("<inline>" + textBox + "</inline>"), buildDocument("<pict>" + textBox + "</pict>"),
	} {
		expectPhrase(t, body, Variant{}, "walrus otter | x")
	}
	expectPhrase(t, buildDocument("<anchor>"+textBox+"</anchor><Fallback>"+textBox+"</Fallback>"), Variant{}, "walrusotter | x")
}

func TestAlternativeReadingsHaveTheirOwnBudget(t *testing.T) {
	words := strings.Repeat("word ", 150)
	limits := defaultBudget
	limits.textBytes = 1000
	for name, test := range map[string]struct {
		body     string
		expected error
	}{
		"markdown":    {"<!-- generated -->" + words + "walrus", nil},
		"rtf":         {`{\rtf1 ü ` + words + "walrus}", nil},
		"pdf":         {string(extractiontest.BuildPDFFromStream("BT /F1 1 Tf 72 700 Td ("+words+"wal-) Tj 0 -1.2 Td (rus) Tj ET", "", "")), nil},
		"long source": {`<table class="` + words + words + `">walrus`, Partial},
	} {
		var text bytes.Buffer
		err := writeTextWithBudget(t.Context(), &text, []byte(test.body), PlainVariant, limits)
		if !errors.Is(err, test.expected) || !strings.Contains(formatTerms(text.Bytes()), "walrus") {
			t.Errorf("%s: text %q and error %v, expected the word \"walrus\" and error %v", name, &text, err, test.expected)
		}
	}
}

func TestPhraseBreaksOfReadingsHaveTheirOwnBudget(t *testing.T) {
	const readingCount, reading = 100, "acid h2so4"
	writeReadings := func(budgetBytes int) (byteCount int, isPartial bool) {
		var text bytes.Buffer
		e := newExtractor(t.Context(), &text, budget{textBytes: budgetBytes})
		for range readingCount {
			e.writeSeparateReading(reading)
		}
		if e.flushAsides(); e.err != nil || e.output.Flush() != nil {
			t.Fatal(e.err)
		}
		return text.Len(), e.isPartial
	}
	budgetBytes := readingCount * len(reading+"\n")
	if _, isPartial := writeReadings(budgetBytes); isPartial {
		t.Errorf("the text is partial with a budget of %d bytes, which holds the readings without their phrase breaks", budgetBytes)
	}
	budgetBytes /= 2
	if byteCount, isPartial := writeReadings(budgetBytes); !isPartial || byteCount > 5*budgetBytes/2 {
		t.Errorf("%d bytes and isPartial %t with a budget of %d bytes, expected at most 2.5 budgets and true", byteCount, isPartial, budgetBytes)
	}
}

func TestAsidesAboveOneChunkAreWrittenInOrder(t *testing.T) {
	const imageCount = 3 * asideChunkBytes / 10
	var body, expected, text bytes.Buffer
	body.WriteString("<html>main")
	for index := range imageCount {
		fmt.Fprintf(&body, `<img alt="x %d">`, index)
		fmt.Fprintf(&expected, " | x %d", index)
	}
	if err := WriteText(t.Context(), &text, body.Bytes(), Variant{}); err != nil || !strings.HasSuffix(formatTerms(text.Bytes()), expected.String()) {
		t.Errorf("error %v, expected none and the asides of all %d images", err, imageCount)
	}
}
