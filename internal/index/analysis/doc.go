// Package analysis turns a body into terms: it decodes the bytes, segments the text into words by
// Unicode Standard Annex #29 and at punctuation, and folds each word.
// docs/text-search.md states the rules.
//
// Invariants:
//   - The terms are a function of the body and of GetCharset(contentType). They do not depend on
//     read boundaries, or on whether the body is passed as a slice or as a reader.
//   - Every body has a result. The only errors are those of the reader.
//   - A term is valid UTF-8 of 1 to MaxTermBytes bytes and contains no NUL.
//   - Memory use is bounded by the window size, whatever the size of the body.
//
// A change to the terms of any body requires a new Version.
package analysis
