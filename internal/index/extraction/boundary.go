package extraction

import (
	"bytes"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// An ambiguous boundary lies between two adjacent letters or digits that may or may not form one word, as before a superscript.
// The text keeps it, and the tokenizer gives the terms of both readings.
const (
	separatingBoundary = string(analysis.SeparatingBoundary)
	joiningBoundary    = string(analysis.JoiningBoundary)
	boundaryMarkers    = separatingBoundary + joiningBoundary
)

const (
	// maxTrackedBytes bounds visibleReading.markedText between two writes.
	maxTrackedBytes = 16 << 10
	// retainedBytes is the end of markedText that remains at that limit, as context for a later omission.
	retainedBytes = 1 << 10
)

var (
	firstReadingReplacer = strings.NewReplacer(separatingBoundary, " ", joiningBoundary, "")
	// ordinalSuffix omits those of one letter, which are also footnote marks.
	ordinalSuffix = regexp.MustCompile(`^(?i:st|nd|rd|th|er|[eè]?re|i?[eè]me|n?de|s?te)(\PL|$)`)
)

// textPosition is the position of a run of text relative to its line.
type textPosition uint8

const (
	positionBaseline textPosition = iota
	positionLowered
	positionRaised
	positionHidden
)

// getPositionBoundary returns the boundary between two runs, or "". A subscript usually belongs to its word, as in a chemical formula.
func getPositionBoundary(previous, next textPosition) string {
	switch {
	case previous == next:
		return ""
	case max(previous, next) == positionLowered:
		return joiningBoundary
	}
	return separatingBoundary
}

// boundaryWriter writes text with ambiguous boundaries. Its user calls endWord wherever it ends a word by other means than writeText,
// and flushReadings at the end of a phrase.
type boundaryWriter struct {
	boundaryState
	// outerStates has the state at the anchor of each open aside.
	outerStates []boundaryState
}

type boundaryState struct {
	// lastCharacter is that of the current word, or 0.
	lastCharacter   rune
	pendingBoundary string
	position        textPosition
	visible         visibleReading
}

// markBoundary applies to the start of the next text. A separating boundary overrides a joining one.
func (w *boundaryWriter) markBoundary(boundary string) {
	if boundary != "" && w.pendingBoundary != separatingBoundary {
		w.pendingBoundary = boundary
	}
}

// writeRun is writeText with a boundary at each change of position.
func (w *boundaryWriter) writeRun(e *extractor, text []byte, position textPosition) {
	if len(text) > 0 {
		w.markBoundary(getPositionBoundary(w.position, position))
		w.position = position
		if w.writeText(e, text); position == positionHidden {
			w.visible.omitText()
		} else {
			w.visible.addRun(e, text, position)
		}
	}
}

func isWordPart(character rune) bool { return unicode.In(character, unicode.L, unicode.M, unicode.N) }

func (w *boundaryWriter) writeText(e *extractor, text []byte) {
	if len(text) == 0 {
		return
	}
	// A combining mark always belongs to the preceding character.
	if next, _ := utf8.DecodeRune(text); w.pendingBoundary != "" && isWordPart(w.lastCharacter) && isWordPart(next) && !unicode.IsMark(next) {
		if unicode.IsDigit(w.lastCharacter) && ordinalSuffix.Match(text) {
			w.pendingBoundary = joiningBoundary
		}
		e.writeString(w.pendingBoundary)
	}
	e.writeBytes(text)
	w.lastCharacter, _ = utf8.DecodeLastRune(text)
	w.pendingBoundary = ""
}

// findWordStart returns the offset after the last ASCII white space in the retainedBytes before limit, or else the start of the character at limit.
func findWordStart(text []byte, limit int) int {
	if index := bytes.LastIndexAny(text[limit-retainedBytes:limit], " \t\r\n"); index >= 0 {
		return limit - retainedBytes + index + 1
	}
	for minOffset := limit - utf8.UTFMax; limit > minOffset && !utf8.RuneStart(text[limit]); {
		limit--
	}
	return limit
}

// flushReadings ends the word, and writes the visible reading so far as an aside.
func (w *boundaryWriter) flushReadings(e *extractor) {
	w.endWord()
	w.flushVisibleReading(e)
}

func (w *boundaryWriter) flushVisibleReading(e *extractor) {
	w.visible.flushText(e, len(w.visible.markedText))
}

// endWord is flushReadings, except that the visible reading continues.
func (w *boundaryWriter) endWord() {
	w.visible.addBreak()
	w.lastCharacter, w.pendingBoundary = 0, ""
}

// openAside opens an aside of e, whose anchor may lie within a word or a phrase.
func (w *boundaryWriter) openAside(e *extractor, kind asideKind) {
	if e.openAside(kind); e.err == nil {
		w.outerStates, w.boundaryState = append(w.outerStates, w.boundaryState), boundaryState{}
	}
}

// closeAside closes an aside of e, and continues the text at its anchor.
func (w *boundaryWriter) closeAside(e *extractor) {
	w.flushReadings(e)
	e.closeAside()
	if last := len(w.outerStates) - 1; last >= 0 {
		w.boundaryState, w.outerStates = w.outerStates[last], w.outerStates[:last]
	}
}

// writeMarkedText writes text, which contains its boundaries, without those that lie outside a word.
func (e *extractor) writeMarkedText(text []byte) {
	if !hasBoundary(text) {
		e.writeBytes(text)
		return
	}
	var writer boundaryWriter
	for index := bytes.IndexAny(text, boundaryMarkers); index >= 0 && e.err == nil; index = bytes.IndexAny(text, boundaryMarkers) {
		end := index + len(joiningBoundary)
		writer.writeText(e, text[:index])
		writer.markBoundary(string(text[index:end]))
		text = text[end:]
	}
	writer.writeText(e, text)
	writer.flushReadings(e)
}

func hasBoundary(text []byte) bool {
	return bytes.Contains(text, []byte(separatingBoundary)) || bytes.Contains(text, []byte(joiningBoundary))
}
