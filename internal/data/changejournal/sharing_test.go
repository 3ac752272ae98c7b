package changejournal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	bundleLogDirectory = "batches"
	bundleSegmentBytes = 16 << 10
	pinnedPath         = bundleLogDirectory + "/000000000003.pinned"
)

// sharingFixture is a fixture whose journal refers to a bundle log. It is that BundleLog too.
type sharingFixture struct {
	*fixture
	*wal.Log
	positions map[object.BatchRef]wal.Position
}

func (f *sharingFixture) IsShareable() bool { return true }

func (f *sharingFixture) LocateBatch(ref object.BatchRef) (wal.Position, int, bool) {
	position, isStored := f.positions[ref]
	return position, int(position.Length), isStored
}

func newSharingFixture(t testing.TB, seed uint64, maxBytes int64) *sharingFixture {
	config := Config{MaxBytes: maxBytes, MemoryBytes: 1, MinSharingBytes: 1, BundleLogDirectory: bundleLogDirectory}
	f := &sharingFixture{fixture: newFixture(t, seed, config), positions: map[object.BatchRef]wal.Position{}}
	f.openBundleLog()
	return f
}

func (f *sharingFixture) openBundleLog() {
	var err error
	f.Log, err = wal.Open(wal.Options{FS: f.config.FS, Directory: bundleLogDirectory, SegmentBytes: bundleSegmentBytes, Recycle: true, SkipReplay: true}, nil)
	f.requireNoError(err)
	f.journal.ShareBundleLog(f)
}

// reopenOn abandons both logs, opens those of disk, and returns the replayed commits.
func (f *sharingFixture) reopenOn(disk vfs.FS, replayAfter keyspace.Version) []object.Commit {
	f.config.FS = disk
	defer f.openBundleLog()
	return f.open(replayAfter)
}

// appendBatch appends the commits of one batch, of which some bundles are sliced and some abort. It writes the batch to
// the bundle log if isStored.
func (f *sharingFixture) appendBatch(isStored bool) {
	// These are the headers of a record of the bundle log, and of an uncompressed batch.
	record := slices.Concat([]byte{1}, make([]byte, 28), []byte{1, 0})
	block, ref := Block{After: f.through, Ranges: allKeys}, object.BatchRef{GroupID: 1, BatchID: f.generator.Uint64()}
	for index := range uint32(6) {
		commit := object.Commit{Version: f.through + 1, TimeMs: f.through, Fields: codec.AppendField(nil, 2, "principal")}
		for _, folder := range []string{"a", "b"} {
			var descriptor []byte
			for range 40 {
				descriptor = binary.LittleEndian.AppendUint64(descriptor, f.generator.Uint64())
			}
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprint(folder, "/", f.through), Descriptor: descriptor})
		}
		bundle := object.AppendBundle(nil, commit.Mutations, commit.Fields)
		if f.generator.IntN(2) == 0 {
			bundle = object.AppendSlicedBundle(nil, []object.Slice{
				{Limits: keyspace.NewPrefixRange("a"), Mutations: commit.Mutations[:1]}, {Limits: keyspace.NewPrefixRange("b"), Mutations: commit.Mutations[1:]},
			}, commit.Fields)
		}
		if record = codec.AppendBytes(append(record, byte(index)), bundle); index == 0 || f.generator.IntN(8) > 0 {
			block.Commits, block.BundleRefs = append(block.Commits, commit), append(block.BundleRefs, object.BundleRef{Batch: ref, Index: index, Hash: object.HashBundle(bundle)})
			f.through++
			f.rangesByVersion[f.through] = allKeys
		}
	}
	if isStored {
		position, err := f.Append(record)
		f.requireNoError(errors.Join(err, f.Sync()))
		f.positions[ref] = position
	}
	block.Through, f.model.Commits = f.through, append(f.model.Commits, block.Commits...)
	f.requireNoError(f.journal.Append(block))
}

// writeBatches syncs a block for each of batchCount batches, and then reclaims the bundle log.
func (f *sharingFixture) writeBatches(batchCount int) {
	for range batchCount {
		f.appendBatch(true)
		_, err := f.journal.Sync()
		f.requireNoError(err)
	}
	f.requireNoError(f.RemoveSegmentsBefore(math.MaxUint64))
}

func (f *sharingFixture) sumFileBytes(directory, suffix string) (byteCount int64) {
	names, err := f.config.FS.List(directory)
	f.requireNoError(err)
	for _, name := range names {
		info, err := f.config.FS.Stat(directory + "/" + name)
		if f.requireNoError(err); strings.HasSuffix(name, suffix) {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func TestSharedBundlesSurviveAPowerLossAtAnyOperation(t *testing.T) {
	for seed := range uint64(6) {
		f, random := newSharingFixture(t, seed, 1<<20), rand.New(rand.NewPCG(seed, 1))
		disk, floor, checkpoint, synced := f.config.FS.(*vfs.MemFS), f.through, f.through, f.through
		checkCrash := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || random.IntN(4) > 0 {
				return nil
			}
			crashed := &sharingFixture{fixture: new(*f.fixture)}
			replayed := crashed.reopenOn(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), checkpoint)
			crashed.through = max(crashed.journal.GetThrough(), checkpoint)
			if expected := f.model.GetChanges(keyspace.FullRange, checkpoint, crashed.through); crashed.through < synced || !storetest.AreCommitsEqual(replayed, expected) {
				t.Fatalf("replayed %d commits through %d, expected %d through at least %d", len(replayed), crashed.through, len(expected), synced)
			}
			f.requireNoError(errors.Join(crashed.journal.GetSegmentDamage(), crashed.RemoveSegmentsBefore(math.MaxUint64), crashed.journal.Trim(floor, checkpoint)))
			if oldest := crashed.checkRead(keyspace.FullRange, floor, math.MaxInt); oldest != 0 {
				t.Fatalf("the journal starts after version %d, expected floor %d", oldest, floor)
			}
			return nil
		})
		f.reopenOn(errorfs.Wrap(disk, checkCrash), 0)
		f.requireNoError(f.journal.Restart(f.through))
		for range 100 {
			f.appendBatch(f.generator.IntN(5) > 0)
			switch f.generator.IntN(5) {
			case 0:
				f.requireNoError(f.journal.Flush())
			case 1:
				f.requireNoError(f.RemoveSegmentsBefore(math.MaxUint64))
			case 2:
				floor, checkpoint = f.generator.DrawVersion(floor, synced), f.generator.DrawVersion(checkpoint, synced)
				f.requireNoError(f.journal.Trim(floor, checkpoint))
			default:
				through, err := f.journal.Sync()
				synced = through
				f.requireNoError(err)
			}
		}
		if len(f.ListPinnedSegments()) == 0 {
			t.Fatal("the journal has pinned no segment")
		}
	}
}

func TestPinnedSegmentsCountTowardTheByteCap(t *testing.T) {
	f := newSharingFixture(t, 1, 10*bundleSegmentBytes)
	f.writeBatches(150)
	if ownBytes, pinnedBytes := f.sumFileBytes(journalDirectory, ""), f.sumFileBytes(bundleLogDirectory, ".pinned"); ownBytes > pinnedBytes/10 {
		t.Errorf("the journal wrote %d bytes for %d pinned ones, expected at most a tenth", ownBytes, pinnedBytes)
	}
	for range 3 {
		f.reopenOn(f.config.FS, f.through)
		f.requireNoError(f.journal.Trim(0, f.through))
		if byteCount := f.sumFileBytes(bundleLogDirectory, ".pinned"); byteCount > f.config.MaxBytes || byteCount < f.config.MaxBytes/2 {
			t.Fatalf("%d bytes are pinned, expected just under %d", byteCount, f.config.MaxBytes)
		}
		if oldest := f.checkRead(keyspace.FullRange, f.journal.GetStart(allKeys), math.MaxInt); oldest != 0 {
			t.Fatalf("the retained commits through version %d are unreadable", oldest)
		}
		f.writeBatches(20)
	}
}

func TestRetiredBundlesAreUnpinnedInAnIdleJournal(t *testing.T) {
	f := newSharingFixture(t, 1, 1<<20)
	f.writeBatches(1)
	f.requireNoError(f.journal.RetireFiles())
	f.writeBatches(1)
	f.requireNoError(errors.Join(f.RetireFiles(), f.RemoveSegmentsBefore(math.MaxUint64), f.journal.Trim(f.through, f.through)))
	if byteCount := f.sumFileBytes(bundleLogDirectory, ""); byteCount != wal.SegmentOverheadBytes {
		t.Errorf("the bundle log has %d bytes, expected one empty segment", byteCount)
	}
}

func TestDamageToSharedBundlesIsDamageToTheJournal(t *testing.T) {
	for name, damageLog := range map[string]func(disk vfs.FS) error{
		"missing segment": func(disk vfs.FS) error { return disk.Remove(pinnedPath) },
		"overwritten bytes": func(disk vfs.FS) error {
			file, err := disk.OpenReadWrite(pinnedPath, vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.WriteAt([]byte("damage"), 500)
			}
			return err
		},
		"other bundle with valid checksums": func(disk vfs.FS) error {
			file, err := disk.OpenReadWrite(pinnedPath, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			record := make([]byte, bundleSegmentBytes/2)
			_, readErr := file.ReadAt(record, wal.SegmentOverheadBytes)
			record[200]++
			binary.LittleEndian.PutUint32(record[8:], codec.ComputeChecksum(record[wal.RecordOverheadBytes:][:binary.LittleEndian.Uint32(record)]))
			_, err = file.WriteAt(record, wal.SegmentOverheadBytes)
			return errors.Join(readErr, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSharingFixture(t, 1, 1<<20)
			f.writeBatches(20)
			f.requireNoError(damageLog(f.config.FS))
			oldest := f.checkRead(keyspace.FullRange, keyspace.InitialVersion, 1)
			if oldest == 0 || f.journal.GetDamageCount() != 1 {
				t.Errorf("a read is truncated at version %d with damage count %d, expected one damaged block", oldest, f.journal.GetDamageCount())
			}
			replayed, _ := SplitCommits(f.reopenOn(f.config.FS, 0), oldest)
			if count := len(replayed); f.journal.GetSegmentDamage() == nil || count == 0 || replayed[count-1].Version == oldest || !storetest.AreCommitsEqual(replayed, f.model.Commits[:count]) {
				t.Errorf("replayed %d commits with damage %v, expected those before the block through %d", count, f.journal.GetSegmentDamage(), oldest)
			}
		})
	}
}

func TestTransientReadErrorsUnpinNothing(t *testing.T) {
	for _, path := range []string{pinnedPath, fmt.Sprintf("%s/%012d.wal", journalDirectory, 5)} {
		f := newSharingFixture(t, 1, 1<<20)
		f.writeBatches(20)
		var isFailing atomic.Bool
		isFailing.Store(true)
		f.reopenOn(errorfs.Wrap(f.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
				return syscall.EIO
			}
			return nil
		})), f.through)
		if !f.journal.HasUnreadableCommits(keyspace.InitialVersion) {
			t.Fatalf("EIO from %s hides no commit", path)
		}
		f.requireNoError(f.journal.Trim(0, f.through))
		isFailing.Store(false)
		if replayed := f.reopenOn(f.config.FS, 0); !storetest.AreCommitsEqual(replayed, f.model.Commits) {
			t.Errorf("replayed %d commits after EIO from %s, expected %d", len(replayed), path, len(f.model.Commits))
		}
	}
}

func TestUnreadablePinnedSegmentIsIndexedOnlyOnceItIsReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSharingFixture(t, 1, 1<<20)
		f.writeBatches(20)
		isFailing, otherReadCount := true, 0
		f.reopenOn(errorfs.Wrap(f.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch {
			case operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".pinned"):
			case operation.Path != pinnedPath:
				otherReadCount++
			case isFailing:
				return syscall.EIO
			}
			return nil
		})), f.through)
		otherReadCount = 0
		for range 10 {
			time.Sleep(rereadInterval)
			f.journal.RereadSegments(t.Context())
		}
		if otherReadCount > 0 {
			t.Errorf("RereadSegments read other segments %d times while %s returned EIO, expected 0", otherReadCount, pinnedPath)
		}
		isFailing = false
		time.Sleep(maxSegmentRereadDelay)
		f.journal.RereadSegments(t.Context())
		if oldest := f.checkRead(keyspace.FullRange, keyspace.InitialVersion, math.MaxInt); oldest != 0 {
			t.Errorf("the commits through version %d are unreadable after the last EIO", oldest)
		}
	})
}

func FuzzRestoreBundles(fuzzer *testing.F) {
	f := newSharingFixture(fuzzer, 1, 1<<20)
	f.appendBatch(false)
	f.writeBatches(1)
	record, readErr := f.journal.log.Read(f.journal.stored[0].position)
	_, body, decodeErr := decodeHeader(record)
	batches, loadErr := (&batchLoader{journal: f.journal}).loadBatches(body)
	f.requireNoError(errors.Join(readErr, decodeErr, loadErr))
	fuzzer.Add(body)
	fuzzer.Fuzz(func(t *testing.T, body []byte) {
		if commits, err := decodeBody(body, batches...); err == nil {
			if decoded, err := DecodeCommits(AppendCommits(nil, commits)); err != nil || !storetest.AreCommitsEqual(decoded, commits) {
				t.Errorf("round trip of %+v returned %+v; error: %v", commits, decoded, err)
			}
		}
	})
}
