package analysis

import (
	"crypto/sha256"
	"encoding/hex"
	"unicode/utf8"
)

const (
	// MaxLiteralTermBytes is the length of the longest folded word that is its own term. The term of a
	// longer word is longer than this too.
	MaxLiteralTermBytes = 128
	// MaxTermBytes is the length of the longest term.
	MaxTermBytes = MaxLiteralTermBytes + 1 + 2*termDigestBytes

	termDigestBytes = 16
	// digestSeparator occurs in no word, so no prefix query matches into the digest.
	digestSeparator = '\x01'
)

// abbreviateTerm replaces the folded word at terms[termStart:], if it exceeds MaxLiteralTermBytes, by
// its whole characters within that length and a digest of all of it.
func (b *Batch) abbreviateTerm(termStart int) {
	literalEnd := termStart + MaxLiteralTermBytes
	if literalEnd >= len(b.terms) {
		return
	}
	digest := sha256.Sum256(b.terms[termStart:])
	for !utf8.RuneStart(b.terms[literalEnd]) {
		literalEnd--
	}
	b.terms = hex.AppendEncode(append(b.terms[:literalEnd], digestSeparator), digest[:termDigestBytes])
}

// appendLongASCIIToken appends the token of Text[start:end], which exceeds MaxLiteralTermBytes.
func (b *Batch) appendLongASCIIToken(start, end uint32) {
	termStart := len(b.terms)
	b.terms = append(b.terms, b.terms[start:end]...)
	b.abbreviateTerm(termStart)
	b.Tokens = append(b.Tokens, Token{start, end, uint32(termStart), uint32(len(b.terms))})
}
