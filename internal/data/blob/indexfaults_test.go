package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// indexFaultRun is a chunk store's life on a disk on which the index's operations may fail.
type indexFaultRun struct {
	t  *testing.T
	fs vfs.FS
	// acknowledged holds the chunks that must be readable whenever the store answers.
	acknowledged []*blobpb.Item
	// isReported is set by a fatal error, and by damage that a holder would repair.
	isReported atomic.Bool
}

// useStore opens the store, runs operation and closes it. It returns the first error.
func (r *indexFaultRun) useStore(operation func(*chunkStore) error) error {
	env := environment.Environment{View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{})), FS: r.fs, Logger: slog.New(slog.DiscardHandler), OnFatal: func(error) { r.isReported.Store(true) }}
	store, err := openChunkStore(env, "/chunks", chunkListener{
		onItemDamage:    func(_ uint64, id itemID, err error) { r.t.Errorf("chunk %v was dropped: %v", id, err) },
		onSegmentDamage: func(_ uint64, err error) { r.t.Errorf("a pack was taken for damaged: %v", err) },
		onIndexDamage:   func(error) { r.isReported.Store(true) },
	}, false)
	if err != nil {
		r.isReported.Store(true)
		return err
	}
	err = operation(store)
	_ = store.close() // The next open shows whether a failure here has lost anything.
	return err
}

func (r *indexFaultRun) readChunks(store *chunkStore) error {
	for _, expected := range r.acknowledged {
		item, err := store.readItem(1, getItemID(expected))
		if err != nil {
			return err
		}
		if !bytes.Equal(item.GetData(), expected.Data) {
			r.t.Errorf("chunk %d is %q, expected %q", expected.Sequence, item.GetData(), expected.Data)
		}
	}
	return nil
}

// writeTables makes enough overlapping tables for a compaction.
func (r *indexFaultRun) writeTables(store *chunkStore) error {
	for range 3 {
		sequence := uint64(len(r.acknowledged))
		item := newItem(itemID{sequence % 2, sequence}, fmt.Appendf(nil, "chunk %d", sequence))
		if err := store.storeItems(1, []*blobpb.Item{item}); err != nil {
			return err
		}
		r.acknowledged = append(r.acknowledged, item)
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		err := store.index.flush(ctx)
		if cancel(); err != nil {
			return err
		}
	}
	synctest.Wait()
	return r.readChunks(store)
}

// Each operation on the index's files fails in turn, once or from then on.
func TestIndexFileErrorsAreReportedWithoutPanicOrLoss(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		for failingIndex, isReached := int64(1), true; isReached && !t.Failed(); failingIndex++ {
			synctest.Test(t, func(t *testing.T) {
				memory := vfs.NewMem()
				var operationCount atomic.Int64
				run := &indexFaultRun{t: t, fs: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if !strings.HasPrefix(operation.Path, "/chunks/index") {
						return nil
					}
					if index := operationCount.Add(1); index == failingIndex || isPermanent && index > failingIndex {
						return syscall.EIO
					}
					return nil
				}))}
				for range 2 {
					if err := run.useStore(run.writeTables); err != nil && !run.isReported.Load() {
						t.Errorf("operation %d (permanent: %t) caused neither a repair nor a stop, but %v", failingIndex, isPermanent, err)
					}
				}
				isReached, run.fs = operationCount.Load() >= failingIndex, memory
				requireNoError(t, run.useStore(run.readChunks))
			})
		}
	}
}

func TestFailedManifestSyncIsNeverAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		run := &indexFaultRun{t: t, fs: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") {
				return syscall.EIO
			}
			return nil
		}))}
		err := run.useStore(func(store *chunkStore) error {
			isFailing.Store(true)
			return run.writeTables(store)
		})
		if !errors.Is(err, syscall.EIO) || len(run.acknowledged) != 1 || !run.isReported.Load() {
			t.Errorf("got %v after %d flushes, expected that the first one fails and stops the node", err, len(run.acknowledged))
		}
	})
}

// One bit flips at a time, throughout each file of the index.
func TestIndexFileDamageIsRepairedWithoutPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intact := vfs.NewCrashableMem()
		run := &indexFaultRun{t: t, fs: intact}
		requireNoError(t, run.useStore(run.writeTables))
		names, err := intact.List("/chunks/index")
		requireNoError(t, err)
		for _, name := range names {
			path := "/chunks/index/" + name
			info, err := intact.Stat(path)
			requireNoError(t, err)
			for offset := int64(0); offset < info.Size(); offset += 1 + info.Size()/150 {
				run.fs = vfs.NewMem()
				_, err := vfs.Clone(intact, run.fs, "/chunks", "/chunks")
				requireNoError(t, err)
				flipFileBit(t, run.fs, path, offset)
				if err := run.useStore(run.readChunks); err != nil || t.Failed() {
					t.Fatalf("after a flip at offset %d of %s: %v", offset, name, err)
				}
			}
		}
	})
}

// The index after the restart rests on a manifest that is not durable, and compaction removes packs meanwhile.
func TestChunksSurviveAFailedManifestSyncAndALaterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, device := newFixture(t, 1, newGroup(1, 1, 1)), &faultfs.Device{}
		isLive := func(id object.ChunkID) bool { return id.LeaseEpoch == 1 }
		chunks := f.putChunks(1, 1, 5, 1000)
		f.putChunks(1, 2, 50, 1000)
		f.stopNode(1)
		env := f.RestartNode(1, device.Mount(f.getFS(1)))
		env.OnFatal = func(error) {}
		holder, err := OpenHolder(env, testDirectory)
		requireNoError(t, err)
		device.FailNextSync(func(path string) bool { return strings.Contains(path, "MANIFEST") })
		if err := holder.Sweep(t.Context(), 1, 3, isLive); !errors.Is(err, syscall.EIO) {
			t.Errorf("the sweep returned error %v, expected that of the sync", err)
		}
		f.StopNode(1)
		_ = holder.Close() // It may repeat the error of the sync.

		f.startNode(1, device.Mount(f.getFS(1)))
		requireNoError(t, f.holders[1].Sweep(t.Context(), 1, 3, isLive))
		image := f.cutPower(0, 1)[1]
		requireNoError(t, device.EvictFailedPages(image))
		f.startNode(1, image)
		f.requireChunks(1, chunks)
	})
}
