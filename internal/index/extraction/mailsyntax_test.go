package extraction

import (
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestMailWithLongLeadingFieldsIsDecoded(t *testing.T) {
	for _, start := range []string{"References:", "references:", "X-Custom:", "x-microsoft-antispam-message-info:", "Organization: a\nSubject:", "Authentication-Results:", "Custom:", "From a Mon\nCustom:"} {
		for length := 400; length < 600; length++ {
			field := start + " <" + strings.Repeat("a", length) + ">\n <b>\n"
			expectPhrase(t, field+"From: a\n"+encodePart("text/plain", []byte("invoice")), PlainVariant, "invoice")
		}
	}
}

func TestDeclaredMailIsDecodedWithAnyLeadingField(t *testing.T) {
	variant := GetVariant(&object.Descriptor{ContentType: contenttype.Mail})
	expectPhrase(t, "Custom: "+strings.Repeat("a", 600)+"\n"+encodePart("text/plain", []byte("invoice")), variant, "invoice")
	expectTerms(t, []byte("no header here\nat all"), variant, "no header here at all")
}

func TestMailboxWithLongMalformedFirstHeaderIsDecoded(t *testing.T) {
	for _, malformedLine := range []string{"continuation without indentation", "X-Note : obsolete syntax"} {
		firstMessage := "From a Mon\nX-Custom: " + strings.Repeat("a", 600) + "\nFrom: a\n" + malformedLine + "\n\nhello\n\n"
		expectPhrase(t, firstMessage+"From a@example.com Mon Jan 01 00:00:00 2024\nFrom: a\n"+encodePart("text/plain", []byte("invoice")), Variant{}, "invoice")
	}
}

func TestLongKeyValueTextIsPlainText(t *testing.T) {
	for _, lines := range []string{"x-defaults:\n  image: a\n", "references:\n  - a\n", "INFO: started\n", "Manifest-Version: 1.0\nX-Jdk: 8\n", "Date: 2024-03-15 user=ann\n"} {
		if !IsPlainText([]byte(strings.Repeat(lines, 100)), PlainVariant) {
			t.Errorf("IsPlainText is false for repetitions of %q", lines)
		}
	}
}

func TestLongHeaderWithoutMailFieldsIsPlainText(t *testing.T) {
	for _, lastField := range []string{"Content-Type: application/json", "Received: 5 bytes", "from: a"} {
		if !IsPlainText([]byte(strings.Repeat("X-Request-Id: walrus\n", 50)+lastField+"\n\n{}"), PlainVariant) {
			t.Errorf("IsPlainText is false for a header that ends with %q", lastField)
		}
	}
}

func TestContentParametersAreApplied(t *testing.T) {
	for entity, expected := range map[string]string{
		"text/plain; format=flowed; DelSp=Yes\n\ninvo \nice  \nfor\n> con \n> tract \nend \n-- \nann": "invoice for contract end ann",
		"text/plain; format=flowed\n\none \ntwo":                                                      "one two",
		"text/plain; charset=iso-8859-1; name=my file.txt\n\nM\xfcller":                               "my file txt muller",
		"text/plain; charset=latin1; charset=utf-8\n\nM\xfcller":                                      "muller",
		"TEXT/HTML charset=\"latin1\n\nM\xfcl<b>ler":                                                  "muller",
		"multipart/mixed; boundary=--=_b\n\n----=_b\n\none\n----=_b--\n":                              "one",
	} {
		expectTerms(t, []byte("From: a\nContent-Type: "+entity), Variant{}, "from a "+expected)
	}
}

func TestCDATAOfXHTMLIsText(t *testing.T) {
	expectTerms(t, []byte("<html><script>//<![CDATA[\nhidden()//]]></script><p>the <![CDATA[annual > budget]]></p></html>"), Variant{}, "the annual budget")
}

func TestUnrelatedCDATAMarkerHidesNoWord(t *testing.T) {
	expectPhrase(t, "<html><![CDATA[ x ]> <p><b>wal</b>rus</p><script>a[b[0]]>1</script>", Variant{}, "walrus")
	expectPhrase(t, "<html><!-- <![CDATA[ --><p><![CDATA[walrus]]></p>", Variant{}, "walrus")
}

func TestMultipartDraftWithoutASenderIsDecoded(t *testing.T) {
	expectPhrase(t, "To: a\nContent-Type: multipart/mixed; boundary=b\n\n--b\n"+encodePart("text/plain", []byte("invoice"))+"--b--\n", PlainVariant, "invoice")
}
