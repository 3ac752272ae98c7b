package extraction

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	maxFontCount = 1 << 16
	utf8CodePage = 65001
)

// rtfGroup is the state that a closing brace restores.
type rtfGroup struct {
	isHidden bool
	// isDeleted is set within a deleted revision.
	isDeleted bool
	// isInstruction is set within a field instruction or a shape property, whose text goes to rtfParser.instruction.
	isInstruction bool
	// isShapeFallback is set where a shape is repeated for older readers.
	isShapeFallback bool
	// isMetafile is set in a WMF or EMF picture before its data.
	isMetafile bool
	// asideCount is the number of open asides.
	asideCount int
	font       int
	position   textPosition
	// fallbackCount is the number of characters after a \u that repeat it in the code page.
	fallbackCount int
}

type rtfParser struct {
	*extractor
	input []byte
	rtfGroup
	outerGroups []rtfGroup

	documentEncoding encoding.Encoding
	// hasDeclaredEncoding applies documentEncoding to the fonts of the ANSI character set.
	hasDeclaredEncoding bool
	fontEncodings       map[int]encoding.Encoding
	defaultFont         int
	// undecoded holds text in the encoding of the current font.
	undecoded     []byte
	skippedCount  int
	highSurrogate rune
	instruction   []byte
	boundaries    boundaryWriter
	// isDropCap is set in a paragraph that holds only the start of the next one.
	isDropCap bool
}

// extractRTF takes charset as the default code page, or if it is UTF-8, as the encoding of the unescaped bytes above 0x7f.
// If it is empty, a body with such bytes is written in two readings:
// the code page, as the format specifies, and UTF-8, which editors and templates insert.
func (e *extractor) extractRTF(body []byte, charset string) SkipReason {
	body, charset = applyByteOrderMark(body, charset)
	reason, hasUnescapedText := e.parseRTF(body, charset)
	if reason == "" && hasUnescapedText && charset == "" {
		e.writeAlternativeReading(func() { _, _ = e.parseRTF(body, analysis.DefaultCharset) })
	}
	return reason
}

func (e *extractor) parseRTF(body []byte, charset string) (reason SkipReason, hasUnescapedText bool) {
	p := rtfParser{extractor: e, input: body, rtfGroup: rtfGroup{fallbackCount: 1}, documentEncoding: charmap.Windows1252, fontEncodings: map[int]encoding.Encoding{}}
	isUTF8 := charset == analysis.DefaultCharset
	if declared, err := htmlindex.Get(charset); err == nil && !isUTF8 {
		p.documentEncoding, p.hasDeclaredEncoding = declared, true
	}
	replacement := "\ufffd"
	if e.isAlternativeReading {
		replacement = " " // The first reading has decoded invalid UTF-8.
	}
	for reason = Damaged; len(p.input) > 0 && e.err == nil; {
		if p.input[0] >= utf8.RuneSelf && p.skippedCount <= 0 && !p.isHidden {
			if hasUnescapedText = true; isUTF8 {
				p.addText(string(bytes.ToValidUTF8(p.takeWhile(func(_ int, value byte) bool { return value >= utf8.RuneSelf }), []byte(replacement))))
				continue
			}
		}
		if p.isMetafile && unicode.Is(unicode.ASCII_Hex_Digit, rune(p.input[0])) {
			p.checkHexadecimalMetafile()
			continue
		}
		switch value := p.takeBytes(1)[0]; value {
		case '{':
			if p.outerGroups = append(p.outerGroups, p.rtfGroup); len(p.outerGroups) > maxNestingDepth {
				return TooLarge, false
			}
		case '}':
			p.flushText()
			if last := len(p.outerGroups) - 1; last >= 0 {
				p.rtfGroup, p.outerGroups, p.skippedCount = p.outerGroups[last], p.outerGroups[:last], 0
			}
			if !p.isInstruction {
				p.flushInstruction()
			}
			for len(p.asides.open) > p.asideCount {
				p.boundaries.closeAside(e)
			}
			// Text continues after the outermost group in concatenated files, and after an unescaped brace.
			if len(p.outerGroups) == 0 {
				reason = ""
				p.boundaries.flushReadings(e)
				e.writeBreak()
			}
		case '\\':
			p.parseControl()
		case '\r', '\n':
		default:
			p.addByte(value)
		}
	}
	p.flushText()
	p.boundaries.flushReadings(e)
	p.writeBreak()
	p.flushAsides()
	return reason, hasUnescapedText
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
	} else if !p.isHidden && !p.isDeleted {
		p.undecoded = append(p.undecoded, value)
	}
}

func (p *rtfParser) addText(text string) {
	if p.flushText(); !p.isHidden && !p.isDeleted {
		p.writeGroupText([]byte(text))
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
	p.writeGroupText(text)
	p.undecoded = p.undecoded[:0]
}

// textDestinations are the optional destinations that hold text of the document.
var textDestinations = [][]byte{
	[]byte(`\footnote`), []byte(`\shpinst`), []byte(`\annotation`), []byte(`\fldinst`), []byte(`\do\`),
	[]byte(`\moMath`), []byte(`\formfield`), []byte(`\ffl `), []byte(`\ud{`), []byte(`\ud `), []byte(`\ud\`), []byte(`\shptxt`), []byte(`\dptxbxtext`),
}

// parseControl consumes what follows a backslash.
func (p *rtfParser) parseControl() {
	if word := p.takeWhile(func(_ int, value byte) bool { return (value|0x20)-'a' < 26 }); len(word) > 0 {
		var parameter int
		if digits := p.takeWhile(func(index int, value byte) bool { return value-'0' < 10 || index == 0 && value == '-' }); len(digits) > 0 {
			parameter, _ = strconv.Atoi(string(digits))
		} else if slices.Contains([]string{"deleted", "v", "up", "dn", "super", "sub"}, string(word)) {
			parameter = 1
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
		p.isMetafile = false
		p.isHidden = p.isHidden || !slices.ContainsFunc(textDestinations, func(word []byte) bool { return bytes.HasPrefix(p.input, word) })
	case "~", "\r", "\n":
		p.addText(" ")
	case "_":
		p.addText("-")
	}
}

func (p *rtfParser) applyControlWord(word []byte, parameter int) {
	switch string(word) {
	case "dropcapli", "dropcapt":
		p.isDropCap = parameter > 0 && !p.isHidden
	case "par":
		if p.flushText(); p.isDropCap {
			p.isDropCap = false
			p.boundaries.markBoundary(joiningBoundary)
		} else {
			p.addText("\n")
		}
	case "super", "sub", "nosupersub", "up", "dn", "v":
		p.flushText()
		p.applyPosition(string(word), parameter)
	case "line", "tab", "cell", "nestcell", "row", "page", "sect", "column", "emspace", "enspace", "bullet", "qmspace",
		"mmath", "me", "mnum", "mden", "msub", "msup":
		p.addText("\n")
	case "footnote", "annotation", "shptxt", "dptxbxtext", "header", "headerl", "headerr", "headerf", "footer", "footerl", "footerr", "footerf":
		if p.flushText(); string(word) != "annotation" { // Only a comment is invisible at its anchor.
			p.addText("\n")
		}
		kind := asideSeparate
		if string(word) == "shptxt" || string(word) == "dptxbxtext" {
			kind = asideFrame
		}
		p.boundaries.openAside(p.extractor, kind)
		p.asideCount = len(p.asides.open)
	case "deleted":
		p.isDeleted = parameter != 0
	case "emdash", "endash":
		p.addText("–")
	case "lquote", "rquote":
		p.addText("'")
	case "ldblquote", "rdblquote":
		p.addText(`"`)
	case "fonttbl", "colortbl", "stylesheet", "info", "pict", "listtable", "listoverridetable":
		p.isHidden = true
	case "objdata":
		p.isHidden, p.isPartial = true, true
	case "wmetafile", "emfblip":
		p.isMetafile = true
	case "ud":
		p.addText("\n") // It repeats the preceding text, with the characters that the code page lacks.
	case "ffl":
		p.flushText()
		p.boundaries.openAside(p.extractor, asideSeparate)
		p.asideCount, p.isInstruction = len(p.asides.open), false
	case "fldinst", "sp":
		p.flushText()
		p.isInstruction = true
	case "shprslt":
		p.isShapeFallback = true
	case "do":
		p.isHidden = p.isHidden || p.isShapeFallback
	case "bin":
		if data := p.takeBytes(parameter); p.isMetafile {
			p.checkMetafile(bytes.NewReader(data))
		}
	case "uc":
		p.fallbackCount = parameter
	case "u":
		p.addCodeUnit(rune(uint16(parameter)))
	case "ansicpg":
		if declared := findEncoding(parameter); declared != nil {
			p.documentEncoding, p.hasDeclaredEncoding = declared, parameter == utf8CodePage
		}
	case "mac", "pc", "pca":
		p.documentEncoding = findEncoding(map[string]int{"mac": 10000, "pc": 437, "pca": 850}[string(word)])
	case "fcharset":
		if len(p.fontEncodings) < maxFontCount && (parameter != 0 || !p.hasDeclaredEncoding) {
			p.fontEncodings[p.font] = findEncoding(codePagesByFontCharset[parameter])
		}
	case "deff":
		p.defaultFont, p.font = parameter, parameter
	case "plain":
		p.flushText()
		p.font, p.isDeleted, p.position = p.defaultFont, false, positionBaseline
	case "f":
		p.flushText()
		p.font = parameter
	}
}

var positionsByControlWord = map[string]textPosition{"super": positionRaised, "up": positionRaised, "sub": positionLowered, "dn": positionLowered, "v": positionHidden}

// applyPosition takes a parameter of 0 as the end of the position that word selects.
func (p *rtfParser) applyPosition(word string, parameter int) {
	if position := positionsByControlWord[word]; parameter != 0 || word == "nosupersub" {
		p.position = position
	} else if p.position == position {
		p.position = positionBaseline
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
		0: 1252, 77: 10000, 128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250,
	}
	charsetsByCodePage = map[int]string{866: "ibm866", 932: "shift_jis", 936: "gbk", 949: "euc-kr", 950: "big5", 10000: "macintosh", utf8CodePage: "utf-8"}
)

// findEncoding returns nil for an unknown Windows code page.
func findEncoding(codePage int) encoding.Encoding {
	switch codePage {
	case 437:
		return charmap.CodePage437
	case 850:
		return charmap.CodePage850
	}
	name, isListed := charsetsByCodePage[codePage]
	if !isListed {
		name = "windows-" + strconv.Itoa(codePage)
	}
	found, _ := htmlindex.Get(name)
	return found
}
