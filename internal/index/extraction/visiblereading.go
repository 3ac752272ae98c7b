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
	// omissionStart is the offset of the first omission, if omissionEnd is not 0.
	omissionStart int
}

func (r *visibleReading) omitText() { r.isAfterOmission = len(r.markedText) > 0 }

// recordOmission marks the end of markedText, and the byteCount bytes that will follow it.
func (r *visibleReading) recordOmission(byteCount int) {
	if r.omissionEnd == 0 {
		r.omissionStart = len(r.markedText)
	}
	r.omissionEnd, r.isAfterOmission = len(r.markedText)+byteCount, false
}

// addBreak ends a word, but not a phrase.
func (r *visibleReading) addBreak() {
	if length := len(r.markedText); length > 0 && r.markedText[length-1] != '\n' {
		r.markedText = append(r.markedText, '\n')
	}
}

func (r *visibleReading) addRun(e *extractor, text []byte, position textPosition) {
	if r.isAfterOmission {
		r.recordOmission(0)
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
		r.recordOmission(len(text))
	}
	r.addRun(e, text, positionBaseline)
}

// flushText writes the passage around the omissions, and removes the first byteCount bytes of the reading.
func (r *visibleReading) flushText(e *extractor, byteCount int) {
	text := r.markedText
	// The last word of an unfinished text may be incomplete.
	if limit := min(len(text)-1, r.omissionEnd+2*retainedBytes); byteCount < len(text) || limit < len(text)-1 {
		text = text[:findWordStart(text, limit)]
	}
	if limit := min(len(text), r.omissionStart) - retainedBytes; limit >= retainedBytes {
		text = text[findWordStart(text, limit):]
	}
	if r.omissionEnd > 0 && len(bytes.TrimSpace(text)) > 0 && e.acceptsReadings() {
		e.openAside(asideSeparate)
		e.writeAlternativeReading(func() { e.writeMarkedText(text) })
		e.closeAside()
	}
	r.markedText, r.omissionEnd = r.markedText[:copy(r.markedText, r.markedText[byteCount:])], max(0, r.omissionEnd-byteCount)
	r.omissionStart = max(0, r.omissionStart-byteCount)
}
