package disk

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeFileName is the file in the data directory that ProbeSync writes. Its content has no meaning.
const probeFileName = "sync-probe"

// SyncTotals sums some syncs.
type SyncTotals struct {
	Count    int
	Duration time.Duration
}

// runTimedSync is runSync for a sync that waits for the device.
func (g *Guard) runTimedSync(name string, sync func() error) error {
	start := time.Now()
	err := g.runSync(name, sync)
	duration := time.Since(start)
	g.syncTotalsMutex.Lock()
	defer g.syncTotalsMutex.Unlock()
	g.syncTotals.Duration += duration
	g.syncTotals.Count++
	return err
}

// TakeSyncTotals sums the syncs that have ended since the last call. If there are none, a stall counts as
// one sync of the duration that defines a stall.
func (g *Guard) TakeSyncTotals() (totals SyncTotals) {
	if g == nil {
		return totals
	}
	g.syncTotalsMutex.Lock()
	defer g.syncTotalsMutex.Unlock()
	totals, g.syncTotals = g.syncTotals, SyncTotals{}
	if totals.Count == 0 && g.IsStalled() {
		return SyncTotals{Count: 1, Duration: stallPollCount * pollInterval}
	}
	return totals
}

// ProbeSync writes and syncs one byte, so that TakeSyncTotals has a sample on an idle disk.
func (g *Guard) ProbeSync() error {
	if g == nil {
		return nil
	}
	file, err := g.OpenReadWrite(g.PathJoin(g.config.Directory, probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte{0}, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
