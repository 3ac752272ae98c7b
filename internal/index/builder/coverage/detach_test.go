package coverage

import (
	"crypto/sha256"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
)

func TestDetachedDocumentKeepsItsLostIDAfterItsSegmentIsDeleted(t *testing.T) {
	for body := range byte(16) {
		content := contenttable.ComputeContentID(&object.Descriptor{SHA256: sha256.Sum256([]byte{body})})
		tracker := NewTracker(nil)
		document, _ := tracker.BindContent(content)
		bound := roaring.BitmapOf(document)
		for restartIndex := range 3 {
			var err error
			if tracker, err = DecodeTracker(nil, tracker.AppendEncoding(nil), roaring.New(), bound); err != nil {
				t.Fatal(err)
			}
			tracker.DetachDocuments(tracker.GetNewestCheckpoint(), bound)
			if intact, lost := tracker.FindDocument(content), tracker.FindDocument(content.DeriveLostID()); intact != 0 || lost != document {
				t.Fatalf("after restart %d, the content has document %d and its lost id has %d, expected 0 and %d", restartIndex, intact, lost, document)
			}
		}
	}
}
