package extraction

import (
	"bytes"

	"golang.org/x/text/transform"
)

// visibleReading collects the text of a boundaryWriter without its hidden runs and color codes, which may lie within a word or a phrase.
type visibleReading struct {
	// markedText is the text since the last flush, with its boundaries.
	markedText []byte
	position   textPosition
	// omissionEnd is the offset in markedText of the last omission, or 0. isAfterOmission is set if one follows markedText.
	omissionEnd     int
	isAfterOmission bool
}

func (r *visibleReading) omitText() { r.isAfterOmission = len(r.markedText) > 0 }

func (r *visibleReading) addRun(e *extractor, text []byte, position textPosition) {
	if r.isAfterOmission {
		r.omissionEnd, r.isAfterOmission = len(r.markedText), false
	}
	r.markedText = append(r.markedText, getPositionBoundary(r.position, position)...)
	r.position = position
	for len(text) > 0 {
		byteCount := min(len(text), maxTrackedBytes)
		if r.markedText, text = append(r.markedText, text[:byteCount]...), text[byteCount:]; len(r.markedText) > maxTrackedBytes {
			r.flushText(e, findWordStart(r.markedText, len(r.markedText)-retainedBytes))
		}
	}
}

// addTerminalText adds text as a terminal displays it.
func (r *visibleReading) addTerminalText(e *extractor, text []byte) {
	if findTerminalControl(text) < len(text) {
		text, _, _ = transform.Bytes(terminalDecoder{}, text) // The decoder accepts any input.
		r.omissionEnd, r.isAfterOmission = len(r.markedText)+len(text), false
	}
	r.addRun(e, text, positionBaseline)
}

// flushText writes the first byteCount bytes of the reading, if it differs from the main text.
func (r *visibleReading) flushText(e *extractor, byteCount int) {
	if text := r.markedText[:byteCount]; r.omissionEnd > 0 && len(bytes.TrimSpace(text)) > 0 && e.acceptsReadings() {
		e.openAside(asideSeparate)
		e.writeAlternativeReading(func() { e.writeMarkedText(text) })
		e.closeAside()
	}
	r.markedText, r.omissionEnd = r.markedText[:copy(r.markedText, r.markedText[byteCount:])], max(0, r.omissionEnd-byteCount)
}
