package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// milestone relates a version to a time, on the evidence of the operation at line.
type milestone struct {
	time    time.Duration
	version uint64
	line    int
}

// timeline bounds the store's version at each time from both sides. After finishObservations, both
// slices ascend in time and in version.
type timeline struct {
	// observations holds the times at which a reply had shown a version to exist.
	observations []milestone
	// requests holds the times before which a version could not exist, because its transaction had
	// not been sent.
	requests []milestone
}

func (t *timeline) addObservation(operation *Operation) {
	if version := operation.getObservedVersion(); version != 0 {
		t.observations = append(t.observations, milestone{time: operation.End, version: version, line: operation.line})
	}
}

// finishObservations keeps the observations that raise the newest version.
func (t *timeline) finishObservations(startVersion uint64) {
	slices.SortFunc(t.observations, func(a, b milestone) int { return cmp.Compare(a.time, b.time) })
	rising := []milestone{{time: math.MinInt64, version: startVersion, line: 1}}
	for _, observation := range t.observations {
		if observation.version > rising[len(rising)-1].version {
			rising = append(rising, observation)
		}
	}
	t.observations = rising
}

// addRequest must be called in ascending order of version.
func (t *timeline) addRequest(version uint64, request *Operation) {
	if len(t.requests) == 0 || request.Start > t.requests[len(t.requests)-1].time {
		t.requests = append(t.requests, milestone{time: request.Start, version: version, line: request.line})
	}
}

// getNewestObservation returns the newest version that a reply had shown before the given time.
func (t *timeline) getNewestObservation(before time.Duration) milestone {
	count := sort.Search(len(t.observations), func(index int) bool { return t.observations[index].time >= before })
	return t.observations[max(count, 1)-1]
}

// getFirstUnsent returns the lowest version whose transaction was first sent after the given time.
// Neither that version nor a higher one existed then.
func (t *timeline) getFirstUnsent(after time.Duration) milestone {
	index := sort.Search(len(t.requests), func(index int) bool { return t.requests[index].time > after })
	if index == len(t.requests) {
		return milestone{version: math.MaxUint64}
	}
	return t.requests[index]
}

// getEarliestSupersession returns a time before which snapshot was the newest version or in the future.
func (t *timeline) getEarliestSupersession(snapshot uint64) time.Duration {
	count := sort.Search(len(t.requests), func(index int) bool { return t.requests[index].version > snapshot+1 })
	if count == 0 {
		return 0
	}
	return t.requests[count-1].time
}

// getLongestStall returns the longest interval in which no reply showed a new version.
func (t *timeline) getLongestStall() (longest time.Duration) {
	for index := 2; index < len(t.observations); index++ {
		longest = max(longest, t.observations[index].time-t.observations[index-1].time)
	}
	return longest
}
