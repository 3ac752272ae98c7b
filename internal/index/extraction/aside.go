package extraction

import (
	"bytes"
	"io"
)

// asideStack holds the text of comments, notes and text boxes. Files store such an aside at its anchor, within a
// sentence or a word. It is written after the main text, so that a phrase matches across the anchor.
type asideStack struct {
	open   []*bytes.Buffer
	closed bytes.Buffer
}

// getWriter returns the innermost open aside, or the output.
func (e *extractor) getWriter() io.Writer {
	if count := len(e.asides.open); count > 0 {
		return e.asides.open[count-1]
	}
	return e.output
}

func (e *extractor) openAside() {
	if len(e.asides.open) >= maxNestingDepth {
		e.err = TooLarge
		return
	}
	e.asides.open = append(e.asides.open, &bytes.Buffer{})
}

// closeAside does nothing if no aside is open.
func (e *extractor) closeAside() {
	last := len(e.asides.open) - 1
	if last < 0 {
		return
	}
	if text := e.asides.open[last].Bytes(); len(text) > 0 {
		e.asides.closed.WriteByte('\n')
		e.asides.closed.Write(text)
	}
	e.asides.open = e.asides.open[:last]
}

func (e *extractor) writeAside(text []byte) {
	e.openAside()
	e.writeBytes(text)
	e.closeAside()
}

// flushAsides closes and writes all asides. Their text has been charged to the budget.
func (e *extractor) flushAsides() {
	for len(e.asides.open) > 0 {
		e.closeAside()
	}
	if e.err == nil && e.asides.closed.Len() > 0 {
		_, e.err = e.asides.closed.WriteTo(e.output)
		e.writeBreak()
	}
}
