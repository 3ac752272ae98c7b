package s3gateway

import (
	"encoding/xml"
	"testing"

	"github.com/palisade-docs/quire"
)

// A native put can store any text as the digests, which must not corrupt a response.
func FuzzStoredDigests(f *testing.F) {
	for _, seed := range []string{"", "d41d8cd9-2 CRC32 AAAAAA==-2", `"/><x`, "ab <x> y", "ab crc32"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, fields string) {
		info := &quire.ObjectInfo{Key: "key", Metadata: map[string]string{digestsName: "0000000000000000 " + fields}}
		var writer listWriter
		writer.writeObject(info, "")
		copied, err := xml.Marshal(newWriteResult("CopyObjectResult", getDigestsWithChecksum(info)))
		if err != nil {
			t.Fatal(err)
		}
		for _, document := range [][]byte{writer.buffer, copied} {
			var decoded struct{ ETag string }
			if err := xml.Unmarshal(document, &decoded); err != nil || decoded.ETag != getDigests(info).quoteETag() {
				t.Fatalf("%s has ETag %q and error %v, expected %q", document, decoded.ETag, err, getDigests(info).quoteETag())
			}
		}
	})
}
