package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func TestCrashAfterGrowthKeepsAnUnreadablePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		f.restartOnDevices(devices)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		// The planner raises the write quorum only after the new members have joined.
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2, 3}))
		time.Sleep(2 * time.Second)
		f.publishGroup([]uint64{1, 2, 3})
		f.restartOnDevices(devices)
		time.Sleep(5 * time.Minute)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(1, chunks)
	})
}
