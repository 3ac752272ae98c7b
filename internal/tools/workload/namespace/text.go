package namespace

import (
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	vocabularySize = 50_000
	maxWordBytes   = 15
	// Letters are repeated roughly in proportion to their frequency in English.
	consonants = "tttttnnnnssssrrrrhhhdddllccmmfpgwybvkxjqz"
	vowels     = "eeeeaaaoooiiiu"
)

// word has a fixed size, so that appending one is a single 16-byte copy.
type word struct {
	letters [maxWordBytes]byte
	length  uint8
}

// Vocabulary generates text whose word frequencies follow Zipf 1.0. Frequent words are short.
// It is safe for concurrent use.
type Vocabulary struct {
	words []word
	ranks distribution.AliasTable
}

// NewVocabulary returns the vocabulary of seed.
func NewVocabulary(seed uint64) *Vocabulary {
	sequence := distribution.Sequence(distribution.DeriveSeed(seed, labelVocabulary))
	words := make([]word, 0, vocabularySize)
	isUsed := make(map[word]bool, vocabularySize)
	for len(words) < vocabularySize {
		magnitude := bits.Len(uint(len(words)))
		candidate := word{length: uint8(2 + magnitude/4 + sequence.DrawBelow(2+magnitude/3))}
		vowelParity := sequence.DrawBelow(2)
		for index := range int(candidate.length) {
			letters := consonants
			if index%2 == vowelParity {
				letters = vowels
			}
			candidate.letters[index] = letters[sequence.DrawBelow(len(letters))]
		}
		if !isUsed[candidate] {
			isUsed[candidate] = true
			words = append(words, candidate)
		}
	}
	return &Vocabulary{words: words, ranks: distribution.NewAliasTable(distribution.GetZipfWeights(vocabularySize, 1))}
}

// AppendText appends exactly byteCount bytes of sentences. They need no escaping in a JSON string.
func (v *Vocabulary) AppendText(buffer []byte, byteCount int, sequence *distribution.Sequence) []byte {
	offset, end := len(buffer), len(buffer)+byteCount
	const slackBytes = maxWordBytes + 2
	buffer = slices.Grow(buffer, byteCount+slackBytes)[:end+slackBytes]
	for offset < end {
		sentenceStart := offset
		for wordCount := 5 + sequence.DrawBelow(20); wordCount > 0 && offset < end; wordCount-- {
			next := &v.words[v.ranks.DrawIndex(sequence.DrawBits())]
			*(*[maxWordBytes]byte)(buffer[offset:]) = next.letters
			offset += int(next.length) + 1
			buffer[offset-1] = ' '
		}
		buffer[sentenceStart] -= 'a' - 'A'
		buffer[offset-1], buffer[offset] = '.', ' '
		offset++
	}
	return buffer[:end]
}

// AppendWord appends a word drawn by its frequency.
func (v *Vocabulary) AppendWord(buffer []byte, sequence *distribution.Sequence) []byte {
	next := &v.words[v.ranks.DrawIndex(sequence.DrawBits())]
	return append(buffer, next.letters[:next.length]...)
}

// AppendRareWord appends a word drawn uniformly.
func (v *Vocabulary) AppendRareWord(buffer []byte, sequence *distribution.Sequence) []byte {
	next := &v.words[sequence.DrawBelow(len(v.words))]
	return append(buffer, next.letters[:next.length]...)
}
