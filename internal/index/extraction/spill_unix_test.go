//go:build unix

package extraction

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// A SkipReason would be stored, and would differ between nodes.
func TestRefusedBufferIsATransientError(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector PDFium is interpreted, and decrypts the image for minutes")
	}
	font := strings.Replace(fontDictionary, "<<", "<</Preview 7 0 R", 1)
	image := encryptStream(7, "/Subtype/Image/Filter/DCTDecode", strings.Repeat("a", 6<<20))
	pdf := string(extractiontest.EncodePDF(encryptionEntries, append(listEncryptedObjects("", secondPageOperators), font, image)...))
	const header = "From: a\nContent-Type: multipart/mixed; boundary=b\n\n--b\n"
	text := "Content-Type: text/plain; charset=latin1\nContent-Transfer-Encoding: quoted-printable\n\n" + strings.Repeat("caf=E9 au lait\n", 200_000)
	for name, body := range map[string]string{
		"PDF":        pdf,
		"mail":       header + text + "\n--b--\n",
		"mailbox":    "From a@b Thu Jan  1 00:00:00 2015\n" + header + "Content-Type: message/rfc822\n\n" + text + "\n--b\n\nlast\n--b--\n",
		"attachment": header + "Content-Type: application/pdf\n\n" + string(extractiontest.BuildPDF("word")) + "\n--b\n\nlast\n--b--\n",
	} {
		for maxBytes := int64(1 << 20); ; maxBytes += 2 << 20 {
			err := WriteText(spillmemory.WithPolicy(t.Context(), spillmemory.Policy{MaxUnspilledBytes: maxBytes}), io.Discard, []byte(body), Variant{})
			if err == nil && maxBytes > 1<<20 {
				break
			}
			if err == nil || !strings.Contains(err.Error(), "cannot spill") || maxBytes > 128<<20 {
				t.Fatalf("%s with a limit of %d bytes: error %v, expected refusals and then a success", name, maxBytes, err)
			}
		}
	}
}

// A retry can continue the output only if that is a prefix of the complete text.
func TestOutputBeforeARefusedBufferIsAPrefixOfTheText(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector PDFium is interpreted, and needs minutes")
	}
	body := extractiontest.BuildPDF("first) Tj " + strings.Repeat("(a) Tj ", 50_000) + "(last")
	expected := "first" + strings.Repeat("a", 50_000) + "last"
	// These limits admit PDFium's initial memory, and refuse a growth within the page.
	for _, maxBytes := range []int64{19 << 20, 20 << 20} {
		var text strings.Builder
		err := WriteText(spillmemory.WithPolicy(t.Context(), spillmemory.Policy{MaxUnspilledBytes: maxBytes}), &text, body, Variant{})
		if !errors.Is(err, spillmemory.ErrCannotSpill) || !strings.HasPrefix(expected, text.String()) {
			t.Errorf("limit of %d bytes: output %.20q with error %v, expected a prefix of %.20q and a refusal", maxBytes, &text, err, expected)
		}
	}
}
