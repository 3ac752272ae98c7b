package quota

import (
	"context"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

// measurement is the exact usage of a prefix at a version.
type measurement struct {
	// number counts the measurements that the account had begun with this one. It is 0 before the first.
	number  uint64
	version keyspace.Version
	usage   object.Usage
}

// account is one gateway's state of one quota.
type account struct {
	prefix string
	// measurementSlot admits one measurement at a time.
	measurementSlot chan struct{}

	mutex      sync.Mutex
	limits     object.Usage
	latest     measurement
	begunCount uint64
	// unmeasured is the admitted growth that latest may lack, and finished the part of it whose commits have ended.
	unmeasured, finished object.Usage
	// undecided is a part of unmeasured, and not of finished. checkedFloor is the latest argument of finishExpired.
	undecided    map[certifier.TransactionID]undecidedCommit
	checkedFloor keyspace.Version
}

// reserveFromShare admits growth without a measurement if the unmeasured growth stays within fraction of the limits,
// and the latest measurement is not before minVersion.
func (a *account) reserveFromShare(id certifier.TransactionID, growth object.Usage, fraction float64, minVersion keyspace.Version) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	share := object.Usage{Bytes: int64(fraction * float64(a.limits.Bytes)), ObjectCount: int64(fraction * float64(a.limits.ObjectCount))}
	return a.latest.number > 0 && a.latest.version >= minVersion && canGrow(a.unmeasured, growth, share) && a.reserveLocked(id, growth)
}

// reserveMeasured admits growth, or returns QuotaExceeded if usage has no room for it. It does neither if only
// commits in flight, which may abort or be a part of usage, take the room.
func (a *account) reserveMeasured(id certifier.TransactionID, usage, growth object.Usage) (isReserved bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !canGrow(usage, growth, a.limits) {
		return false, newExceededError(a.prefix, usage, growth, a.limits)
	}
	return a.reserveLocked(id, growth), nil
}

// reserveLocked does not count the earlier sends of id, since at most one send commits.
func (a *account) reserveLocked(id certifier.TransactionID, growth object.Usage) bool {
	if !canGrow(a.latest.usage.Add(a.unmeasured).Subtract(a.undecided[id].growth), growth, a.limits) {
		return false
	}
	a.unmeasured = a.unmeasured.Add(growth)
	return true
}

func (a *account) finishGrowth(growth object.Usage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.finished = a.finished.Add(growth)
}

// setLimits also ends the use of the latest measurement, which may be far below a usage that exceeds the new limits.
func (a *account) setLimits(limits object.Usage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.limits, a.latest.number = limits, 0
}

// measureUsage returns a measurement that began after the call. Concurrent callers share one call of measure.
func (a *account) measureUsage(ctx context.Context, measure func(ctx context.Context, prefix string) (measurement, error)) (measurement, error) {
	a.mutex.Lock()
	earlierCount := a.begunCount
	a.mutex.Unlock()
	if err := acquireSlot(ctx, a.measurementSlot); err != nil {
		return measurement{}, err
	}
	defer func() { <-a.measurementSlot }()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.latest.number > earlierCount {
		return a.latest, nil
	}
	a.begunCount++
	covered := a.finished
	a.mutex.Unlock()
	next, err := measure(ctx, a.prefix)
	a.mutex.Lock()
	if next.number = a.begunCount; err == nil {
		a.latest, a.unmeasured, a.finished = next, a.unmeasured.Subtract(covered), a.finished.Subtract(covered)
	}
	return next, err
}

func acquireSlot(ctx context.Context, slot chan struct{}) error {
	select {
	case slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "checking the quotas: %v", ctx.Err())
	}
}
