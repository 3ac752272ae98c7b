package extraction

import (
	"bytes"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	// maxControlSequenceBytes is sufficient for a hyperlink, and fits in the buffer of a transform.Reader.
	maxControlSequenceBytes = 2 << 10
	// maxOverstrikeBytes is the length of two characters and the backspace between them.
	maxOverstrikeBytes = 2*utf8.UTFMax + 1
)

// controlSequence matches, as ECMA-48 defines them, a control sequence with its final byte as the submatch, an operating
// system command, the selection of ASCII or line drawing, and the commands of one character that programs write to a log.
var controlSequence = regexp.MustCompile(`^\x1b(?:\[[0-?]*[ -/]*([@-~])|\][^\a\x1b\n]*(?:\a|\x1b\\)|[()][B0]|[78=>DEMc])`)

// terminalDecoder is a transform.Transformer from UTF-8 to UTF-8, which leaves the words that a terminal displays. It removes
// the control sequences that do not move the cursor, and the overstrikes that format manual pages. Other sequences become a space.
type terminalDecoder struct{ transform.NopResetter }

func (terminalDecoder) Transform(output, input []byte, isAtEOF bool) (outputCount, inputCount int, err error) {
	for inputCount < len(input) {
		rest := input[inputCount:]
		// The last character before a control character may be overstruck.
		literalBytes := findTerminalControl(rest) - utf8.UTFMax
		switch {
		case outputCount == len(output):
			return outputCount, inputCount, transform.ErrShortDst
		case literalBytes > 0:
			byteCount := copy(output[outputCount:], rest[:literalBytes])
			outputCount, inputCount = outputCount+byteCount, inputCount+byteCount
			continue
		case !isAtEOF && (len(rest) < maxOverstrikeBytes || rest[0] == '\x1b' && len(rest) < maxControlSequenceBytes):
			return outputCount, inputCount, transform.ErrShortSrc
		}
		replacement, byteCount := decodeTerminalControl(rest)
		outputCount, inputCount = outputCount+copy(output[outputCount:], replacement), inputCount+byteCount
	}
	return outputCount, inputCount, nil
}

// findTerminalControl returns the offset of the first escape or backspace character, or len(text).
func findTerminalControl(text []byte) int {
	for _, value := range []byte("\x1b\b") {
		if index := bytes.IndexByte(text, value); index >= 0 {
			text = text[:index]
		}
	}
	return len(text)
}

// decodeTerminalControl returns at most one byte that replaces the first byteCount bytes of text.
func decodeTerminalControl(text []byte) (replacement []byte, byteCount int) {
	if text[0] == '\x1b' {
		match := controlSequence.FindSubmatch(text[:min(len(text), maxControlSequenceBytes)])
		switch {
		case match == nil:
			return text[:1], 1
		case bytes.ContainsAny(match[1], "mKhl"), bytes.ContainsAny(text[1:2], "]()"):
			return nil, len(match[0])
		}
		return []byte(" "), len(match[0])
	}
	first, firstBytes := utf8.DecodeRune(text)
	if rest, hasBackspace := bytes.CutPrefix(text[firstBytes:], []byte("\b")); hasBackspace && first != utf8.RuneError {
		if second, _ := utf8.DecodeRune(rest); first == '_' || first == second {
			return nil, firstBytes + 1
		}
	}
	return text[:1], 1
}
