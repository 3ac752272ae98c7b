package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueCrashAfterGrowthDeletesAnUnreadablePack(t *testing.T) {
	knownissue.ExpectFailure(t, "node 1 has 3 chunks")
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		f.restartOnDevices(devices)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		f.publishGroup([]uint64{1, 2, 3})
		f.restartOnDevices(devices)
		time.Sleep(5 * time.Minute)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(1, chunks)
	})
}
