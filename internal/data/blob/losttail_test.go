package blob

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// requireReportOfLostTail requires that a holder reports damage if a power loss is followed by the loss of its last lostCount synced batches.
func requireReportOfLostTail(t *testing.T, lostCount int) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 2, 1, 2))
		f.putSmallBatch(1, 5)
		segments := f.holders[1].batches.log.ListSegments()
		for range lostCount {
			f.putSmallBatch(1, 5)
		}
		paths := f.listFiles(1, "batches", ".wal")
		image := f.cutPower(0, 1, 2)[1]
		file, err := image.OpenReadWrite(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(make([]byte, 64<<10), segments[len(segments)-1].Bytes)
		requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
		f.startNode(1, image)
		if len(f.holders[1].batches.unindexed.listRetainedSegments()) == 0 {
			t.Errorf("the loss of %d synced batches passed for a torn tail", lostCount)
		}
	})
}

func TestLossOfTheLastBatchesAfterAPowerLossIsReported(t *testing.T) { requireReportOfLostTail(t, 2) }

func TestKnownIssueLossOfTheLastSyncAfterAPowerLossIsNotReported(t *testing.T) {
	knownissue.ExpectFailure(t, "passed for a torn tail")
	requireReportOfLostTail(t, 1)
}
