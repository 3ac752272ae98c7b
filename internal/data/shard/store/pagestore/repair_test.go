package pagestore

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// Commits and the drop of a range meet unreadable pages.
func TestRepairAppliesEverySkippedWrite(t *testing.T) {
	for seed := range uint64(30) {
		var model storetest.Model
		var damage atomic.Pointer[error]
		device, generator := &faultfs.Device{}, storetest.NewGenerator(seed)
		config := store.Config{
			FS: device.Mount(vfs.NewMem()), Directory: "store", Logger: slog.New(slog.DiscardHandler),
			OnCorruption: func(err error) { damage.Store(&err) }, OnFatal: func(err error) { t.Error(err) },
		}
		subject, err := tinyOptions.Open(config)
		requireNoError(t, err)
		applyCommits := func() {
			start := len(model.Commits)
			for range 50 {
				model.Commits = append(model.Commits, generator.DrawCommit(uint64(2+len(model.Commits))))
			}
			requireNoError(t, subject.Apply(model.Commits[start:]))
		}
		applyCommits()
		writeCheckpoint(t, subject, nil)
		requireNoError(t, subject.Close())
		subject, err = tinyOptions.Open(config)
		requireNoError(t, err)

		device.FailReads(func(string, int64) bool { return true })
		applyCommits()
		dropped, repairing := generator.DrawRange(), subject.(store.RepairingStore)
		requireNoError(t, subject.DropRange(dropped))
		applyCommits()
		if err := repairing.RepairDamage(*damage.Load()); repairing.GetSkippedBytes() > 0 && !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("seed %d: RepairDamage returned error %v, expected ErrCorrupt", seed, err)
		}
		device.FailReads(nil)
		requireNoError(t, repairing.RepairDamage(*damage.Load()))
		for _, keyRange := range (keyspace.RangeSet{keyspace.FullRange}).Subtract(keyspace.NewRangeSet(dropped)) {
			for version := keyspace.Version(1); version <= 151; version += 10 {
				if !storetest.AreEntriesEqual(scanRange(t, subject, version, keyRange), model.List(version, keyRange)) {
					t.Fatalf("seed %d: range %v differs from the model at version %d", seed, keyRange, version)
				}
			}
		}
		requireNoError(t, subject.Close())
	}
}
