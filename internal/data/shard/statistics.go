package shard

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	measurementInterval = 2 * time.Second
	// loadIntervalCount is the number of intervals over which the load is averaged.
	loadIntervalCount = 5
	// One in samplingPeriod operations is sampled, and up to maxSampleCount of those are kept per interval.
	samplingPeriod = 16
	maxSampleCount = 512
	// A load split key needs minSplitSampleCount samples, and minSplitPercent of them on each side.
	minSplitSampleCount = 8
	minSplitPercent     = 15
	// A size is estimated again after as many operations as would add a quarter to it at operationBytes
	// each, but at most once per minEstimateAge; or else after maxEstimateAge if anything has changed.
	operationBytes = 1024
	minEstimateAge = 5 * time.Second
	maxEstimateAge = time.Minute
)

func isSampled() bool { return rand.Uint32N(samplingPeriod) == 0 }

// keySample is a uniform sample of the keys of one interval's operations.
type keySample struct {
	keys []string
	// offeredCount counts the keys that keys was drawn from.
	offeredCount int
}

// keySampler collects the sample of the current interval.
type keySampler struct {
	mutex  sync.Mutex
	sample keySample
}

func (s *keySampler) addKey(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sample.offeredCount++
	if len(s.sample.keys) < maxSampleCount {
		s.sample.keys = append(s.sample.keys, strings.Clone(key))
	} else if index := rand.IntN(s.sample.offeredCount); index < maxSampleCount {
		s.sample.keys[index] = strings.Clone(key)
	}
}

// takeSample starts the next interval, and returns the sample of the last one with its keys sorted.
func (s *keySampler) takeSample() keySample {
	s.mutex.Lock()
	sample := s.sample
	s.sample = keySample{}
	s.mutex.Unlock()
	slices.Sort(sample.keys)
	return sample
}

func (s keySample) getKeys(keyRange keyspace.Range) []string {
	return s.keys[sort.SearchStrings(s.keys, keyRange.Start):sort.SearchStrings(s.keys, keyRange.End)]
}

// countOperations estimates the interval's operations in keyRange.
func (s keySample) countOperations(keyRange keyspace.Range) uint64 {
	return uint64(len(s.getKeys(keyRange)) * s.offeredCount * samplingPeriod / max(1, len(s.keys)))
}

// findLoadSplitKey returns the median key of the earlier samples if it also divides the last one, and
// otherwise "". That rejects a single hot key, and an append-only range whose load has moved on.
func findLoadSplitKey(samples []keySample, keyRange keyspace.Range) string {
	var earlier []string
	for _, sample := range samples[:len(samples)-1] {
		earlier = append(earlier, sample.getKeys(keyRange)...)
	}
	latest := samples[len(samples)-1].getKeys(keyRange)
	if min(len(earlier), len(latest)) < minSplitSampleCount {
		return ""
	}
	slices.Sort(earlier)
	median := earlier[len(earlier)/2]
	// If the median is a hot key, its successor may divide the load where the key itself does not.
	for _, key := range []string{median, keyspace.GetSuccessor(median)} {
		if lowerCount := sort.SearchStrings(latest, key); 100*min(lowerCount, len(latest)-lowerCount) >= minSplitPercent*len(latest) {
			return key
		}
	}
	return ""
}

// sizeEstimate is the last result of EstimateRange for a shard.
type sizeEstimate struct {
	byteCount uint64
	splitKey  string
	time      time.Time
	// The applied version and the read floor at that time, and the operations since then.
	appliedVersion, readFloor keyspace.Version
	operationCount            uint64
}

func (e *sizeEstimate) isStale(appliedVersion, readFloor keyspace.Version) bool {
	age := time.Since(e.time)
	return age >= minEstimateAge && appliedVersion != e.appliedVersion && 4*e.operationCount*operationBytes > e.byteCount ||
		age >= maxEstimateAge && (appliedVersion != e.appliedVersion || readFloor != e.readFloor || e.operationCount > 0)
}

// measureShards keeps shardReports current.
func (r *Replica) measureShards(ctx context.Context) {
	var samples []keySample
	sizes := map[uint64]*sizeEstimate{}
	for lifetime.Sleep(ctx, measurementInterval) {
		samples = append(samples[max(0, len(samples)+1-loadIntervalCount):], r.sampler.takeSample())
		state, previousSizes, reports := r.env.View.GetState(), sizes, &topologypb.ShardReports{}
		sizes = map[uint64]*sizeEstimate{}
		for _, shard := range state.Map.Shards {
			if !slices.Contains(shard.Replicas, r.env.NodeID) || ctx.Err() != nil {
				continue
			}
			keyRange, size := topology.DecodeRange(shard.Range), previousSizes[shard.Id]
			if r.isDamaged.Load() || !r.ranges.Load().held.Covers(keyRange) {
				continue
			}
			if applied, floor := r.progress.getApplied(), r.ranges.Load().floors.GetMax(keyRange); size == nil || size.isStale(applied, floor) {
				// Reclamation follows the floor with a delay, so a new floor counts as an operation.
				isReclaiming := size != nil && size.readFloor != floor
				size = &sizeEstimate{time: time.Now(), appliedVersion: applied, readFloor: floor}
				if size.byteCount, size.splitKey = r.EstimateRange(keyRange); isReclaiming {
					size.operationCount = 1
				}
			}
			size.operationCount += samples[len(samples)-1].countOperations(keyRange)
			sizes[shard.Id] = size
			var operationCount uint64
			for _, sample := range samples {
				operationCount += sample.countOperations(keyRange)
			}
			reports.Reports = append(reports.Reports, &topologypb.ShardReport{
				Id: shard.Id, ByteCount: size.byteCount, SizeSplitKey: []byte(size.splitKey),
				Load:         operationCount / uint64(len(samples)) / uint64(measurementInterval/time.Second),
				LoadSplitKey: []byte(findLoadSplitKey(samples, keyRange)),
			})
		}
		r.shardReports.Store(reports)
	}
}
