package builder

import (
	"sort"
	"sync"
	"time"
)

const maxSampleCount = 1024

type versionSample struct {
	version uint64
	knownAt time.Time
}

// versionTimeline remembers when this node learned of each version, more coarsely for older ones.
type versionTimeline struct {
	mutex   sync.Mutex
	samples []versionSample
}

func (t *versionTimeline) recordVersion(version uint64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) > 0 && version <= t.samples[len(t.samples)-1].version {
		return
	}
	if t.samples = append(t.samples, versionSample{version: version, knownAt: now}); len(t.samples) < maxSampleCount {
		return
	}
	// Pairs of the older half become one sample with the earlier time, so a lag is never understated.
	for index := range maxSampleCount / 4 {
		t.samples[index] = versionSample{version: t.samples[2*index+1].version, knownAt: t.samples[2*index].knownAt}
	}
	t.samples = append(t.samples[:maxSampleCount/4], t.samples[maxSampleCount/2:]...)
}

// getLag returns for how long the oldest version above through has been known.
func (t *versionTimeline) getLag(through uint64, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := sort.Search(len(t.samples), func(index int) bool { return t.samples[index].version > through })
	if index == len(t.samples) {
		return 0
	}
	return max(0, now.Sub(t.samples[index].knownAt))
}

// countVersionsSince returns how many versions have become known after startTime, apart from those of the first sample.
func (t *versionTimeline) countVersionsSince(startTime time.Time) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := sort.Search(len(t.samples), func(index int) bool { return t.samples[index].knownAt.After(startTime) })
	if index == len(t.samples) {
		return 0
	}
	return t.samples[len(t.samples)-1].version - t.samples[max(index-1, 0)].version
}
