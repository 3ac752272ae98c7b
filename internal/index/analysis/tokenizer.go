package analysis

import (
	"bytes"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
)

const (
	// TermPaddingBytes is the capacity that every slice from Batch.GetTerm has at least, so that
	// its start can be loaded as one machine word.
	TermPaddingBytes = 8
	// windowBytes bounds the text of a Batch. A longer word is split.
	windowBytes = 64 << 10
)

// PhraseBreak is an invisible letter, the Hangul choseong filler. As a word by itself, it occupies one term
// position, so that no phrase matches across it. Snippets show it as white space.
const PhraseBreak = '\u115f'

// Token is one occurrence of a term.
type Token struct {
	// Start and End delimit the word in Batch.Text.
	Start, End         uint32
	termStart, termEnd uint32
}

// Batch holds consecutive tokens of a body. It is valid only during the call that receives it.
type Batch struct {
	// Text is the next part of the decoded body, in valid UTF-8.
	Text   []byte
	Tokens []Token
	// terms starts with Text in ASCII lower case, followed by the terms of non-ASCII words.
	terms []byte
	// masks and edges are scratch space of scanText.
	masks []uint64
	edges []uint32
	// joinedText is scratch space of appendJoinedTerm.
	joinedText        []byte
	ignoresBoundaries bool
}

// NewTermBatch returns a batch whose only token has term, which is not folded.
func NewTermBatch(term string) *Batch {
	return &Batch{Tokens: []Token{{termEnd: uint32(len(term))}}, terms: slices.Grow([]byte(term), TermPaddingBytes)}
}

// GetTerm returns the term of token.
func (b *Batch) GetTerm(token Token) []byte { return b.terms[token.termStart:token.termEnd] }

// Tokenizer holds reusable buffers. The zero value is ready for use by one goroutine.
type Tokenizer struct {
	batch  Batch
	head   []byte
	window []byte
}

// TokenizeBytes calls visit with the batches of body in order, until visit returns false.
func (t *Tokenizer) TokenizeBytes(body []byte, contentType string, visit func(*Batch) bool) {
	charset := GetCharset(contentType)
	if !isDecoded(body, charset) {
		// A bytes.Reader does not fail, and the decoders substitute U+FFFD for invalid input.
		_ = t.tokenizeStream(NewDecodingReader(bytes.NewReader(body), charset), visit)
		return
	}
	for len(body) > 0 {
		end := findWindowEnd(body)
		if !t.visitWindow(body[:end], visit) {
			return
		}
		body = body[end:]
	}
}

// TokenizeName is TokenizeBytes for a file name or a query, in which a boundary only separates words.
func (t *Tokenizer) TokenizeName(name []byte, visit func(*Batch) bool) {
	t.batch.ignoresBoundaries = true
	t.TokenizeBytes(name, "", visit)
	t.batch.ignoresBoundaries = false
}

// Tokenize is TokenizeBytes for a stream. It returns the first error of body other than io.EOF.
func (t *Tokenizer) Tokenize(body io.Reader, contentType string, visit func(*Batch) bool) error {
	var err error
	if t.head, err = fillWindow(t.head[:0], body); err != nil {
		return err
	}
	if len(t.head) < windowBytes {
		t.TokenizeBytes(t.head, contentType, visit)
		return nil
	}
	body = io.MultiReader(bytes.NewReader(t.head), body)
	return t.tokenizeStream(NewDecodingReader(body, GetCharset(contentType)), visit)
}

// ListTerms returns all terms of body in order.
func ListTerms(body []byte, contentType string) (terms []string) {
	new(Tokenizer).TokenizeBytes(body, contentType, collectTerms(&terms))
	return terms
}

// ListNameTerms is ListTerms for TokenizeName.
func ListNameTerms(name []byte) (terms []string) {
	new(Tokenizer).TokenizeName(name, collectTerms(&terms))
	return terms
}

func collectTerms(terms *[]string) func(*Batch) bool {
	return func(batch *Batch) bool {
		for _, token := range batch.Tokens {
			*terms = append(*terms, string(batch.GetTerm(token)))
		}
		return true
	}
}

func (t *Tokenizer) tokenizeStream(text io.Reader, visit func(*Batch) bool) (err error) {
	t.window = t.window[:0]
	for {
		if t.window, err = fillWindow(t.window, text); err != nil || len(t.window) == 0 {
			return err
		}
		end := findWindowEnd(t.window)
		if !t.visitWindow(t.window[:end], visit) || end == len(t.window) {
			return nil
		}
		t.window = t.window[:copy(t.window, t.window[end:])]
	}
}

func (t *Tokenizer) visitWindow(text []byte, visit func(*Batch) bool) bool {
	t.batch.scanText(text)
	shouldContinue := visit(&t.batch)
	t.batch.Text = nil
	return shouldContinue
}

// fillWindow appends from source until window has windowBytes or source ends. Unlike io.ReadFull,
// it keeps an io.ErrUnexpectedEOF of source distinct from the end of the body.
func fillWindow(window []byte, source io.Reader) ([]byte, error) {
	for len(window) < windowBytes {
		window = slices.Grow(window, 512)
		count, err := source.Read(window[len(window):min(cap(window), windowBytes)])
		window = window[:len(window)+count]
		if err == io.EOF {
			break
		}
		if err != nil {
			return window, err
		}
	}
	return window, nil
}

// findWindowEnd returns the length of the next batch of text: a word boundary, unless one word
// fills the window. It examines only the first windowBytes.
func findWindowEnd(text []byte) int {
	if len(text) < windowBytes {
		return len(text)
	}
	limit := windowBytes - 1
	for end := limit; end > 0; end-- {
		if isSeparator(text[end]) {
			return end
		}
	}
	for !utf8.RuneStart(text[limit]) {
		limit--
	}
	end := 0
	for {
		advance, _, _ := words.SplitFunc(text[end:limit], false)
		if advance == 0 {
			break
		}
		end += advance
	}
	if end == 0 {
		return limit
	}
	return end
}
