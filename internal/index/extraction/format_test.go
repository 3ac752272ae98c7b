package extraction

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
)

// Releases through 0.3.0 left any combination of IsText and IsDocument, and never IsBinary.
func TestSelectionDependsOnlyOnBytesAndType(t *testing.T) {
	const text, image = "budget", "\x89PNG\r\n\x1a\n\x00budget"
	for _, test := range []struct {
		contentType, body string
		isExpected        bool
	}{
		{"text/plain; charset=utf-8", text, true},
		{"image/png", image, false},
		{"image/png", "<\x00<html>", false},
		{"Text/Markdown; charset=UTF-8", image, true},
		{"application/ld+json", image, true},
		{"application/x-yaml", image, true},
		{"application/x-subrip", text, true},
		{"video/mp2t", text, true},
		{"application/x-binary", text, false},
		{"Application/X-Binary ; charset=utf-8", text, false},
		{"binary/octet-stream", text, true},
		{"not a media type", text, true},
	} {
		for _, descriptor := range []object.Descriptor{{}, {IsText: true}, {IsDocument: true}, {IsBinary: test.body != text}} {
			descriptor.ContentType = test.contentType
			if isIndexed := IsCandidate(&descriptor) && !IsBinary([]byte(test.body), GetVariant(&descriptor)); isIndexed != test.isExpected {
				t.Errorf("body %q with descriptor %+v: indexed is %t, expected %t", test.body, descriptor, isIndexed, test.isExpected)
			}
		}
	}
}
