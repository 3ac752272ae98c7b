package analysis

import (
	"strings"
	"unicode"
)

// Each set has the Windows-1252 characters of bytes that are letters in Windows-1250, Windows-1254, Windows-1257,
// ISO 8859-2, Mac Roman or code page 850.
const (
	// rareCharacters are much less common than those letters.
	rareCharacters = "ÐÝÞðýþŠšŽžŸƒˆ˜¯¹"
	// ambiguousLetters are common in both readings. Their Western languages also use westernLetters, and the others hardly do.
	ambiguousLetters = "èÈìÌòÒïÏæÆøØœŒ"
	westernLetters   = "àÀåÅ"
	// detachedSymbols precede no letter, and follow at most one, as in "m³".
	detachedSymbols = "†‡‰¢£¤¥¦ª¬±³¶º¼¾"
	// openingSymbols follow no letter.
	openingSymbols = "‚„¡¿"
)

// maxNonASCIIRunLength is the largest number of consecutive non-ASCII letters in a Western European word.
const maxNonASCIIRunLength = 3

// spellingCheck decides whether text that was decoded as Windows-1252 is spelled like a Western European language.
// It affects only the status of a document, never its terms.
type spellingCheck struct {
	wordLength, nonASCIIRunLength            int
	followsDetachedSymbol, hasMisspelling    bool
	hasAmbiguousLetter, hasWesternLetter     bool
	hasInvertedQuestionMark, hasQuestionMark bool
}

func (c *spellingCheck) addASCII(value byte) {
	const lowerCaseBit = 0x20
	c.nonASCIIRunLength, c.hasQuestionMark = 0, c.hasQuestionMark || value == '?'
	c.advanceWord(value|lowerCaseBit >= 'a' && value|lowerCaseBit <= 'z')
}

func (c *spellingCheck) addNonASCII(character rune) {
	isIn := func(set string) bool { return strings.ContainsRune(set, character) }
	if character >= 'À' && character <= 'ÿ' {
		c.nonASCIIRunLength++
	}
	isDetached := isIn(detachedSymbols)
	if isIn(rareCharacters) || isDetached && c.wordLength > 1 || isIn(openingSymbols) && c.wordLength > 0 || c.nonASCIIRunLength > maxNonASCIIRunLength {
		c.hasMisspelling = true
	}
	c.hasAmbiguousLetter = c.hasAmbiguousLetter || isIn(ambiguousLetters)
	c.hasWesternLetter = c.hasWesternLetter || isIn(westernLetters)
	c.hasInvertedQuestionMark = c.hasInvertedQuestionMark || character == '¿'
	c.advanceWord(unicode.IsLetter(character))
	c.followsDetachedSymbol = isDetached
}

func (c *spellingCheck) advanceWord(isLetter bool) {
	if isLetter {
		c.wordLength, c.hasMisspelling = c.wordLength+1, c.hasMisspelling || c.followsDetachedSymbol
	} else {
		c.wordLength = 0
	}
	c.followsDetachedSymbol = false
}

func (c *spellingCheck) isWestern() bool {
	return !c.hasMisspelling && (!c.hasAmbiguousLetter || c.hasWesternLetter) && (!c.hasInvertedQuestionMark || c.hasQuestionMark)
}
