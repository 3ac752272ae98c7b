package contenttype

import (
	"strings"
	"testing"
)

func TestDetectType(t *testing.T) {
	for body, expected := range map[string]string{
		"":                                 PlainText,
		"BMW sales rose":                   PlainText,
		"ID3 tags explained":               PlainText,
		"OTTO Versand":                     PlainText,
		"line\vline\r\n\x1a":               PlainText,
		"From: the desk of Ann\nHello all": PlainText,
		"name: a\nvalue: b\n":              PlainText,
		"From: a@example.com\r\nSubject: x\r\n y\r\n\r\nHello":    Mail,
		"From a@example.com Mon Jan 1\nReceived: by x\nTo: b\n\n": Mail,
		`{\rtf1\ansi x}`:                   RTF,
		"<!DOCTYPE html><p>":               HTML,
		"%PDF-1.7\n":                       PDF,
		"PK\x03\x04\x14\x00":               Zip,
		"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1": CompoundFile,
		"BM\x36\x00\x0c\x00\x00\x00":       "image/bmp",
		"ID3\x04\x00\x00":                  "audio/mpeg",
		"\x00\x01\x02":                     Binary,
	} {
		if actual := DetectType([]byte(body)); actual != expected {
			t.Errorf("DetectType(%q) = %q, expected %q", body, actual, expected)
		}
	}
}

func FuzzHasLongMailHeader(f *testing.F) {
	f.Add("Custom: a\r\n b\r\nFrom: c\r\nTo: d\r\n\r\n", "body")
	f.Fuzz(func(t *testing.T, header, body string) {
		if HasLongMailHeader([]byte(header)) && !strings.HasSuffix(header, "\r\r") && !HasUTF16Mark([]byte(header)) && !HasLongMailHeader([]byte(header+body)) {
			t.Errorf("header %q is mail only without the body %q", header, body)
		}
	})
}
