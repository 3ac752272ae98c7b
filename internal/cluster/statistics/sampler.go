package statistics

import (
	"math/rand/v2"
	"slices"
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

	mutex sync.Mutex
	// A request counts once in total, and once for each of its folders and tenants.
	folders, tenants loadTable[string]
	total            *statisticspb.Load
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

// addSample does not retain keys, and ignores invalid ones.
func (s *loadSampler) addSample(load *statisticspb.Load, keys ...string) {
	var folders, tenants []string
	for _, key := range keys {
		if folder := keyspace.GetFolder(key); keyspace.ValidatePrefix(folder) == nil && !slices.Contains(folders, folder) {
			folder = strings.Clone(folder)
			folders, tenants = append(folders, folder), append(tenants, folder[:strings.IndexByte(folder, keyspace.Delimiter)+1])
		}
	}
	if len(folders) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, folder := range folders {
		if s.folders.addLoad(folder, load); slices.Index(tenants, tenants[index]) == index {
			s.tenants.addLoad(tenants[index], load)
		}
	}
	if s.total == nil {
		s.total = &statisticspb.Load{}
	}
	sumLoads(s.total, load)
}

// fillReport sets the load fields of report, and resets the sampler.
func (s *loadSampler) fillReport(report *statisticspb.Report) {
	s.mutex.Lock()
	folders, tenants, total := s.folders, s.tenants, s.total
	s.folders, s.tenants, s.total = nil, nil, nil
	s.fastEventCount.Store(0)
	s.slowEventCount.Store(0)
	s.mutex.Unlock()
	if total != nil {
		report.TotalLoad, report.TenantLoads, report.FolderLoads = total, tenants.selectTop(maxReportedLoadCount), folders.selectTop(maxReportedLoadCount)
	}
}

// RecordRequest adds a request to the load of the folders and the tenants of key and otherKeys.
func (r *Recorder) RecordRequest(kind RequestKind, key string, latency time.Duration, hasFailed bool, otherKeys ...string) {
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
	r.sampler.addSample(load, append([]string{key}, otherKeys...)...)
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
	r.sampler.addSample(load, name)
}
