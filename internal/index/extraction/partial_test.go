package extraction

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func encodePart(contentType string, content []byte) string {
	return "Content-Type: " + contentType + "\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString(content) + "\n"
}

func buildMailWithAttachment(contentType string, content []byte) string {
	return multipartHeader + "--b\n\nreadable\n--b\n" + encodePart(contentType, content) + "--b--\n"
}

func extractTerms(t *testing.T, body string) ([]string, error) {
	var text bytes.Buffer
	err := WriteText(t.Context(), &text, []byte(body), Variant{})
	return analysis.ListTerms(text.Bytes(), ""), err
}

func TestMailWithUnreadableTextIsPartial(t *testing.T) {
	const base64Header = "From: readable\nContent-Transfer-Encoding: base64\n\n"
	damaged := multipartHeader + "--b\nreadable\n--b\n" + encodePart("text/plain", []byte("lost")) + "--b--\n"
	for name, body := range map[string]string{
		"damaged mbox message":      "From a Mon\n" + damaged,
		"damaged attached message":  "From: a\nContent-Type: message/rfc822\n\n" + damaged,
		"mbox message without part": "From a Mon\n" + multipartHeader + "readable\n",
		"malformed header":          "From a Mon\nFrom: a\nTo: b\nno colon\n" + base64Header + "dHdv\n",
		"invalid base64":            base64Header + "dHdv*dHdv\n",
		"footer after base64":       "From: a\n" + encodePart("text/plain", []byte("readable ")) + "____\nfooter\n",
		"base64 without padding":    base64Header + "dHdvIHg\n",
		"unknown encoding":          "From: readable\nContent-Transfer-Encoding: x-uuencode\n\nbegin 644 a\n#='=O\nend\n",
		"truncated attachment":      buildMailWithAttachment("application/octet-stream", extractiontest.BuildDocx("lost")[:50]),
		"scanned attachment":        buildMailWithAttachment("application/pdf", extractiontest.BuildPDFFromStream("0 0 9 9 re f", "", "")),
		"binary Office attachment":  buildMailWithAttachment("application/msword", []byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1")),
		"attached archive":          buildMailWithAttachment("application/zip", extractiontest.BuildZip("a.txt", "lost")),
		"S/MIME":                    buildMailWithAttachment("application/pkcs7-mime", []byte("0\x82\x01\x00")),
		"OpenPGP":                   strings.Replace(buildMailWithAttachment("application/octet-stream", []byte("hQEMA")), "mixed", "encrypted", 1),
	} {
		if terms, err := extractTerms(t, body); !errors.Is(err, Partial) || !slices.Contains(terms, "readable") {
			t.Errorf("%s: terms %q and error %v, expected the term \"readable\" and Partial", name, terms, err)
		}
	}
}

func TestAttachmentsWithoutTextAreNoLoss(t *testing.T) {
	for contentType, content := range map[string]string{
		"image/tiff": "II*\x00", "application/octet-stream": "\x89PNG\r\n\x1a\n\x00", "application/x-pkcs7-signature": "0\x82\x01\x00", "application/pdf": "",
	} {
		expectTerms(t, []byte(buildMailWithAttachment(contentType, []byte(content))), Variant{}, "from a readable")
	}
	expectTerms(t, []byte(multipartHeader+"This is a multi-part message in MIME format.\n--b\n\none\n--b--\nfooter\n"), Variant{}, "from a one | footer")
}

func TestDamagedDelimitersLoseNoTextSilently(t *testing.T) {
	words := strings.Fields("one two three four five six seven")
	encodeWord := func(index int) string { return encodePart("text/plain", []byte(words[index]+" ")) }
	mailbox := "From a Mon\nFrom: a\nTo: b\n\none\n\nFrom a Mon\n" + multipartHeader +
		"--b\nContent-Type: multipart/alternative; boundary=c\n\n--c\n\ntwo\n--c\n" + encodeWord(2) + "--c--\n--b\n" + encodeWord(3) + "--b\n\nfive\n--b--\n" +
		"\nFrom a Mon\nFrom: a\n" + encodeWord(5) + "\nFrom a Mon\nFrom: a\nTo: b\n\nseven\n"
	expectTerms(t, []byte(mailbox), Variant{}, "from a to b one | from a two | three | four | five | from a six | from a to b seven")
	lineOffset := 0
	for line := range strings.Lines(mailbox) {
		isDelimiter := strings.HasPrefix(line, "--") || strings.HasPrefix(line, "From ") && lineOffset > 0
		for offset := lineOffset; isDelimiter && offset < lineOffset+len(line); offset++ {
			for _, replacement := range []string{"", "#"} {
				terms, err := extractTerms(t, mailbox[:offset]+replacement+mailbox[offset+1:])
				if err == nil && slices.ContainsFunc(words, func(word string) bool { return !slices.Contains(terms, word) }) {
					t.Errorf("with %q at offset %d in line %q, the terms are %q, expected all words or an error", replacement, offset, line, terms)
				}
			}
		}
		lineOffset += len(line)
	}
}
