package consensus_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// conditions slow all voters equally.
type conditions struct {
	syncDelay, networkDelay time.Duration
	// Each voter is paused for half of the time, in pauses of up to twice meanPause.
	meanPause time.Duration
}

// setPaused stops the ticks and the input of a node.
func (c *cluster) setPaused(id uint64, isPaused bool) {
	m := c.getMember(id)
	m.isPaused.Store(isPaused)
	c.updateLinks()
	m.SetTickerPaused(isPaused)
}

// setCutOff is a setIsolated that lasts through pauses.
func (c *cluster) setCutOff(id uint64, isCutOff bool) {
	c.getMember(id).isCutOff.Store(isCutOff)
	c.updateLinks()
}

func (c *cluster) updateLinks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for from, sender := range c.members {
		for to, receiver := range c.members {
			c.setBlocked(from, to, sender.isCutOff.Load() || receiver.isCutOff.Load() || receiver.isPaused.Load())
		}
	}
}

// startConditions also proposes a value at each leader every 200 ms.
func (c *cluster) startConditions(slow conditions, seed uint64) (endConditions func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var tasks sync.WaitGroup
	c.Network.SetDelay(slow.networkDelay+100*time.Microsecond, slow.networkDelay/2)
	for _, id := range c.listRunning() {
		m, random := c.getMember(id), rand.New(rand.NewPCG(seed, id))
		m.syncDelay.Store(int64(slow.syncDelay))
		drawPause := func() time.Duration { return time.Duration(random.Float64() * float64(2*slow.meanPause)) }
		tasks.Go(func() {
			for slow.meanPause > 0 && lifetime.Sleep(ctx, drawPause()) {
				c.setPaused(id, true)
				time.Sleep(drawPause())
				c.setPaused(id, false)
			}
		})
		tasks.Go(func() {
			for lifetime.Sleep(ctx, 200*time.Millisecond) {
				if m.IsLeader() && !m.isPaused.Load() {
					tasks.Go(func() { _ = c.proposeValue(m, 0) })
				}
			}
		})
	}
	return func() {
		cancel()
		tasks.Wait()
		c.Network.SetDelay(100*time.Microsecond, 100*time.Microsecond)
		for _, id := range c.listRunning() {
			c.getMember(id).syncDelay.Store(0)
		}
	}
}

func (c *cluster) getHighestTerm() (term uint64) {
	for _, id := range c.listRunning() {
		term = max(term, c.getMember(id).GetStatus().Term)
	}
	return term
}

// measureFailover silences the leader until another one has committed a value.
func (c *cluster) measureFailover() time.Duration {
	leaderID, startTime := c.waitForLeader(), time.Now()
	c.setIsolated(true, leaderID)
	defer c.setIsolated(false, leaderID)
	c.commitValues(1, 0, leaderID)
	return time.Since(startTime)
}

func TestSlowVotersNeedAtMostTwoTermsForEachEvent(t *testing.T) {
	const eventDuration, maxTermCount = 20 * time.Second, 2
	for name, slow := range map[string]conditions{
		"syncs of 700 ms":       {syncDelay: 700 * time.Millisecond},
		"syncs of 2.2 s":        {syncDelay: 2200 * time.Millisecond},
		"round trips of 500 ms": {networkDelay: 200 * time.Millisecond},
		"pauses of 100 ms":      {meanPause: 100 * time.Millisecond},
		"pauses of 250 ms":      {meanPause: 250 * time.Millisecond},
		"pauses of 500 ms":      {meanPause: 500 * time.Millisecond},
		"all":                   {300 * time.Millisecond, 40 * time.Millisecond, 250 * time.Millisecond},
	} {
		for seed := range *seedCount / 3 {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
					c.commitValues(1, 0)
					term := c.getHighestTerm()
					checkEvent := func(event string) {
						time.Sleep(eventDuration / 2)
						valueCount := c.getAcknowledgedCount()
						time.Sleep(eventDuration / 2)
						termCount := c.getHighestTerm() - term
						t.Logf("%s: %d terms, %d commits", event, termCount, c.getAcknowledgedCount()-valueCount)
						if term += termCount; termCount > maxTermCount || c.getAcknowledgedCount() == valueCount {
							t.Errorf("after the %s, expected at most %d terms and a commit", event, maxTermCount)
						}
					}
					endConditions := sync.OnceFunc(c.startConditions(slow, seed))
					defer endConditions()
					checkEvent("onset")
					leaderID := c.waitForLeader()
					c.setCutOff(leaderID, true)
					checkEvent("loss")
					c.setCutOff(leaderID, false)
					checkEvent("return")

					endConditions()
					time.Sleep(31 * time.Second)
					if duration := c.measureFailover(); duration > 600*time.Millisecond {
						t.Errorf("a failover after the end of the conditions took %v, expected at most 600 ms", duration)
					}
				})
			})
		}
	}
}

func TestSingleIncidentsKeepTheFailoverUnderASecond(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
			c.commitValues(1, 0)
			for _, id := range c.listRunning() {
				c.setPaused(id, true)
				time.Sleep(1500 * time.Millisecond)
				c.setPaused(id, false)
				time.Sleep(time.Second)
			}
			for range 5 {
				if duration := c.measureFailover(); duration > 800*time.Millisecond {
					t.Errorf("with %d voters a failover took %v, expected at most 800 ms", voterCount, duration)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// Each leader marks itself, and hands over before a heartbeat tells the others of that mark.
func TestLeadersThatAreAllSlowHandOverRarely(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		term := c.getHighestTerm()
		for range 50 {
			leaderID := c.waitForLeader()
			view := c.Environments[leaderID].View
			view.SetSlowNodes([]uint64{leaderID}, nil)
			time.Sleep(time.Second)
			if c.findLeader() != leaderID {
				view.SetSlowNodes(nil, nil)
			}
		}
		if handoverCount := c.getHighestTerm() - term; handoverCount != 2 {
			t.Errorf("the leadership moved %d times in 50 s, expected at 0 and 20 s", handoverCount)
		}
	})
}
