package extraction

import (
	"bytes"
	"regexp"
)

// maxInstructionBytes exceeds the length of any WordArt text or phonetic guide.
const maxInstructionBytes = 64 << 10

// rubyField matches the field that puts a phonetic guide above its base text, which is the submatch.
var rubyField = regexp.MustCompile(`^\s*EQ\s.*\\s\\(?:up|do)\s*\d+\(.*?\)[,;](.*)\)`)

func (p *rtfParser) writeGroupText(text []byte) {
	if p.isInstruction {
		p.instruction = append(p.instruction, text[:min(len(text), maxInstructionBytes-len(p.instruction))]...)
	} else {
		p.writeBytes(text)
	}
}

// flushInstruction writes the displayed text of a complete instruction: WordArt, or the base of a phonetic guide.
func (p *rtfParser) flushInstruction() {
	if text, isWordArt := bytes.CutPrefix(p.instruction, []byte("gtextUNICODE")); isWordArt {
		p.writeBreak()
		p.writeAside(text)
	} else if match := rubyField.FindSubmatch(p.instruction); match != nil {
		p.writeBytes(match[1])
	}
	p.instruction = p.instruction[:0]
}
