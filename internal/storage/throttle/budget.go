package throttle

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// adjustInterval is the period over which latencies are averaged, and between changes of the rates.
const adjustInterval = 200 * time.Millisecond

// Source is a kind of foreground operation. Each has its own baseline latency.
type Source int

// The sources of foreground latency.
const (
	SourceCommit Source = iota
	SourceLogSync
	SourceBundleSync
	SourceChunkSync
	// SourceRead is a read of a shard replica, including its wait for the snapshot.
	SourceRead
	sourceCount
)

// Budget has the shares of a node's background work. Its zero value imposes no bound.
type Budget struct {
	// Repair restores a missing copy: repairs, drains, handoffs and the catch-up of a replica.
	Repair *Limiter
	// Maintenance covers collection, compaction, moves for balance and index work.
	Maintenance *Limiter
	// Scrub always runs at its floor.
	Scrub *Limiter
	// JournalReads covers readers of old changes, such as resumed watches. They pay for time, with ConvertProcessorTime.
	JournalReads *Limiter

	monitor *monitor
}

// NewBudget returns the Budget of a node.
func NewBudget() Budget {
	m := newMonitor()
	return Budget{
		Repair: m.addShare(repairPolicy), Maintenance: m.addShare(maintenancePolicy), Scrub: m.addShare(scrubPolicy),
		JournalReads: m.addShare(journalReadPolicy), monitor: m,
	}
}

// ConvertProcessorTime returns the cost in bytes of computing on one processor for duration.
func ConvertProcessorTime(duration time.Duration) (byteCount int) {
	return int(duration.Seconds() * allProcessorsRate / float64(runtime.GOMAXPROCS(0)))
}

// ObserveLatency records the duration of one foreground operation.
func (b Budget) ObserveLatency(source Source, duration time.Duration) {
	m := b.monitor
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latencies[source].sum += duration
	m.latencies[source].count++
	if source == SourceCommit || source == SourceBundleSync {
		m.lastCommitTime = time.Now()
	}
	m.finishPeriodIfDue()
}

// IsServingCommits reports whether the node has recently taken part in a commit. Bulk writes should
// then leave room for the syncs of further ones.
func (b Budget) IsServingCommits() bool {
	if b.monitor == nil {
		return false
	}
	b.monitor.mutex.Lock()
	defer b.monitor.mutex.Unlock()
	return time.Since(b.monitor.lastCommitTime) < adjustInterval
}

// monitor collects the foreground latencies, and adjusts the rates of its shares after each period.
type monitor struct {
	mutex       sync.Mutex
	shares      []*Limiter
	periodStart time.Time
	latencies   [sourceCount]latency
	// lastCommitTime is that of the last SourceCommit or SourceBundleSync. An idle log syncs too.
	lastCommitTime time.Time
}

func newMonitor() *monitor { return &monitor{periodStart: time.Now()} }

func (m *monitor) addShare(p policy) *Limiter {
	share := &Limiter{tokens: rate.NewLimiter(rate.Limit(p.maxRate), burstBytes), monitor: m, state: shareState{policy: p, spareRate: p.maxRate}}
	m.shares = append(m.shares, share)
	return share
}

// finishPeriodIfDue adjusts the rates. The caller holds the mutex.
func (m *monitor) finishPeriodIfDue() {
	elapsed := time.Since(m.periodStart)
	if elapsed < adjustInterval {
		return
	}
	m.periodStart = m.periodStart.Add(elapsed)
	isQuiet := true
	for _, share := range m.shares {
		isQuiet = isQuiet && share.state.isQuiet(elapsed)
	}
	samples := make([]sample, 0, sourceCount)
	for index := range m.latencies {
		if observed := &m.latencies[index]; observed.count > 0 {
			samples = append(samples, observed.finishPeriod(isQuiet))
		}
	}
	for _, share := range m.shares {
		share.state.finishPeriod(samples, elapsed)
		share.applyRate()
	}
}
