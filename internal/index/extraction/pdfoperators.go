package extraction

import "strings"

// zeroedRange is half of a disk sector, since a sector may span the boundary of a stream.
var zeroedRange = make([]byte, 256)

type operatorState int

const (
	inToken operatorState = iota
	inName
	inString
	inStringEscape
	inComment
	inInlineImage
)

// operatorVerifier checks the syntax of the page content, character map or object that is written to it.
// Without a checksum, that is the only evidence of damage.
type operatorVerifier struct {
	state operatorState
	// token holds the start of the current operator or number, or the end of the data of an inline image.
	token            []byte
	stringDepth      int
	zeroCount        int
	hasStringOperand bool
	// hasBinaryData is set by a zeroedRange, or a byte that no token may have. hasSyntaxError is set by a misplaced token.
	hasBinaryData, hasSyntaxError bool
	// selectsFont is set by a Tf operator that precedes every error.
	selectsFont bool
}

func isPDFWhitespace(value byte) bool {
	return strings.IndexByte(" \n\r\t\f\x00", value) >= 0
}

func (o *operatorVerifier) Write(data []byte) (int, error) {
	for index := 0; index < len(data) && !o.hasBinaryData; index++ {
		o.consumeByte(data[index])
	}
	return len(data), nil
}

// isMalformed is valid after the last Write.
func (o *operatorVerifier) isMalformed() bool {
	return o.hasBinaryData || o.hasSyntaxError || o.stringDepth > 0
}

func (o *operatorVerifier) consumeByte(value byte) {
	if o.zeroCount++; value != 0 || o.state == inInlineImage {
		o.zeroCount = 0
	}
	o.hasBinaryData = o.zeroCount == len(zeroedRange)
	switch o.state {
	case inToken, inName:
		o.consumeSyntaxByte(value)
	case inString:
		o.consumeStringByte(value)
	case inStringEscape:
		o.state = inString
	case inComment:
		if value == '\n' || value == '\r' {
			o.state = inToken
		}
	case inInlineImage:
		const endBytes = len(" EI")
		if o.token = append(o.token, value); len(o.token) > endBytes {
			if isPDFWhitespace(o.token[0]) && string(o.token[1:endBytes]) == "EI" && isPDFWhitespace(value) {
				o.state, o.token = inToken, o.token[:0]
			} else {
				o.token = append(o.token[:0], o.token[1:]...)
			}
		}
	}
}

func (o *operatorVerifier) consumeStringByte(value byte) {
	switch value {
	case '\\':
		o.state = inStringEscape
	case '(':
		o.stringDepth++
	case ')':
		if o.stringDepth--; o.stringDepth == 0 {
			o.state, o.hasStringOperand = inToken, true
		}
	}
}

func (o *operatorVerifier) consumeSyntaxByte(value byte) {
	const maxTokenBytes = 3
	if !isPDFWhitespace(value) && strings.IndexByte("()<>[]{}/%", value) < 0 {
		if o.state == inToken {
			o.hasBinaryData = value < ' ' || value > '~'
			o.token = append(o.token, value)[:min(len(o.token)+1, maxTokenBytes)]
		}
		return
	}
	if o.endToken(); o.state == inInlineImage {
		return
	}
	switch value {
	case '/':
		o.state = inName
	case '(':
		o.state, o.stringDepth = inString, 1
	case ')':
		o.hasSyntaxError = true
	case '<', '>':
		o.hasStringOperand = value == '>'
	case '%':
		o.state = inComment
	}
}

// endToken accepts unknown operators, as viewers do, unless a short one discards a string.
func (o *operatorVerifier) endToken() {
	token := o.token
	if o.state, o.token = inToken, token[:0]; len(token) == 0 || strings.IndexByte("0123456789+-.", token[0]) >= 0 {
		return
	}
	switch string(token) {
	case "Tj", "TJ", "'", `"`, "DP":
	case "ID":
		o.state = inInlineImage
	default:
		o.hasSyntaxError = o.hasSyntaxError || o.hasStringOperand && len(token) <= len("Tj")
		o.selectsFont = o.selectsFont || string(token) == "Tf" && !o.hasSyntaxError
	}
	o.hasStringOperand = false
}
