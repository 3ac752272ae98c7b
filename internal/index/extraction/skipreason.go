package extraction

// SkipReason is the error for a body whose text is not indexed. Its values appear in the public API.
type SkipReason string

// The reasons.
const (
	// NotText is for a body that is neither text nor a document, such as an image or an archive.
	NotText SkipReason = "not_text"
	// UnsupportedFormat is for the binary formats of Office.
	UnsupportedFormat SkipReason = "unsupported_format"
	// NoTextLayer is for a PDF file without characters, such as a scan.
	NoTextLayer SkipReason = "no_text_layer"
	Encrypted   SkipReason = "encrypted"
	Damaged     SkipReason = "damaged"
	TooLarge    SkipReason = "too_large"
	// Partial is for a document with a part whose text is unreadable. It is the only reason with which the other text is indexed.
	Partial SkipReason = "partial"
)

func (r SkipReason) Error() string { return "the text of the body is not indexed: " + string(r) }
