package heartbeat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// nodeModel describes node 1 of a signalSimulation.
type nodeModel struct {
	sendDelay, syncDelay time.Duration
	// pause is the lateness of every third timer probe.
	pause time.Duration
	// A busy node occupies all its cores, and half of its round trips take 30 to 45 ms.
	isBusy bool
}

// signalSimulation feeds the meters of three voters with random samples. The disk of node 1 is half as fast.
type signalSimulation struct {
	random  *rand.Rand
	meters  [3]*signalMeter
	cpuTime time.Duration
	input   outlier.Input
	verdict outlier.Verdict
}

func newSignalSimulation() *signalSimulation {
	s := &signalSimulation{random: rand.New(rand.NewPCG(1, 0))}
	s.input = outlier.Input{Map: &topologypb.ClusterMap{}, Signals: map[topology.NodeID]*topologypb.NodeSignals{}, Now: time.Unix(0, 0)}
	for index := range s.meters {
		s.meters[index] = newSignalMeter()
		s.input.Map.Nodes = append(s.input.Map.Nodes, &topologypb.Node{Id: uint64(index + 1), IsVoter: true})
	}
	return s
}

func (s *signalSimulation) drawDuration(minMs, maxMs float64) time.Duration {
	return time.Duration((minMs + s.random.Float64()*(maxMs-minMs)) * float64(time.Millisecond))
}

func (s *signalSimulation) drawRoundTrip(model nodeModel) time.Duration {
	if s.random.IntN(100) == 0 || model.isBusy && s.random.IntN(2) == 0 {
		return model.sendDelay + s.drawDuration(30, 45)
	}
	return model.sendDelay + s.drawDuration(1.5, 4)
}

func (s *signalSimulation) runInterval(model nodeModel) {
	s.input.Now = s.input.Now.Add(minInterval)
	models := [3]nodeModel{model}
	for index, meter := range s.meters {
		for voterIndex := range s.meters {
			if voterIndex != index {
				meter.recordRoundTrip(uint64(voterIndex+1), s.drawRoundTrip(models[min(index, voterIndex)]), s.input.Now)
			}
		}
		for elapsed := time.Duration(0); elapsed < minInterval; elapsed += 3*timerProbeInterval + models[index].pause {
			for _, lateness := range []time.Duration{s.drawDuration(0, 1), s.drawDuration(0, 11), models[index].pause} {
				meter.recordTimerProbe(lateness, 0, s.input.Now)
			}
		}
		syncLatency, cpuTime := s.drawDuration(0.2, 3), time.Duration(0)
		if index == 0 {
			if model.isBusy {
				s.cpuTime += 1024 * minInterval
			}
			syncLatency, cpuTime = 2*syncLatency+model.syncDelay, s.cpuTime
		}
		s.input.Signals[uint64(index+1)] = meter.takeSignals(disk.SyncTotals{Count: 5, Duration: 5 * syncLatency}, cpuTime, s.input.Now)
	}
	s.verdict = outlier.ComputeVerdict(s.verdict, s.input)
}

// runUntilChange returns the time until the slow nodes change, or timeout.
func (s *signalSimulation) runUntilChange(model nodeModel, timeout time.Duration) (elapsed time.Duration) {
	for initial := s.verdict.SlowNodes; elapsed < timeout && slices.Equal(initial, s.verdict.SlowNodes); elapsed += minInterval {
		s.runInterval(model)
	}
	return elapsed
}

func TestHealthyNodesAreNotMarked(t *testing.T) {
	for _, model := range []nodeModel{{}, {isBusy: true, pause: 40 * time.Millisecond}} {
		if elapsed := newSignalSimulation().runUntilChange(model, time.Hour); elapsed < time.Hour {
			t.Errorf("with %+v, a node is marked after %v", model, elapsed)
		}
	}
}

func TestShortBurstsAndOnePauseAreNotMarked(t *testing.T) {
	s := newSignalSimulation()
	for range 100 {
		s.runUntilChange(nodeModel{}, 3*time.Second)
		s.meters[0].recordTimerProbe(time.Second, 0, s.input.Now)
		s.runUntilChange(nodeModel{sendDelay: time.Second, syncDelay: time.Second}, 3*minInterval)
		if evidence := s.verdict.FindEvidence(1); evidence != nil {
			t.Fatalf("node 1 is marked with %+v", evidence)
		}
	}
}

func TestLongPausesSecondsApartAreMarked(t *testing.T) {
	s := newSignalSimulation()
	for pauseCount := 1; pauseCount <= 20; pauseCount++ {
		s.meters[0].recordTimerProbe(time.Second, 0, s.input.Now)
		for endTime := s.input.Now.Add(2 * time.Second); s.input.Now.Before(endTime); {
			s.runUntilChange(nodeModel{}, endTime.Sub(s.input.Now))
		}
		if evidence := s.verdict.FindEvidence(1); pauseCount >= 3 && (evidence == nil || evidence.Cause != outlier.CausePauses) {
			t.Fatalf("after %d pauses the evidence against node 1 is %+v, expected pauses", pauseCount, evidence)
		}
	}
}

func TestSlowNodeIsMarkedOnceAndUnmarkedOnce(t *testing.T) {
	for cause, model := range map[outlier.Cause]nodeModel{
		outlier.CauseNetwork: {sendDelay: 40 * time.Millisecond, isBusy: true},
		outlier.CauseDisk:    {syncDelay: 20 * time.Millisecond},
		// A stop of 50 ms in every 100 ms delays the third probe from 60 to 100 ms.
		outlier.CausePauses: {pause: 40 * time.Millisecond},
	} {
		s := newSignalSimulation()
		s.runUntilChange(nodeModel{}, time.Minute)
		elapsed := s.runUntilChange(model, 1500*time.Millisecond)
		if evidence := s.verdict.FindEvidence(1); evidence == nil || evidence.Cause != cause {
			t.Fatalf("the evidence after %v is %+v, expected the cause %s", elapsed, evidence, cause)
		}
		if elapsed := s.runUntilChange(model, 10*time.Minute); elapsed < 10*time.Minute {
			t.Errorf("%s: the mark ends after %v of the fault", cause, elapsed)
		}
		if elapsed := s.runUntilChange(nodeModel{}, time.Minute); elapsed < 10*time.Second || elapsed > 12*time.Second {
			t.Errorf("%s: the mark ends %v after the fault, expected 10 to 12 s", cause, elapsed)
		}
	}
}

func TestFewSlowSyncsOfANearlyIdleDiskAreNotReported(t *testing.T) {
	random, meter, now, reportCount := rand.New(rand.NewPCG(1, 0)), newSignalMeter(), time.Unix(0, 0), 0
	for range 100_000 {
		now = now.Add(time.Second)
		syncs := disk.SyncTotals{Count: 1, Duration: time.Duration(random.Int64N(int64(32 * time.Millisecond >> random.IntN(8))))}
		if latencyMs := meter.takeSignals(syncs, 0, now).SyncLatencyMs; latencyMs > 10 {
			t.Fatalf("SyncLatencyMs is %v after %d s, although the median is under 2 ms", latencyMs, now.Unix())
		} else if latencyMs > 0 {
			reportCount++
		}
	}
	if reportCount == 0 {
		t.Error("SyncLatencyMs is never set")
	}
}

func TestPausesOfTheProcessAreNoSyncLatency(t *testing.T) {
	const pause = 300 * time.Millisecond
	for syncLatency, maxMs := range map[time.Duration]float32{time.Millisecond: 1, time.Second: 1030} {
		meter, now := newSignalMeter(), time.Unix(0, 0)
		var signals *topologypb.NodeSignals
		for index := range 40 {
			syncs := disk.SyncTotals{Count: 10, Duration: 10 * syncLatency}
			if index%8 >= 2 {
				meter.recordTimerProbe(pause, 0, now)
				syncs.Duration += pause
			}
			now = now.Add(100 * time.Millisecond)
			signals = meter.takeSignals(syncs, 0, now)
		}
		if actualMs := signals.SyncLatencyMs; actualMs > maxMs || syncLatency > pause && actualMs < 1000 {
			t.Errorf("syncs of %v beside pauses of %v were measured as %v ms", syncLatency, pause, actualMs)
		}
	}
}
