// Package extraction turns documents into the text that is indexed: Office Open XML, OpenDocument,
// PDF, HTML, RTF and mail. docs/text-search.md lists the formats and the limits.
//
// Invariants:
//   - The text and the SkipReason are a function of the body, of its Variant and of Version.
//     The limits count bytes and steps, never time.
//   - No body causes a panic. Any error other than a SkipReason is transient, and nothing is recorded for it.
//
// A change to the result for any body requires a new Version.
package extraction
