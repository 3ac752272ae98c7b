package gateway

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestSetTextFlags(t *testing.T) {
	const detectedText, detectedBinary = "text/plain; charset=utf-8", "image/png"
	for _, test := range []struct {
		declared, detected string
		isExpected         bool
	}{
		{"", detectedText, true},
		{"", detectedBinary, false},
		{"Text/Markdown; charset=UTF-8", detectedBinary, true},
		{"application/ld+json", detectedBinary, true},
		{"application/x-yaml", detectedBinary, true},
		{"application/x-subrip", detectedText, true},
		{"video/mp2t", detectedText, true},
		{"application/x-binary", detectedText, false},
		{"binary/octet-stream", detectedText, true},
		{"not a media type", detectedText, true},
	} {
		var descriptor object.Descriptor
		if setTextFlags(&descriptor, test.declared, test.detected); descriptor.IsText != test.isExpected {
			t.Errorf("setTextFlags(%q, %q): expected IsText %v", test.declared, test.detected, test.isExpected)
		}
	}
}
