package extraction

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"unicode/utf16"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
)

const maxFontCount = 1 << 16

// rtfGroup is the state that a closing brace restores.
type rtfGroup struct {
	isHidden bool
	font     int
	// fallbackCount is the number of characters after a \u that repeat it in the code page.
	fallbackCount int
}

type rtfParser struct {
	*extractor
	input []byte
	rtfGroup
	outerGroups []rtfGroup

	documentEncoding encoding.Encoding
	fontEncodings    map[int]encoding.Encoding
	defaultFont      int
	// undecoded holds text in the encoding of the current font.
	undecoded     []byte
	skippedCount  int
	highSurrogate rune
}

func (e *extractor) extractRTF(body []byte) SkipReason {
	p := rtfParser{extractor: e, input: body, rtfGroup: rtfGroup{fallbackCount: 1}, documentEncoding: charmap.Windows1252, fontEncodings: map[int]encoding.Encoding{}}
	for len(p.input) > 0 && e.err == nil {
		switch value := p.takeBytes(1)[0]; value {
		case '{':
			if p.outerGroups = append(p.outerGroups, p.rtfGroup); len(p.outerGroups) > maxNestingDepth {
				return TooLarge
			}
		case '}':
			p.flushText()
			last := len(p.outerGroups) - 1
			if last <= 0 {
				return ""
			}
			p.rtfGroup, p.outerGroups, p.skippedCount = p.outerGroups[last], p.outerGroups[:last], 0
		case '\\':
			p.parseControl()
		case '\r', '\n':
		default:
			p.addByte(value)
		}
	}
	return Damaged
}

// takeBytes consumes count bytes, or as many as remain.
func (p *rtfParser) takeBytes(count int) []byte {
	taken := p.input[:min(max(count, 0), len(p.input))]
	p.input = p.input[len(taken):]
	return taken
}

func (p *rtfParser) takeWhile(isAccepted func(index int, value byte) bool) []byte {
	count := 0
	for count < len(p.input) && isAccepted(count, p.input[count]) {
		count++
	}
	return p.takeBytes(count)
}

func (p *rtfParser) addByte(value byte) {
	if p.skippedCount > 0 {
		p.skippedCount--
	} else if !p.isHidden {
		p.undecoded = append(p.undecoded, value)
	}
}

func (p *rtfParser) addText(text string) {
	if p.flushText(); !p.isHidden {
		p.writeString(text)
	}
}

func (p *rtfParser) flushText() {
	text := p.undecoded
	if bytes.ContainsFunc(text, func(character rune) bool { return character >= 0x80 }) {
		current := p.fontEncodings[p.font]
		if current == nil {
			current = p.documentEncoding
		}
		text, _ = current.NewDecoder().Bytes(text) // A decoder substitutes U+FFFD for invalid input.
	}
	p.writeBytes(text)
	p.undecoded = p.undecoded[:0]
}

// parseControl consumes what follows a backslash.
func (p *rtfParser) parseControl() {
	if word := p.takeWhile(func(_ int, value byte) bool { return (value|0x20)-'a' < 26 }); len(word) > 0 {
		var parameter int
		if digits := p.takeWhile(func(index int, value byte) bool { return value-'0' < 10 || index == 0 && value == '-' }); len(digits) > 0 {
			parameter, _ = strconv.Atoi(string(digits))
		}
		p.input = bytes.TrimPrefix(p.input, []byte(" "))
		p.applyControlWord(word, parameter)
		return
	}
	switch symbol := p.takeBytes(1); string(symbol) {
	case "'":
		var value [1]byte
		if count, _ := hex.Decode(value[:], p.takeBytes(2)); count == 1 {
			p.addByte(value[0])
		}
	case `\`, "{", "}":
		p.addByte(symbol[0])
	case "*":
		// Footnotes and text boxes are the optional destinations that hold text of the document.
		p.isHidden = p.isHidden || !bytes.HasPrefix(p.input, []byte(`\footnote`)) && !bytes.HasPrefix(p.input, []byte(`\shpinst`))
	case "~", "\r", "\n":
		p.addText(" ")
	case "_":
		p.addText("-")
	}
}

func (p *rtfParser) applyControlWord(word []byte, parameter int) {
	switch string(word) {
	case "par", "line", "tab", "cell", "nestcell", "row", "page", "sect", "column", "emspace", "enspace", "bullet", "footnote", "shptxt", "header", "footer":
		p.addText("\n")
	case "emdash", "endash":
		p.addText("–")
	case "lquote", "rquote":
		p.addText("'")
	case "ldblquote", "rdblquote":
		p.addText(`"`)
	case "fonttbl", "colortbl", "stylesheet", "info", "pict", "fldinst", "objdata", "sp", "listtable", "listoverridetable":
		p.isHidden = true
	case "bin":
		p.takeBytes(parameter)
	case "uc":
		p.fallbackCount = parameter
	case "u":
		p.addCodeUnit(rune(uint16(parameter)))
	case "ansicpg":
		if declared := findEncoding(parameter); declared != nil {
			p.documentEncoding = declared
		}
	case "fcharset":
		if len(p.fontEncodings) < maxFontCount {
			p.fontEncodings[p.font] = findEncoding(codePagesByFontCharset[parameter])
		}
	case "deff":
		p.defaultFont, p.font = parameter, parameter
	case "plain":
		p.flushText()
		p.font = p.defaultFont
	case "f":
		p.flushText()
		p.font = parameter
	}
}

func (p *rtfParser) addCodeUnit(unit rune) {
	const firstLowSurrogate = 0xdc00
	switch p.skippedCount = p.fallbackCount; {
	case !utf16.IsSurrogate(unit):
		p.addText(string(unit))
	case unit < firstLowSurrogate:
		p.highSurrogate = unit
	default:
		p.addText(string(utf16.DecodeRune(p.highSurrogate, unit)))
	}
}

var (
	codePagesByFontCharset = map[int]int{
		77: 10000, 128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250,
	}
	charsetsByCodePage = map[int]string{866: "ibm866", 932: "shift_jis", 936: "gbk", 949: "euc-kr", 950: "big5", 10000: "macintosh", 65001: "utf-8"}
)

// findEncoding returns nil for an unknown Windows code page.
func findEncoding(codePage int) encoding.Encoding {
	name, isListed := charsetsByCodePage[codePage]
	if !isListed {
		name = "windows-" + strconv.Itoa(codePage)
	}
	found, _ := htmlindex.Get(name)
	return found
}
