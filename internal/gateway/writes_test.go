package gateway

import (
	"strings"
	"testing"
)

func TestIsTextBody(t *testing.T) {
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
		{"application/pdf", detectedText, false},
		{"binary/octet-stream", detectedText, true},
		{"not a media type", detectedText, true},
	} {
		if isTextBody(test.declared, strings.HasPrefix(test.detected, "text/")) != test.isExpected {
			t.Errorf("isTextBody(%q, %q): expected %v", test.declared, test.detected, test.isExpected)
		}
	}
}
