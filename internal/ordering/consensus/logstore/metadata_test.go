package logstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

func zeroRange(disk vfs.FS, path string, offset, byteCount uint32) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, byteCount), int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

// damageHeader cuts the power, and zeroes the start of one file. Crashes during the next Open are checked too.
func (c *storeChecker) damageHeader(t *rapid.T) {
	c.syncLog(t)
	paths := []string{"/log/metadata", "/log/metadata.copy", "/log/headers"}
	for _, segment := range c.store.Files.wal.ListSegments() {
		paths = append(paths, fmt.Sprintf("/log/log/%012d.wal", segment.Number))
	}
	c.disk = c.disk.CrashClone(vfs.CrashCloneCfg{})
	c.requireNoError(zeroRange(c.disk, rapid.SampledFrom(paths).Draw(t, "path"), 0, wal.SegmentOverheadBytes))
	c.openWithCrashImages()
	c.checkDurability()
}

// patchBase reopens the log on a base at any synced index. Only a committed one leaves the log undamaged.
func (c *storeChecker) patchBase(t *rapid.T) {
	c.syncLog(t)
	log, model := c.store.Log, c.getModel()
	index := rapid.Uint64Range(model.baseIndex, model.getLastIndex()).Draw(t, "index")
	disk := c.disk.CrashClone(vfs.CrashCloneCfg{})
	store, err := Open(Options{FS: disk, Directory: "/log", NodeID: 1, InitialVoters: []uint64{1, 2}, CheckpointIndex: index, Patches: Patches{Base: log.DescribeBase(index)}})
	if c.requireNoError(err); (store.Damage == nil) != (index <= log.State.Commit) {
		t.Fatalf("base index %d and commit index %d gave the damage %v", index, log.State.Commit, store.Damage)
	}
	if store.Damage == nil {
		c.disk, c.models = disk, []logModel{{index, model.terms[index-model.baseIndex:]}}
		c.cutPower(t)
	}
}

func TestLogWithIntactRecordsSurvivesDamageToAnyOneFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &storeChecker{
			t: t, disk: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			models: []logModel{{1, []uint64{1}}},
		}
		c.reopenStore()
		t.Repeat(map[string]func(*rapid.T){
			"append": c.appendEntries, "append again": c.appendEntries,
			"reset": c.resetLog, "compact": c.compactLog, "cut power": c.cutPower, "damage": c.damageHeader, "patch base": c.patchBase,
		})
	})
}
