package analysis

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

// SeparatingBoundary and JoiningBoundary stand between two fragments that may or may not form one word. The first more likely
// separates words, as before a superscript, and the second lies within one, as after a drop cap. Both are noncharacters.
const (
	SeparatingBoundary = '\ufdd0'
	JoiningBoundary    = '\ufdd1'
)

// JoinMarker is a term that no word has. Each fragment is an ordinary term, and is followed by its joined terms: the words that
// end with it and start at an earlier fragment, shortest first. A joined term follows one or more markers, and covers one
// fragment more than there are markers since the ordinary term. With J for the marker, the fragments "H", "2" and "O" give
//
//	h 2 J h2 o J 2o J h2o
//
// A phrase is a sequence of terms of which each starts where the previous one ends. So it matches under every combination
// of the boundaries, and the terms grow only linearly with them. See journal/joined-terms.md.
const JoinMarker = "\x03"

// maxJoinedFragmentCount bounds a joined term, except for a whole word and for a run of boundaries of one kind.
const maxJoinedFragmentCount = 5

// boundaryPrefix starts the encoding of both boundaries.
var boundaryPrefix = []byte("\xef\xb7")

// IsBoundary reports whether character is SeparatingBoundary or JoiningBoundary.
func IsBoundary(character rune) bool {
	return character == SeparatingBoundary || character == JoiningBoundary
}

// scanFragments is scanUnicode that adds the joined terms.
func (b *Batch) scanFragments(start, end uint32) {
	firstIndex := len(b.Tokens)
	if b.scanUnicode(start, end); b.ignoresBoundaries || !bytes.Contains(b.Text[start:end], boundaryPrefix) {
		return
	}
	fragments := slices.Clone(b.Tokens[firstIndex:])
	b.Tokens = b.Tokens[:firstIndex]
	// getBoundary returns the boundary before the fragment at index, or 0.
	getBoundary := func(index int) rune {
		if index == 0 || index == len(fragments) || fragments[index].Start < fragments[index-1].End {
			return 0
		}
		gap := b.Text[fragments[index-1].End:fragments[index].Start]
		if character, size := utf8.DecodeRune(gap); size == len(gap) && IsBoundary(character) {
			return character
		}
		return 0
	}
	// wordCount counts the fragments of the word through the current one, and runCount those with boundaries of one kind.
	wordCount, runCount := 0, 0
	for index, fragment := range fragments {
		before, after := getBoundary(index), getBoundary(index+1)
		if wordCount, runCount = wordCount+1, runCount+1; before == 0 {
			wordCount, runCount = 1, 1
		} else if before != getBoundary(index-1) {
			runCount = 2
		}
		b.Tokens = append(b.Tokens, fragment)
		coveredCount := 1
		join := func(count int) {
			if count > coveredCount && b.appendJoinedTerm(fragments[index+1-count:index+1], count-coveredCount) {
				coveredCount = count
			}
		}
		for count := 2; count <= min(wordCount, maxJoinedFragmentCount); count++ {
			join(count)
		}
		if after != before {
			join(runCount)
		}
		if after == 0 {
			join(wordCount)
		}
	}
}

// appendJoinedTerm appends markerCount markers and the term of fragments, unless those form no single word, as Han characters do not.
func (b *Batch) appendJoinedTerm(fragments []Token, markerCount int) (isAppended bool) {
	text, tokenCount := b.Text, len(b.Tokens)
	b.joinedText = b.joinedText[:0]
	for _, fragment := range fragments {
		b.joinedText = append(b.joinedText, text[fragment.Start:fragment.End]...)
	}
	b.Text = b.joinedText
	b.scanUnicode(0, uint32(len(b.Text)))
	joined := b.Tokens[tokenCount:]
	if b.Text, b.Tokens = text, b.Tokens[:tokenCount]; len(joined) != 1 {
		return false
	}
	token := joined[0]
	token.Start, token.End = fragments[0].Start, fragments[len(fragments)-1].End
	marker := Token{token.Start, token.End, uint32(len(b.terms)), uint32(len(b.terms) + len(JoinMarker))}
	b.terms = append(b.terms, JoinMarker...)
	for range markerCount {
		b.Tokens = append(b.Tokens, marker)
	}
	b.Tokens = append(b.Tokens, token)
	return true
}
