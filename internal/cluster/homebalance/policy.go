package homebalance

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// stepInterval lets the calls of a step reflect the penalties of the previous one.
	stepInterval = 500 * time.Millisecond
	// A mean needs minCallCount calls, and a median minPeerCount means.
	minCallCount = 16
	minPeerCount = 3
	// A mean is slow above the median by the tolerance, which is half of that median plus minTolerance.
	minTolerance = 2 * time.Millisecond
	// A mean that exceeds the median by severeToleranceCount tolerances adds two levels.
	severeToleranceCount = 4
	// A level is removed after recoveryDuration within half of the tolerance, or after idleDuration without a mean.
	recoveryDuration = 2 * time.Second
	idleDuration     = 10 * time.Second
)

type homeState struct {
	// callCount and totalDuration cover the calls since mean was computed, at meanTime.
	callCount     uint64
	totalDuration time.Duration
	mean          time.Duration
	meanTime      time.Time
	level         uint64
	// confirmationTime is when level last changed, or was still needed.
	confirmationTime time.Time
}

// Policy derives Penalties from the reports of gateways. It has no clock, lock or goroutine. The zero value has no penalty.
type Policy struct {
	homes     map[uint64]*homeState
	stepTime  time.Time
	penalties Penalties
}

// AddLatency records a part of a gateway's report.
func (p *Policy) AddLatency(latency *topologypb.HomeLatency, now time.Time) {
	if p.homes == nil {
		p.homes = map[uint64]*homeState{}
	}
	home := p.homes[latency.NodeId]
	if home == nil {
		home = &homeState{confirmationTime: now}
		p.homes[latency.NodeId] = home
	}
	home.callCount += latency.CallCount
	home.totalDuration += time.Duration(latency.TotalUs) * time.Microsecond
}

// UpdatePenalties returns the penalties at now.
func (p *Policy) UpdatePenalties(now time.Time) Penalties {
	if now.Sub(p.stepTime) < stepInterval {
		return p.penalties
	}
	p.stepTime, p.penalties = now, nil
	means := p.updateMeans(now)
	for id, home := range p.homes {
		if home.meanTime.Equal(now) && len(means) >= minPeerCount {
			home.compareWithMedian(means[len(means)/2], now)
		} else if now.Sub(home.confirmationTime) >= idleDuration {
			if home.level == 0 {
				delete(p.homes, id)
			}
			home.removeLevel(now)
		}
		if home.level > 0 {
			p.penalties = append(p.penalties, id*LevelCount+home.level)
		}
	}
	slices.Sort(p.penalties)
	return p.penalties
}

// updateMeans returns the recent means in ascending order.
func (p *Policy) updateMeans(now time.Time) (means []time.Duration) {
	for _, home := range p.homes {
		if home.callCount >= minCallCount {
			home.mean, home.meanTime = home.totalDuration/time.Duration(home.callCount), now
			home.callCount, home.totalDuration = 0, 0
		}
		if now.Sub(home.meanTime) <= recoveryDuration {
			means = append(means, home.mean)
		}
	}
	slices.Sort(means)
	return means
}

func (h *homeState) compareWithMedian(median time.Duration, now time.Time) {
	switch excess, tolerance := h.mean-median, median/2+minTolerance; {
	case excess > severeToleranceCount*tolerance:
		h.addLevels(2, now)
	case excess > tolerance:
		h.addLevels(1, now)
	case excess > tolerance/2:
		h.addLevels(0, now)
	case now.Sub(h.confirmationTime) >= recoveryDuration:
		h.removeLevel(now)
	}
}

func (h *homeState) addLevels(count uint64, now time.Time) {
	h.level, h.confirmationTime = min(h.level+count, LevelCount-1), now
}

func (h *homeState) removeLevel(now time.Time) { h.level, h.confirmationTime = max(h.level, 1)-1, now }
