package extraction

import (
	"bytes"
	"io"
	"unicode"
)

// asideKind decides whether a phrase continues from one aside into the next.
type asideKind uint8

const (
	// asideSeparate shares no phrase with other text.
	asideSeparate asideKind = iota
	// asideFrame continues the previous frame, unless main text lies between them. Frames hold all text of a slide or a drawing.
	asideFrame
	// asideParallel belongs to one run of the main text, as a phonetic guide or a displayed number does. It continues that of the previous run.
	asideParallel
)

// asideChunkBytes is the size from which closed asides move to a chunk. One growing buffer would take up to three times their size.
const asideChunkBytes = 1 << 20

type openAside struct {
	bytes.Buffer
	kind asideKind
}

// asideStack holds the text of comments, notes and text boxes. Files store such an aside at its anchor, within a
// sentence or a word. It is written after the main text, so that a phrase matches across the anchor.
type asideStack struct {
	open []*openAside
	// The closed asides are closedChunks and then closed, which has at least the last one.
	closedChunks [][]byte
	closed       bytes.Buffer
	// lastKind is that of the last aside in closed. runCount counts the writes of main text since then, that have a term.
	lastKind asideKind
	runCount int
}

func mayStartTerm(character rune) bool {
	return !unicode.IsSpace(character) && !unicode.IsPunct(character)
}

// prepareWriter returns the innermost open aside, or the output after a pending phrase break. hasTerm describes the text to write.
func (e *extractor) prepareWriter(hasTerm bool) io.Writer {
	if count := len(e.asides.open); count > 0 {
		return e.asides.open[count-1]
	}
	if hasTerm {
		if e.isPhraseEnded && e.hasOutput {
			_, _ = e.output.WriteString(phraseBreakText) // The next write returns the same error.
		}
		e.isPhraseEnded, e.hasOutput = false, true
		e.asides.runCount++
	}
	return e.output
}

// endPhrase prevents a phrase from matching across this point of the main text, and across the asides before and after it.
func (e *extractor) endPhrase() {
	if len(e.asides.open) == 0 {
		e.isPhraseEnded, e.asides.lastKind = true, asideSeparate
	}
}

func (e *extractor) openAside(kind asideKind) {
	if len(e.asides.open) >= maxNestingDepth {
		e.err = TooLarge
		return
	}
	e.asides.open = append(e.asides.open, &openAside{kind: kind})
}

// closeAside does nothing if no aside is open.
func (e *extractor) closeAside() {
	stack := &e.asides
	last := len(stack.open) - 1
	if last < 0 {
		return
	}
	aside := stack.open[last]
	stack.open = stack.open[:last]
	if len(bytes.TrimSpace(aside.Bytes())) == 0 {
		return
	}
	continuesPhrase := aside.kind == stack.lastKind && (aside.kind == asideFrame && stack.runCount == 0 || aside.kind == asideParallel && stack.runCount <= 1)
	if continuesPhrase || stack.closed.Len() == 0 {
		stack.closed.WriteByte('\n')
	} else {
		stack.closed.WriteString(phraseBreakText)
	}
	if stack.closed.Len() >= asideChunkBytes {
		stack.closedChunks = append(stack.closedChunks, bytes.Clone(stack.closed.Bytes()))
		stack.closed.Reset()
	}
	stack.closed.Write(aside.Bytes())
	stack.lastKind, stack.runCount = aside.kind, 0
}

func (e *extractor) writeAside(kind asideKind, text []byte) {
	e.openAside(kind)
	e.writeBytes(text)
	e.closeAside()
}

// writeSeparateReading writes text as an alternative reading that shares no phrase with other text.
func (e *extractor) writeSeparateReading(text string) {
	e.openAside(asideSeparate)
	e.writeAlternativeReading(func() {
		if e.readingBreakBytes -= len(phraseBreakText); e.readingBreakBytes < 0 {
			e.chargeBytes(&e.budget.textBytes, len(phraseBreakText))
		}
		e.writeString(text)
	})
	e.closeAside()
}

// acceptsReadings reports whether the budget for alternative readings remains.
func (e *extractor) acceptsReadings() bool { return e.err == nil && e.alternativeTextBytes >= 0 }

// flushAsides closes and writes all asides. Their text has been charged to the budget.
func (e *extractor) flushAsides() {
	for len(e.asides.open) > 0 {
		e.closeAside()
	}
	if e.err == nil && e.asides.closed.Len() > 0 {
		e.endPhrase()
		output := e.prepareWriter(true)
		for _, chunk := range e.asides.closedChunks {
			_, _ = output.Write(chunk) // The next write returns the same error.
		}
		e.asides.closedChunks = nil
		_, e.err = e.asides.closed.WriteTo(output)
		e.writeBreak()
		e.endPhrase()
	}
}
