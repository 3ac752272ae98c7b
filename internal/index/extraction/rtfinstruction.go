package extraction

import (
	"bytes"
	"regexp"
)

// maxInstructionBytes exceeds the length of any WordArt text or phonetic guide.
const maxInstructionBytes = 64 << 10

var (
	// rubyField matches the field that puts a phonetic guide above its base text. They are the submatches.
	rubyField   = regexp.MustCompile(`^\s*EQ\s.*\\s\\(?:up|do)\s*\d+\((.*?)\)[,;](.*)\)`)
	buttonField = regexp.MustCompile(`(?i)^\s*(?:MACRO|GOTO)BUTTON\s+\S+(.*)`)
)

// writeFieldText writes the displayed text of the fields of Word that have it in their code instead of a result.
func (e *extractor) writeFieldText(code []byte) {
	if match := rubyField.FindSubmatch(code); match != nil {
		e.writeAside(asideParallel, match[1])
		e.writeBytes(match[2])
	} else if match := buttonField.FindSubmatch(code); match != nil {
		e.writeAside(asideSeparate, match[1]) // LibreOffice repeats it as the result.
	}
}

func (p *rtfParser) writeGroupText(text []byte) {
	if p.isInstruction {
		p.instruction = append(p.instruction, text[:min(len(text), maxInstructionBytes-len(p.instruction))]...)
	} else {
		p.boundaries.writeRun(p.extractor, text, p.position)
	}
}

// flushInstruction writes the displayed text of a complete instruction: WordArt or a field.
func (p *rtfParser) flushInstruction() {
	if text, isWordArt := bytes.CutPrefix(p.instruction, []byte("gtextUNICODE")); isWordArt {
		p.writeBreak()
		p.writeAside(asideSeparate, text)
	} else {
		p.writeFieldText(p.instruction)
	}
	p.instruction = p.instruction[:0]
}
