package extraction

import (
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestMailWithLongLeadingFieldsIsDecoded(t *testing.T) {
	for _, start := range []string{"References:", "references:", "X-Custom:", "x-microsoft-antispam-message-info:", "Organization: a\nSubject:", "Authentication-Results:"} {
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

func TestLongKeyValueTextIsPlainText(t *testing.T) {
	for _, lines := range []string{"x-defaults:\n  image: a\n", "references:\n  - a\n", "INFO: started\n", "Manifest-Version: 1.0\nX-Jdk: 8\n"} {
		if !IsPlainText([]byte(strings.Repeat(lines, 100)), PlainVariant) {
			t.Errorf("IsPlainText is false for repetitions of %q", lines)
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
