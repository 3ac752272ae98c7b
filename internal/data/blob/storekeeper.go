package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// storeKeeper owns one chunkStore: it opens, rebuilds, compacts, scrubs and erases it. A Holder has one for chunks and one for fragments.
type storeKeeper struct {
	env            environment.Environment
	storeDirectory string
	tasks          *lifetime.Group
	// These must not block. onUnknownLoss reports that any group may have lost items.
	onItemDamage  func(groupID uint64, id itemID, err error)
	onUnknownLoss func()

	indexDamaged, scrubRequested, compactionRequested, groupReleased, rereadRequested lifetime.Signal

	// mutex also guards the groups of the type that embeds the keeper.
	mutex sync.Mutex
	// chunks is nil before openChunks, during a rebuild of its index, and after closeChunks.
	chunks *chunkStore
}

func newStoreKeeper(env environment.Environment, storeDirectory string, tasks *lifetime.Group) *storeKeeper {
	return &storeKeeper{
		env: env, storeDirectory: storeDirectory, tasks: tasks, indexDamaged: lifetime.NewSignal(), scrubRequested: lifetime.NewSignal(),
		compactionRequested: lifetime.NewSignal(), groupReleased: lifetime.NewSignal(), rereadRequested: lifetime.NewSignal(),
	}
}

func (k *storeKeeper) openChunks(discardIndex bool) error {
	chunks, err := openChunkStore(k.env, k.storeDirectory, chunkListener{
		onItemDamage: k.onItemDamage,
		onSegmentDamage: func(segment uint64, err error) {
			k.env.Logger.Error("chunk pack is damaged; copying its chunks from other members", "directory", k.storeDirectory, "pack", segment, "error", err)
			k.scrubRequested.Send()
			k.compactionRequested.Send()
		},
		onIndexDamage: func(err error) {
			if k.env.Disk.HasFailedSync() {
				// err may be that of another file, and the node is stopping.
				return
			}
			k.env.Logger.Error("chunk index is damaged", "error", err.Error())
			k.indexDamaged.Send()
		},
	}, discardIndex)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.chunks = chunks
	k.rereadRequested.Send()
	return err
}

func (k *storeKeeper) closeChunks() error {
	k.mutex.Lock()
	chunks := k.chunks
	k.chunks = nil
	k.mutex.Unlock()
	if chunks == nil {
		return nil
	}
	return chunks.close()
}

// useChunks runs operation with the chunk store, if that is verified.
func (k *storeKeeper) useChunks(operation func(*chunkStore) error) error {
	return k.useUnverifiedChunks(func(chunks *chunkStore) error {
		if !chunks.isVerified.Load() {
			return errIndexUnverified
		}
		return operation(chunks)
	})
}

// useUnverifiedChunks runs operation with the chunk store, which stays open meanwhile. operation may read and store chunks,
// and list the groups. It must not take a row for a readable chunk, nor the absence of known damage for an intact store.
func (k *storeKeeper) useUnverifiedChunks(operation func(*chunkStore) error) error {
	k.mutex.Lock()
	chunks := k.chunks
	if chunks == nil {
		k.mutex.Unlock()
		return errHolderClosed
	}
	chunks.users.Add(1)
	k.mutex.Unlock()
	defer chunks.users.Done()
	return operation(chunks)
}

// maintainChunks rebuilds a damaged index, and frees the space of swept chunks and dropped groups.
func (k *storeKeeper) maintainChunks(ctx context.Context) {
	// quiet fires once no garbage has appeared, and no compaction has failed, for two read windows.
	// settled fires as long after the last release of a group, however many deletes follow.
	var quiet, settled <-chan time.Time
	startTimer := func() <-chan time.Time {
		readWindowMs := cmp.Or(k.env.View.GetState().Map.Settings.GetReadWindowMs(), topology.NewDefaultSettings().ReadWindowMs)
		return time.After(2 * time.Duration(readWindowMs) * time.Millisecond)
	}
	compactPacks := func(livePercent int64) {
		err := k.useChunks(func(chunks *chunkStore) error { return chunks.compactPacks(ctx, livePercent) })
		if err != nil && ctx.Err() == nil {
			k.env.Logger.Warn("compaction of chunk packs failed", "error", err)
		}
		if err != nil || livePercent != quietMaxLivePercent {
			quiet = startTimer()
		}
	}
	for k.waitForVerification(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-k.compactionRequested:
			compactPacks(maxLivePercent)
		case <-k.groupReleased:
			compactPacks(maxLivePercent)
			settled = startTimer()
		case <-settled:
			compactPacks(quietMaxLivePercent)
		case <-quiet:
			compactPacks(quietMaxLivePercent)
		case <-k.indexDamaged:
			if !errors.Is(k.useUnverifiedChunks(func(chunks *chunkStore) error { return chunks.index.checkError(nil) }), errIndexDamaged) {
				continue // The damaged index has been replaced already, or the node is stopping.
			}
			if err := k.closeChunks(); err != nil {
				k.env.Logger.Warn("closing the damaged chunk index failed", "error", err)
			}
			// The rebuild omits the chunks in damaged packs without naming their groups.
			k.onUnknownLoss()
			if err := k.openChunks(true); err != nil {
				k.env.OnFatal(fmt.Errorf("rebuild chunk index: %w", err))
				return
			}
		}
	}
}

// waitForVerification returns once the current chunk store, if any, is verified, has failed or has closed. It returns false if ctx has ended.
func (k *storeKeeper) waitForVerification(ctx context.Context) bool {
	k.mutex.Lock()
	chunks := k.chunks
	k.mutex.Unlock()
	if chunks != nil {
		select {
		case <-chunks.verificationEnded:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// isVerifying reports whether the chunk store is open and not yet verified. The caller holds k.mutex.
func (k *storeKeeper) isVerifying() bool { return k.chunks != nil && !k.chunks.isVerified.Load() }

// limitToLifetime returns a context that also ends when the holder closes.
func (k *storeKeeper) limitToLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(k.tasks.GetContext(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
