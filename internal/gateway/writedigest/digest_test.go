package writedigest

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func buildWritesOfEveryKind() (writes []*quirev1.Write) {
	for _, body := range []string{"", "text", " %PDF-1.4", `{\rtf1 a}`, "<html>", "From: a\nTo: b\n\nc", "BMW", "PK\x03\x04\x00", "\x00\x01", "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"} {
		for _, contentType := range []string{"", "application/octet-stream", "application/x-binary", "image/png", "application/ld+json", "text/;"} {
			writes = append(writes, &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: "a", Body: []byte(body), ContentType: contentType}}})
		}
	}
	metadata := map[string]string{"b": "1", "a": "2"}
	return append(writes,
		&quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: "b", Metadata: metadata, WriteTimeMs: 5}}},
		&quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: "c/", Recursive: true}}},
		&quirev1.Write{Operation: &quirev1.Write_Move{Move: &quirev1.Transfer{From: "d/", To: "e/", Recursive: true, Overwrite: true}}},
		&quirev1.Write{Operation: &quirev1.Write_Copy{Copy: &quirev1.Transfer{From: "f", To: "g", Attributes: &quirev1.Attributes{ContentType: "a/b", Metadata: metadata}}}})
}

// The code of 0.1.0, of 0.3.0 and of this package computed these digests.
func TestDigestOfEveryReleaseMatchesOnlyItsWrites(t *testing.T) {
	for release, value := range map[string]uint64{"0.1.0 and 0.2.0": 0x8722b2c19c55c891, "0.3.0": 0xfed84da768a5d569, "current": 0x733a28375b0834f1} {
		writes, digest := buildWritesOfEveryKind(), [8]byte(binary.BigEndian.AppendUint64(nil, value))
		getBody := func(index int) Body {
			body := writes[index].GetPut().Body
			return Body{Size: uint64(len(body)), SHA256: sha256.Sum256(body), LegacyTypes: DetectLegacyTypes(body)}
		}
		if !Matches(digest, writes, getBody) {
			t.Errorf("digest %x of release %s does not match; the current digest is %x", digest, release, Compute(writes, getBody))
		}
		if writes[0].GetPut().Body = []byte("other"); Matches(digest, writes, getBody) {
			t.Errorf("digest %x of release %s matches other writes", digest, release)
		}
	}
}
