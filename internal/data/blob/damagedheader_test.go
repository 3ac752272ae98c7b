package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueDamagedRecordHeadersOnTwoMembersStayReported(t *testing.T) {
	knownissue.ExpectFailure(t, "reports unreadable data: false")
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		f.putChunks(1, 1, 5, 1000)
		pack := f.listFiles(1, "chunks/packs", ".wal")[0]
		time.Sleep(2 * comparisonInterval)
		images := f.cutPower(100, 1, 2, 3)
		flipFileBit(t, images[1], pack, getRecordOffset(1)+itemIDOffset)
		flipFileBit(t, images[2], pack, getRecordOffset(2)+itemIDOffset)
		for id, image := range images {
			f.startNode(id, image)
		}
		f.waitForUnreadableReports(false)
	})
}
