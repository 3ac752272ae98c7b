package analysis

import (
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Version identifies the mapping from bodies to terms: the rules of this package, whose number a
// change to them must increment, and the character tables. Terms of different versions do not match.
const Version = "rules 6, unicode " + unicode.Version + ", cases " + cases.UnicodeVersion + ", norm " + norm.Version + ", " + segmenterModule

// segmenterModule exports no version of its tables. A test compares this with go.mod.
const segmenterModule = "github.com/clipperhouse/uax29/v2 v2.7.0"
