package workload

import (
	"encoding/json"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

func TestManifestIsJSONOfExactSize(t *testing.T) {
	vocabulary := namespace.NewVocabulary(1)
	rapid.Check(t, func(t *rapid.T) {
		content := manifest{revision: rapid.Uint64Max(1e10).Draw(t, "revision"), fileCount: rapid.IntRange(0, 9999).Draw(t, "fileCount")}
		for _, name := range rapid.SliceOfN(rapid.String(), 0, 8).Draw(t, "names") {
			content.recentFiles = append(content.recentFiles, Entry{Key: name, Checksum: GetChecksum([]byte(name))})
		}
		byteCount := rapid.IntRange(namespace.MinManifestBytes, 2000).Draw(t, "byteCount")
		body := content.encode(byteCount, vocabulary, distribution.Sequence(1))
		if revision, err := parseRevision(body); err != nil || revision != content.revision || len(body) != byteCount || !json.Valid(body) {
			t.Fatalf("manifest %q has %d bytes and revision %d, error %v", body, len(body), revision, err)
		}
	})
}

func FuzzParseRevision(f *testing.F) {
	f.Add([]byte(`{"revision":12,"files":3}`))
	f.Add([]byte(`{"revision":`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if revision, err := parseRevision(body); err != nil && revision != 0 {
			t.Fatalf("body %q gives revision %d and error %v", body, revision, err)
		}
	})
}

func FuzzParsePart(f *testing.F) {
	for _, text := range []string{"1/1", "0/2", "3/2", "2/3/4", "/"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if part, err := ParsePart(text); err == nil && (part.Index < 0 || part.Index >= part.Count || part.validate() != nil) {
			t.Fatalf("text %q gives part %+v", text, part)
		}
	})
}

func FuzzParseUploadNumber(f *testing.F) {
	f.Add(upload{number: 7}.getName())
	f.Add(uploadNamePrefix + "007")
	f.Fuzz(func(t *testing.T, name string) {
		if number, isUpload := parseUploadNumber(name); isUpload && (upload{number: number}).getName() != name {
			t.Fatalf("name %q gives number %d", name, number)
		}
	})
}
