package sequencer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestClockSampleThatWaitedThroughAPauseIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := voterClocks{startTime: time.Now(), startTimesMs: map[topology.NodeID]int64{}, updated: make(chan struct{})}
		for _, pause := range []time.Duration{0, 10 * time.Second} {
			requestTime := time.Now()
			time.Sleep(pause)
			clocks.addSample([]topology.NodeID{1}, 1, requestTime, requestTime.UnixMilli(), time.Now().UnixMilli())
			if medianMs, isKnown := clocks.getMedianMs(); !isKnown || time.Now().UnixMilli()-medianMs > 1 {
				t.Errorf("after a pause of %v the median is %d ms behind, and isKnown is %t", pause, time.Now().UnixMilli()-medianMs, isKnown)
			}
		}
	})
}

func TestLogTimeThatWaitedThroughAPauseIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := environmenttest.NewCluster(t, &topologypb.ClusterMap{Epoch: 1, Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2}}})
		client := NewClient(cluster.Environments[2])
		defer client.Close()
		for _, pause := range []time.Duration{0, 10 * time.Second} {
			startedAt := client.clock.ReadInstant()
			time.Sleep(pause)
			client.recordPosition(&sequencerpb.Position{LogTimeMs: 1000}, startedAt)
			// Node 1 answers no read round.
			if logTime, err := client.GetLogTime(t.Context()); (err == nil) != (pause == 0) {
				t.Errorf("after a pause of %v, GetLogTime returned %v and error %v", pause, logTime, err)
			}
		}
	})
}

func TestLogClockSkipsAStallOfPendingEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock logClock
		requireElapsed := func(expected time.Duration) {
			t.Helper()
			if elapsedMs := clock.beginEntry(1); elapsedMs != uint64(expected.Milliseconds()) {
				t.Errorf("the entry adds %d ms, expected %v", elapsedMs, expected)
			}
		}
		requireElapsed(0)
		time.Sleep(3 * time.Second)
		requireElapsed(maxCountedWait)
		time.Sleep(3 * time.Second)
		clock.endEntry()
		time.Sleep(100 * time.Millisecond)
		clock.endEntry()
		time.Sleep(time.Second)
		requireElapsed(1100 * time.Millisecond)
	})
}
