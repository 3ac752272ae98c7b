package textquery

import (
	"io"
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	// MaxSnippetScanBytes bounds what BuildSnippet reads.
	MaxSnippetScanBytes = 1 << 20
	// snippetBytes bounds the text of a snippet, of which contextBytes precede the first match.
	snippetBytes = 240
	contextBytes = 60
)

// Snippet is an excerpt of a body.
type Snippet struct {
	// Text is valid UTF-8 without control characters. It is not escaped for any markup.
	Text string
	// Highlights holds the byte ranges of Text that match, ascending and disjoint.
	Highlights [][2]int
}

// span is an occurrence of a scoring clause in the text of a batch.
type span struct {
	start, end, clauseIndex int
	// termEnds has the end of each of its terms.
	termEnds []int
}

// BuildSnippet returns an excerpt around an occurrence of the scoring clauses in the first
// MaxSnippetScanBytes of body, or the start of the body if there is none. It stops reading at the
// first batch of tokens with an occurrence.
func (q *Query) BuildSnippet(body io.Reader, contentType string) (Snippet, error) {
	var snippet Snippet
	err := new(analysis.Tokenizer).Tokenize(io.LimitReader(body, MaxSnippetScanBytes), contentType, func(batch *analysis.Batch) bool {
		spans := q.findSpans(batch)
		if len(spans) > 0 || snippet.Text == "" {
			snippet = renderSnippet(batch, spans[chooseFirstSpan(spans):])
		}
		return len(spans) == 0 && len(q.scoringClauses) > 0
	})
	if err != nil {
		return Snippet{}, err
	}
	return snippet, nil
}

// findSpans returns the occurrences in order of their starts, up to a bound.
func (q *Query) findSpans(batch *analysis.Batch) []span {
	const maxSpanCount = 1024
	var spans []span
	terms := getBatchTerms(batch)
	for index := 0; index < len(batch.Tokens) && len(spans) < maxSpanCount; index++ {
		for clauseIndex, c := range q.scoringClauses {
			if indexes := terms.findOccurrence(c, index); indexes != nil {
				found := span{start: int(batch.Tokens[indexes[0]].Start), end: int(batch.Tokens[index].End), clauseIndex: clauseIndex}
				for _, termIndex := range indexes {
					found.termEnds = append(found.termEnds, int(batch.Tokens[termIndex].End))
				}
				spans = append(spans, found)
			}
		}
	}
	slices.SortStableFunc(spans, func(a, b span) int { return a.start - b.start })
	return spans
}

// separatesWords reads the boundary at offset as the first span that contains it does, or else by its kind.
func separatesWords(boundary rune, offset int, spans []span) bool {
	if index := slices.IndexFunc(spans, func(s span) bool { return s.start < offset && offset < s.end }); index >= 0 {
		return slices.Contains(spans[index].termEnds, offset)
	}
	return boundary == analysis.SeparatingBoundary
}

// chooseFirstSpan returns the index of the first span whose excerpt has the most distinct clauses.
func chooseFirstSpan(spans []span) int {
	bestIndex, bestCount := 0, 0
	for index, first := range spans {
		var clauses uint64
		for _, other := range spans[index:] {
			if other.start >= first.start+snippetBytes-contextBytes {
				break
			}
			clauses |= 1 << other.clauseIndex
		}
		if count := bits.OnesCount64(clauses); count > bestCount {
			bestIndex, bestCount = index, count
		}
	}
	return bestIndex
}

// findExcerpt returns a range of the text around anchor that does not split words, if possible.
func findExcerpt(batch *analysis.Batch, anchor int) (start, end int) {
	start = max(0, anchor-contextBytes)
	for start < anchor && !utf8.RuneStart(batch.Text[start]) {
		start++
	}
	end = min(len(batch.Text), start+snippetBytes)
	for end < len(batch.Text) && !utf8.RuneStart(batch.Text[end]) {
		end--
	}
	for _, token := range batch.Tokens {
		tokenStart, tokenEnd := int(token.Start), int(token.End)
		if tokenStart < start && start < tokenEnd {
			start = tokenEnd
		}
		if tokenEnd > end {
			if anchor < tokenStart && tokenStart < end {
				end = tokenStart
			}
			break
		}
	}
	return start, end
}

// renderSnippet starts shortly before spans[0], and replaces each run of white space and control
// characters by one space.
func renderSnippet(batch *analysis.Batch, spans []span) Snippet {
	anchor := 0
	if len(spans) > 0 {
		anchor = spans[0].start
	}
	start, end := findExcerpt(batch, anchor)
	// The decoder appends U+FFFD to a text whose code page it has guessed.
	excerpt := strings.TrimSuffix(string(batch.Text[start:end]), "\ufffd")
	var text []byte
	var highlights [][2]int
	isSpacePending, highlightEnd, allSpans := false, -1, spans
	for index, character := range excerpt {
		offset := start + index
		if analysis.IsBoundary(character) {
			isSpacePending = isSpacePending || len(text) > 0 && separatesWords(character, offset, allSpans)
			continue
		}
		if unicode.IsSpace(character) || unicode.IsControl(character) || character == analysis.PhraseBreak {
			isSpacePending = len(text) > 0
			continue
		}
		if isSpacePending {
			text, isSpacePending = append(text, ' '), false
		}
		for ; len(spans) > 0 && spans[0].start <= offset; spans = spans[1:] {
			if offset > highlightEnd {
				highlights = append(highlights, [2]int{len(text), len(text)})
			}
			highlightEnd = max(highlightEnd, spans[0].end)
		}
		if text = utf8.AppendRune(text, character); offset < highlightEnd {
			highlights[len(highlights)-1][1] = len(text)
		}
	}
	return Snippet{Text: string(text), Highlights: highlights}
}
