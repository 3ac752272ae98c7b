package statistics

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/statistics/statisticspb"
)

const (
	// exactEventCount is the number of events of a report after which sampling begins.
	exactEventCount      = 256
	maxReportedLoadCount = 16
	// Events of at least slowEventDuration are sampled separately, or the weight of the fast ones would multiply their time.
	slowEventDuration = 100 * time.Millisecond
)

// RequestKind says which rate a request adds to.
type RequestKind uint8

// KindRead includes searches. KindTurnPoll is a read that its caller repeats, and adds only its time.
const (
	KindCommit RequestKind = iota
	KindRead
	KindTurnPoll
)

// loadSampler estimates the load of each folder without bias. After n events it takes one in about
// n/exactEventCount and multiplies it by that number, so the samples grow with the logarithm of n.
type loadSampler struct {
	// The counts are estimates: the sums of the samples' weights.
	fastEventCount, slowEventCount atomic.Uint64

	mutex   sync.Mutex
	folders loadTable[string]
}

// drawWeight returns 0 for an event that is not sampled.
func (s *loadSampler) drawWeight(duration time.Duration) float32 {
	eventCount := &s.fastEventCount
	if duration >= slowEventDuration {
		eventCount = &s.slowEventCount
	}
	period := 1 + eventCount.Load()/exactEventCount
	if rand.Uint64N(period) != 0 {
		return 0
	}
	eventCount.Add(period)
	return float32(period)
}

// addSample does not retain key, and ignores an invalid one.
func (s *loadSampler) addSample(key string, load *statisticspb.Load) {
	if folder := keyspace.GetFolder(key); keyspace.ValidatePrefix(folder) == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.folders.addLoad(strings.Clone(folder), load)
	}
}

// fillReport sets the load fields of report, and resets the sampler.
func (s *loadSampler) fillReport(report *statisticspb.Report) {
	s.mutex.Lock()
	folders := s.folders
	s.folders = nil
	s.fastEventCount.Store(0)
	s.slowEventCount.Store(0)
	s.mutex.Unlock()
	if len(folders) == 0 {
		return
	}
	var tenants loadTable[string]
	report.TotalLoad = &statisticspb.Load{}
	for folder, load := range folders {
		tenants.addLoad(folder[:strings.IndexByte(folder, keyspace.Delimiter)+1], load)
		sumLoads(report.TotalLoad, load)
	}
	report.TenantLoads, report.FolderLoads = tenants.selectTop(maxReportedLoadCount), folders.selectTop(maxReportedLoadCount)
}

// RecordRequest adds a request to the load of the folder and the tenant of key.
func (r *Recorder) RecordRequest(kind RequestKind, key string, latency time.Duration, hasFailed bool) {
	if hasFailed && kind == KindRead {
		r.failedReadTotal.Add(1)
	}
	weight := r.sampler.drawWeight(latency)
	if weight == 0 {
		return
	}
	load := &statisticspb.Load{RequestSeconds: weight * float32(latency.Seconds())}
	switch kind {
	case KindCommit:
		load.CommitCount = weight
	case KindRead:
		load.ReadCount = weight
	case KindTurnPoll:
	}
	if hasFailed {
		load.FailureCount = weight
	}
	r.sampler.addSample(key, load)
}

// RecordTurnWait adds one part of the wait for a turn on name. isFinal marks the last part of that wait.
func (r *Recorder) RecordTurnWait(name string, duration time.Duration, isFinal bool) {
	weight := r.sampler.drawWeight(duration)
	if weight == 0 {
		return
	}
	load := &statisticspb.Load{TurnWaitSeconds: weight * float32(duration.Seconds())}
	if isFinal {
		load.TurnCount = weight
	}
	r.sampler.addSample(name, load)
}
