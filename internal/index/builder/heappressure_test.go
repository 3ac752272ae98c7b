package builder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/generation"
)

func TestTruncatedPageBoundsTheReplacedBytes(t *testing.T) {
	const keyCount, maxBytes = 4000, 256 << 10
	formatKey := func(number int) string { return fmt.Sprintf("%05d%s", number, strings.Repeat("k", 900)) }
	loader, random := bindings.NewLoader(1), rand.New(rand.NewPCG(1, 1))
	for number := range keyCount {
		loader.Add(bindings.Binding{Key: formatKey(number), Version: 1})
	}
	set, page := loader.Finish(), shard.Changes{Through: 2 * keyCount}
	for version := range uint64(keyCount) {
		mutation := object.Mutation{Key: formatKey(random.IntN(keyCount)), Descriptor: make([]byte, random.IntN(3))}
		page.Commits = append(page.Commits, object.Commit{Version: version + 2, Mutations: []object.Mutation{mutation}})
	}
	for len(page.Commits) > 0 {
		part, _ := truncatePage(set, page, maxBytes)
		var changes []bindings.Change
		for _, commit := range part.Commits {
			mutation := commit.Mutations[0]
			changes = append(changes, bindings.Change{Binding: bindings.Binding{Key: mutation.Key, Version: commit.Version}, IsDelete: len(mutation.Descriptor) == 0})
		}
		next := set.Apply(changes, part.Through)
		// The estimate omits the redo log, the copied nodes and siblings that are larger than the leaf.
		limitBytes := 2*maxBytes + 1000*int64(len(changes))
		if replacedBytes := next.GetReplacedBytes() - set.GetReplacedBytes(); replacedBytes > limitBytes {
			t.Fatalf("%d changes replaced %d bytes, expected at most %d", len(changes), replacedBytes, limitBytes)
		}
		set, page.Commits = next, page.Commits[len(part.Commits):]
	}
	if _, through := set.GetInterval(); through != page.Through {
		t.Errorf("the last part ends at version %d, expected %d", through, page.Through)
	}
}

func TestFullHeapEvictsEarlyOnlyIfTheCurrentKeysDoNotFit(t *testing.T) {
	usage := heapUsage{memoryBytes: 1024, freeBytes: -100, indexBytes: 200}
	if actual := usage.getAvailableBytes(); actual != 56 {
		t.Errorf("%+v leaves %d bytes, expected the 56 of the guaranteed quarter", usage, actual)
	}
	if usage.indexBytes = 500; usage.getAvailableBytes() != -100 || usage.getEvictionDelay(0) != minEvictionDelay {
		t.Errorf("%+v leaves %d bytes and waits for %v, expected -100 and minEvictionDelay", usage, usage.getAvailableBytes(), usage.getEvictionDelay(0))
	}
	if usage.replacedBytes = 250; usage.getEvictionDelay(0) != maxEvictionDelay {
		t.Errorf("%+v waits for %v, expected maxEvictionDelay", usage, usage.getEvictionDelay(0))
	}
}

func TestFullHeapWaitsForReplacedPagesBeforeItEvictsAPartition(t *testing.T) {
	const copyCount, keyCount = 8, 4000
	runtime.GC()
	defer heapsize.SetMemoryLimit(heapsize.GetMemoryLimit())
	heapsize.SetMemoryLimit(32 << 20)
	synctest.Test(t, func(t *testing.T) {
		l := newIdleLineage()
		host, owner := l.host, l.partition
		host.config.Catalog, host.heapReliefSlot, host.partitions = generation.NewCatalog(), make(semaphore, 1), map[uint64]*partition{0: owner}
		defer host.config.Catalog.Close()
		owner.logger, owner.current = slog.New(slog.DiscardHandler), l
		ctx := owner.beginResidence(t.Context())
		buildCopies := func() (copies []*bindings.Set) {
			for range copyCount {
				loader := bindings.NewLoader(1)
				for number := range keyCount {
					loader.Add(bindings.Binding{Key: fmt.Sprintf("%01000d", number), Version: 1})
				}
				copies = append(copies, loader.Finish())
			}
			runtime.GC()
			return copies
		}
		var held atomic.Pointer[[]*bindings.Set]
		held.Store(new(buildCopies()))
		time.AfterFunc(3*minEvictionDelay, func() { held.Store(nil) })
		if err := owner.waitForHeap(ctx, 0); err != nil || held.Load() != nil {
			t.Fatalf("the wait returned %v, expected it to succeed once the copies are released", err)
		}
		held.Store(new(buildCopies()))
		if err := owner.waitForHeap(ctx, 0); !errors.Is(err, errEvicted) || held.Load() == nil {
			t.Errorf("the wait returned %v while the copies were held, expected errEvicted", err)
		}
	})
}

func TestOverloadedHeapSlowsOnlyAGrowingIndex(t *testing.T) {
	const memoryBytes = 64 << 20
	defer heapsize.SetMemoryLimit(heapsize.GetMemoryLimit())
	heapsize.SetMemoryLimit(memoryBytes)
	synctest.Test(t, func(t *testing.T) {
		l, otherBytes := newIdleLineage(), make([]byte, memoryBytes)
		l.bindLongKeys(4000, contenttable.ContentID{})
		runtime.GC()
		for _, expected := range []time.Duration{maxOverloadDelay, 0} {
			startTime := time.Now()
			if err := l.host.waitDuringOverload(t.Context()); err != nil || time.Since(startTime) != expected {
				t.Errorf("the wait took %v and returned %v, expected %v", time.Since(startTime), err, expected)
			}
		}
		runtime.KeepAlive(otherBytes)
		runtime.KeepAlive(l)
	})
}

func TestFullHeapEvictsALoadingPartitionOnlyIfThatFreesEnough(t *testing.T) {
	const memoryBytes, keyCount = 64 << 20, 20_000
	defer heapsize.SetMemoryLimit(heapsize.GetMemoryLimit())
	heapsize.SetMemoryLimit(memoryBytes)
	for _, loadingBytes := range []int64{0, memoryBytes / 4} {
		synctest.Test(t, func(t *testing.T) {
			l, otherBytes := newIdleLineage(), make([]byte, memoryBytes)
			host, resident, loading := l.host, l.partition, &partition{host: l.host, logger: slog.New(slog.DiscardHandler)}
			host.config.Catalog, host.heapReliefSlot, host.partitions = generation.NewCatalog(), make(semaphore, 1), map[uint64]*partition{0: resident, 1: loading}
			defer host.config.Catalog.Close()
			resident.logger, resident.current = loading.logger, l
			loader := bindings.NewLoader(2)
			for number := range keyCount {
				loader.Add(bindings.Binding{Key: fmt.Sprintf("%01000d", number), Version: 1})
			}
			l.finishRoundLocked(loader.Finish(), nil, keyCount)
			loading.eviction.Store(&evictionRecord{stateBytes: memoryBytes})
			loading.loadingBytes.Store(loadingBytes)
			ctx, cancel := context.WithCancel(resident.beginResidence(t.Context()))
			defer cancel()
			context.AfterFunc(loading.beginResidence(ctx), cancel)
			runtime.GC()
			err := resident.waitForHeap(ctx, 0)
			if isExpected := loadingBytes > 0; loading.isEvicted.Load() != isExpected || resident.isEvicted.Load() == isExpected {
				t.Errorf("with %d loading bytes the wait returned %v, and isEvicted is %v for the loading partition and %v for the resident one",
					loadingBytes, err, loading.isEvicted.Load(), resident.isEvicted.Load())
			}
			runtime.KeepAlive(otherBytes)
		})
	}
}
