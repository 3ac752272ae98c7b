package analysis

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	xunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"
)

func abbreviateReferenceTerm(word string) string {
	if len(word) <= MaxLiteralTermBytes {
		return word
	}
	return fmt.Sprintf("%s\x01%.16x", strings.ToValidUTF8(word[:MaxLiteralTermBytes], ""), sha256.Sum256([]byte(word)))
}

// listReferenceTerms uses only the libraries: no windows, no ASCII path and no folding cache.
func listReferenceTerms(text string) (terms []string) {
	for rest := []byte(text); len(rest) > 0; {
		advance, segment, _ := words.SplitFunc(rest, true)
		rest = rest[advance:]
		var word []byte
		var union runeInfo
		finishWord := func() {
			if union&flagAlphanumeric != 0 {
				terms = append(terms, abbreviateReferenceTerm(string(foldWord(word))))
			}
			word, union = nil, 0
		}
		for _, character := range string(segment) {
			info := classifyRune(character)
			if info&flagMark == 0 && (info&flagAlphanumeric == 0 || (union|info)&flagKatakana != 0) {
				finishWord()
			}
			if info&flagExpanded != 0 {
				terms = append(terms, listReferenceTerms(norm.NFKC.String(string(character)))...)
			}
			if len(word) > 0 || info&flagAlphanumeric != 0 {
				word, union = utf8.AppendRune(word, character), union|info
			}
		}
		finishWord()
	}
	return terms
}

func listStreamTerms(body io.Reader, contentType string) (terms []string, err error) {
	err = new(Tokenizer).Tokenize(body, contentType, func(batch *Batch) bool {
		for _, token := range batch.Tokens {
			terms = append(terms, string(batch.GetTerm(token)))
		}
		return true
	})
	return terms, err
}

func checkTerms(t interface{ Fatalf(string, ...any) }, body []byte, contentType string, expected []string) {
	if actual := ListTerms(body, contentType); !slices.Equal(actual, expected) {
		t.Fatalf("body %+.200q: terms %+.40q, expected %+.40q", body, actual[:min(len(actual), 50)], expected[:min(len(expected), 50)])
	}
	for _, reader := range []io.Reader{iotest.OneByteReader(bytes.NewReader(body)), iotest.DataErrReader(bytes.NewReader(body))} {
		if actual, err := listStreamTerms(reader, contentType); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("body %+.200q: the stream gives other terms, error %v", body, err)
		}
	}
	for _, term := range expected {
		if term == "" || len(term) > MaxTermBytes || !utf8.ValidString(term) || strings.Contains(term, "\x00") {
			t.Fatalf("body %+.200q: invalid term %+q", body, term)
		}
	}
}

func TestTermsOfExamples(t *testing.T) {
	for body, expected := range map[string]string{
		"":                                 "",
		" \r\n--- ___ 🙂":                   "",
		"Hello, World! e-mail":             "hello world e mail",
		"can't can’t 3.14 1,000 a.txt x_y": "can t can t 3 14 1 000 a txt x y",
		"10042,77001;950 _budget_ Acme's":  "10042 77001 950 budget acme s",
		"\u2f47本 ㈱ 5㎏ ½ Acme™ x":           "日 本 株 5 kg 1 2 acme x",
		"Łódź Søren İzmir Việt cœur мой ёж":  "lodz soren izmir viet coeur мой еж",
		"Straße STRASSE STRAẞE":              "strasse strasse strasse",
		"Müller Mu\u0308ller MÜLLER":         "muller muller muller",
		"Sil\u00adben ﬁn ＡＢＣ１":               "silben fin abc1",
		"Привет, МИР":                        "привет мир",
		"ΟΔΟΣ οδος":                          "οδοσ οδοσ",
		"東京のデータ ﾃﾞｰﾀ":                        "東 京 の デ ー タ デ ー タ",
		"中文abc。한국어":                          "中 文 abc 한국어",
		"a\x00b\xffc\xe2\x82":                "a byca",
		"\ufeffone\x81two":                   "one two",
		"\xff\xfea\x00b":                     "a",
		strings.Repeat("x", 200) + " y":      abbreviateReferenceTerm(strings.Repeat("x", 200)) + " y",
		"a" + strings.Repeat("я", 200) + " ": abbreviateReferenceTerm("a" + strings.Repeat("я", 200)),
	} {
		checkTerms(t, []byte(body), "text/plain", strings.Fields(expected))
	}
}

func TestEncodingsGiveEqualTerms(t *testing.T) {
	for _, test := range []struct {
		contentType string
		encoding    encoding.Encoding
		text        string
	}{
		{"text/plain", xunicode.UTF8BOM, "Größe 東京\n"},
		{"text/plain; charset=utf-8", xunicode.UTF16(xunicode.LittleEndian, xunicode.UseBOM), "Größe 𠮷野\n"},
		{"text/plain; charset=latin1", xunicode.UTF16(xunicode.BigEndian, xunicode.UseBOM), "Größe 𠮷野\n"},
		{"text/plain; charset=utf-16be", xunicode.UTF16(xunicode.BigEndian, xunicode.IgnoreBOM), "Größe\n"},
		{`text/plain;CHARSET="ISO-8859-1"`, charmap.ISO8859_1, "Größe\n"},
		{"text/csv; charset=koi8-r", charmap.KOI8R, "Привет мир\n"},
		{"text/plain; charset=shift_jis", japanese.ShiftJIS, "東京のデータ\n"},
		{"text/plain; charset=unknown", xunicode.UTF8, "Größe\n"},
		{"text/plain; charset=iso-2022-kr", xunicode.UTF8, "Größe\n"},
		{"text/plain; =", xunicode.UTF8, "Größe\n"},
	} {
		for _, count := range []int{1, 10_000} {
			text := strings.Repeat(test.text, count)
			body, err := test.encoding.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
			if err != nil {
				t.Fatal(err)
			}
			checkTerms(t, []byte(body), test.contentType, ListTerms([]byte(text), ""))
		}
	}
}

var fragments = []string{
	"a", "Z", "7", "_", ".", ",", ":", ";", "'", `"`, " ", "\n", "\r", "-", "\x00", "@", "[", "`", "{", "/", "word",
	"ß", "\u0308", "\u0323", "\u0345", "é", "Я", "א", "東", "の", "カ", "ｶ", "ﾞ", "\u3099", "’", "\u200d", "\u00ad",
	"ℹ", "🙂", "🇩", "\u00a0", "\u202f", "ᄒ", "ᅡ", "İ", "ﷺ", "𐐀", "٣", "²", "\ufffd",
}

func TestTermsEqualReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 80).Draw(t, "fragments"), "")
			checkTerms(t, []byte(text), "", listReferenceTerms(text))
			checkTerms(t, norm.NFD.Bytes([]byte(text)), "", ListTerms(norm.NFC.Bytes([]byte(text)), ""))
		}
	})
}

func TestFoldedTextContainsEveryTerm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			text := []byte(strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 6).Draw(t, "fragments"), ""))
			folded, isComplete := AppendFoldedText(nil, text)
			for _, term := range ListTerms(text, "") {
				if isComplete && !strings.Contains(string(folded), term) {
					t.Fatalf("text %+q folds to %+q, which lacks the term %+q", text, folded, term)
				}
			}
		}
	})
}

func TestWindowEndsAtWordBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		padding := rapid.SampledFrom([]string{"   ", "東", "..."}).Draw(t, "padding")
		text := strings.Repeat(padding, windowBytes/3-rapid.IntRange(0, 20).Draw(t, "distance")) +
			strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 30, 60).Draw(t, "fragments"), "")
		expected := listReferenceTerms(text[windowBytes-64:])
		if actual := ListTerms([]byte(text), ""); !slices.Equal(actual[max(0, len(actual)-len(expected)):], expected) {
			t.Fatalf("terms at the window end differ from %+q", expected)
		}
	})
}

func TestEveryCharacterFoldsLikeReference(t *testing.T) {
	var text []byte
	for character := rune(0); character <= unicode.MaxRune; character++ {
		if unicode.IsGraphic(character) && (character < 0x3400 || character > 0xa000) && character < 0x20000 {
			text = append(append(text, string([]rune{character, ' ', 'A', character, character})...), '\n')
		}
	}
	checkTerms(t, text, "", listReferenceTerms(string(text)))
}

func TestLongWordIsSplitPerWindow(t *testing.T) {
	body := bytes.Repeat([]byte("x"), 3*windowBytes+1000)
	windowTerm, lastTerm := abbreviateReferenceTerm(string(body[:windowBytes-1])), abbreviateReferenceTerm(string(body[3*(windowBytes-1):]))
	checkTerms(t, body, "", []string{windowTerm, windowTerm, windowTerm, lastTerm})
}

func TestReadErrorIsReturned(t *testing.T) {
	for _, length := range []int{0, 10, 3 * windowBytes} {
		body := io.MultiReader(strings.NewReader(strings.Repeat("a ", length)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := listStreamTerms(body, ""); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("after %d words: error %v, expected io.ErrUnexpectedEOF", length, err)
		}
	}
}

func FuzzTokenize(f *testing.F) {
	charsets := []string{"utf-8", "utf-16", "latin1", "shift_jis", "gb18030", "iso-2022-jp", "big5", "euc-kr"}
	f.Add([]byte(strings.Join(fragments, "")), uint8(0))
	f.Add([]byte("a.b 1,2 a:b;c _x_ 1.a it's\xff"), uint8(0))
	f.Add([]byte("\xff\xfea\x00\x00\xd8"), uint8(1))
	f.Fuzz(func(t *testing.T, body []byte, charsetIndex uint8) {
		charset := charsets[int(charsetIndex)%len(charsets)]
		contentType := "text/plain; charset=" + charset
		text, err := io.ReadAll(NewDecodingReader(iotest.OneByteReader(bytes.NewReader(body)), GetCharset(contentType)))
		if err != nil {
			t.Fatal(err)
		}
		if len(text) < windowBytes && !bytes.ContainsFunc(text, IsBoundary) {
			checkTerms(t, body, contentType, listReferenceTerms(string(text)))
		}
	})
}

func BenchmarkTokenize(b *testing.B) {
	for name, line := range map[string]string{
		"English":  "The kernel's page cache holds 4,096 bytes per page (see mm/filemap.c).\n",
		"German":   "Die Größe des Puffers wird beim Öffnen der Datei festgelegt.\n",
		"Russian":  "Размер буфера задаётся при открытии файла.\n",
		"Japanese": "バッファーの大きさはファイルを開くときに決まる。\n",
	} {
		body := bytes.Repeat([]byte(line), 2048/len(line))
		b.Run(name, func(b *testing.B) {
			var tokenizer Tokenizer
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				tokenizer.TokenizeBytes(body, "", func(*Batch) bool { return true })
			}
		})
		b.Run(name+"Reference", func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				listReferenceTerms(string(body))
			}
		})
	}
}
