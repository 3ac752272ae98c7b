package quire

import "context"

// TextStatus says whether the text of an object is in the full-text index, or why it is not.
type TextStatus string

// The values of TextStatus. Later releases may add reasons.
const (
	TextIndexed TextStatus = "indexed"
	// TextNotText is for a body that is neither text nor a document, such as an image or an archive.
	TextNotText TextStatus = "not_text"
	// TextUnsupportedFormat is for the binary formats of Office, such as .doc.
	TextUnsupportedFormat TextStatus = "unsupported_format"
	// TextNoTextLayer is for a PDF file without characters, such as a scan.
	TextNoTextLayer TextStatus = "no_text_layer"
	TextEncrypted   TextStatus = "encrypted"
	TextDamaged     TextStatus = "damaged"
	TextTooLarge    TextStatus = "too_large"
	// TextPartial is for a document with an unreadable part, such as a scanned page or a damaged attachment. Its other text is searchable.
	TextPartial TextStatus = "partial"
)

// GetTextStatus returns the status of key at the newest version for which its text has been examined. It
// fails with ErrNotFound if key is absent at that version. WithMinVersion and WithMaxWait apply as in Search.
func (c *Client) GetTextStatus(ctx context.Context, key string, options ...SearchOption) (TextStatus, error) {
	settings := applyOptions(options)
	// Any query counts the objects in scope that are not indexed. This one matches all others.
	result, err := c.searchPage(ctx, MatchText("a OR NOT a"), searchOptions{scope: key, isScopeExact: true, minVersion: settings.minVersion, maxWait: settings.maxWait})
	if err != nil {
		return "", err
	}
	for status := range result.UnindexedByReason {
		return status, nil
	}
	if result.Total == 0 {
		return "", newError(CodeNotFound, "key %q does not exist at version %d of the text index", key, result.Version)
	}
	return TextIndexed, nil
}
