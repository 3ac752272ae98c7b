package builder_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The status of these documents is known only after over 1 MiB of their text has been tokenized.
func TestStreamedDocumentGetsTheStatusOfItsEnd(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		start := "From: a\nTo: b\nMIME-Version: 1.0\nContent-Type: multipart/mixed; boundary=x\n\n--x\n\n" + strings.Repeat("budget"+strings.Repeat(" ", 900)+"\n", 1400)
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("acme/damaged", []byte(start+"--x\nmalformed header\n\n--x--\n"))
			tx.Put("acme/partial", []byte(start+"--x\nContent-Transfer-Encoding: unknown\n\ntext\n--x--\n"))
			tx.Put("acme/whole", []byte(start+"--x--\n"))
		})
		result, err := f.client.Search(f.t.Context(), quire.MatchText("budget"), quire.WithMinVersion(version))
		f.requireNoError(err)
		if expected := (map[quire.TextStatus]int64{"damaged": 1, "partial": 1}); result.Total != 2 || !maps.Equal(result.UnindexedByReason, expected) {
			f.t.Errorf("%d hits and unindexed %v, expected 2 and %v", result.Total, result.UnindexedByReason, expected)
		}
	})
}
