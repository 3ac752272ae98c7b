package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/processor"
)

const (
	pollInterval = 250 * time.Millisecond
	// stallPollCount is the number of whole poll intervals after which an operation counts as stalled.
	stallPollCount = 2
	// turnsPerPoll exceeds the number of times that one operation queues for a processor.
	turnsPerPoll = 4
)

// Config configures a Guard.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnFatal receives the first failed sync.
	OnFatal func(error)
}

// Guard is the file system of one node. A nil Guard reports a healthy disk of unknown size.
type Guard struct {
	vfs.FS
	config Config
	tasks  *lifetime.Group
	// reads is received by the idle goroutines of RunRead.
	reads chan func()
	gate  writeGate

	usage        atomic.Pointer[vfs.DiskUsage]
	writtenBytes atomic.Int64
	pendingBytes atomic.Int64
	recentPuts   recentPuts
	// maxWrittenBytes is the value of writtenBytes at which the free space of the last measureUsage is used up.
	// measuredPendingBytes is the value of pendingBytes at that call.
	maxWrittenBytes, measuredPendingBytes atomic.Int64
	// ballastBytes is the size of the last allocation, or 0 if the ballast has shrunk since. ballastLock is a
	// semaphore for changes of the file.
	ballastBytes     atomic.Int64
	ballastLock      chan struct{}
	isBallastReduced bool
	reserve          atomic.Pointer[Reserve]
	syncFailure      atomic.Pointer[error]
	// waitingCount is the number of writes that wait for space.
	waitingCount atomic.Int64
	// disposableRefusalTime is the time of the last error of checkDisposableSpace, or nil.
	disposableRefusalTime atomic.Pointer[time.Time]

	syncTotalsMutex sync.Mutex
	syncTotals      SyncTotals

	// A running operation is counted in the slot that was current when it began. The slots swap only
	// when the other one is empty, so a stall is detected without reading the clock on each operation.
	runningCounts [2]atomic.Int64
	currentSlot   atomic.Uint32
	isStalled     atomic.Bool
	// nextStall is closed and replaced after isStalled is set.
	nextStall atomic.Pointer[chan struct{}]
}

// NewGuard wraps config.FS. The caller must call Stop.
func NewGuard(config Config) *Guard {
	g := &Guard{FS: config.FS, config: config, tasks: lifetime.NewGroup(), reads: make(chan func()), ballastLock: make(chan struct{}, 1)}
	g.usage.Store(&vfs.DiskUsage{})
	g.nextStall.Store(new(make(chan struct{})))
	return g
}

// StartMonitoring starts to follow the free space and to detect stalls. The caller must own
// config.Directory.
func (g *Guard) StartMonitoring() {
	g.pollUsage()
	g.tasks.StartPeriodic(pollInterval, func(context.Context) { g.pollUsage() })
	blockedPollCount := 0
	g.tasks.StartPeriodic(pollInterval, func(context.Context) {
		if blockedPollCount++; g.waitForRunnableOperations(&g.runningCounts[1-g.currentSlot.Load()]) {
			g.currentSlot.Store(1 - g.currentSlot.Load())
			blockedPollCount = 0
		}
		if isStalled := blockedPollCount >= stallPollCount; g.isStalled.Swap(isStalled) != isStalled && isStalled {
			close(*g.nextStall.Swap(new(make(chan struct{}))))
			g.config.Logger.Warn("the disk is stalled; reads go to other nodes until it answers")
		}
	})
}

// waitForRunnableOperations reports whether runningCount reaches 0 once its operations have had their turns. One that the
// device has completed still waits for a processor, whereas a timer wakes the poll ahead of the run queue.
func (g *Guard) waitForRunnableOperations(runningCount *atomic.Int64) bool {
	for turn := 0; turn < turnsPerPoll && runningCount.Load() > 0; turn++ {
		processor.Yield()
	}
	return runningCount.Load() == 0
}

// Stop ends the monitoring, and makes the writes that wait for space fail. Files stay usable.
func (g *Guard) Stop() { g.tasks.Stop() }

func (g *Guard) measureUsage() (vfs.DiskUsage, error) {
	writtenBytes := g.writtenBytes.Load()
	g.measuredPendingBytes.Store(g.pendingBytes.Load())
	usage, err := g.GetDiskUsage(g.config.Directory)
	if err == nil {
		g.maxWrittenBytes.Store(writtenBytes + int64(usage.AvailBytes))
	}
	return usage, err
}

func (g *Guard) pollUsage() {
	defer g.recentPuts.beginInterval()
	measured, err := g.measureUsage()
	if err != nil {
		return
	}
	usage := g.computeEffectiveUsage(measured)
	previous := g.usage.Swap(&usage)
	if level := GetSpaceLevel(usage); level > GetSpaceLevel(*previous) {
		g.config.Logger.Warn("the disk is full; this node takes no new objects",
			"free_bytes", usage.AvailBytes, "reserved_bytes", GetReservedBytes(usage), "accepts_deletes", level < SpaceExhausted)
	}
	g.adjustBallast(measured)
}

// GetUsage returns the last result of computeEffectiveUsage, which is zero if the file system reports none.
func (g *Guard) GetUsage() vfs.DiskUsage {
	if g == nil {
		return vfs.DiskUsage{}
	}
	return *g.usage.Load()
}

// IsStalled reports whether an operation has waited for the device for at least half a second. A caller
// that can use another node's disk should do so.
func (g *Guard) IsStalled() bool { return g != nil && g.isStalled.Load() }

// IsWaitingForSpace reports whether a write waits for space. A nil Guard is allowed.
func (g *Guard) IsWaitingForSpace() bool { return g != nil && g.waitingCount.Load() > 0 }

// HasFailedSync reports whether a sync has failed, after which every write fails too. A nil Guard is allowed.
func (g *Guard) HasFailedSync() bool { return g != nil && g.syncFailure.Load() != nil }

// beginOperation returns the counter that the caller must decrement.
func (g *Guard) beginOperation() *atomic.Int64 {
	counter := &g.runningCounts[g.currentSlot.Load()]
	counter.Add(1)
	return counter
}

// runWrite repeats write, which changes the file name, until it does not fail for lack of space.
func (g *Guard) runWrite(name string, write func() error) error {
	return g.repeatWrite(name, true, write)
}

// repeatWrite is runWrite, but without canWait it returns ENOSPC once the ballast is used up.
func (g *Guard) repeatWrite(name string, canWait bool, write func() error) error {
	defer g.beginOperation().Add(-1)
	for stepBytes, hasWaited := int64(minBallastStepBytes), false; ; {
		if failure := g.syncFailure.Load(); failure != nil {
			return *failure
		}
		err := g.gate.runChange(write)
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		// Another write may just have released the rest of the ballast.
		if g.shrinkBallast(stepBytes) || g.reserve.Load().releaseSpace(name, stepBytes) || stepBytes == minBallastStepBytes {
			stepBytes = min(2*stepBytes, maxBallastBytes)
			continue
		}
		if !canWait {
			return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
		}
		if !hasWaited && g.tasks.GetContext().Err() == nil {
			hasWaited = true
			if g.waitingCount.Add(1) == 1 {
				g.config.Logger.Error("the disk has no space left; writes wait until some is freed", "error", err)
			}
			defer g.waitingCount.Add(-1)
		}
		if !lifetime.Sleep(g.tasks.GetContext(), pollInterval) {
			return err
		}
	}
}

// runSync never repeats a sync: after a failure the kernel may have dropped the pages, and a
// second call would succeed without them.
func (g *Guard) runSync(name string, sync func() error) error {
	defer g.beginOperation().Add(-1)
	if failure := g.syncFailure.Load(); failure != nil {
		return *failure
	}
	err := sync()
	// These two errors may come from an ancestor of the data directory, and are left to the caller.
	if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
		if failure := fmt.Errorf("a sync of %s failed: %w", name, err); g.syncFailure.CompareAndSwap(nil, &failure) {
			g.config.OnFatal(failure)
		}
	}
	return err
}
