package consensus_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
)

// observationDelay covers a sample of the peers that waits for a silent one.
const observationDelay = 3 * time.Second

// runObservedCluster runs test once three voters have observed each other's sessions.
func runObservedCluster(t *testing.T, test func(c *cluster, leaderID, restartedID, survivorID uint64)) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(2, 0)
		time.Sleep(observationDelay)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		test(c, leaderID, followerIDs[0], followerIDs[1])
	})
}

// commitWithout commits values that laggingID never receives, and then stops leaderID and partnerID, which have them.
func (c *cluster) commitWithout(laggingID, leaderID, partnerID uint64) {
	c.setBlocked(leaderID, laggingID, true)
	c.commitValues(3, 0, laggingID)
	c.killNodes(leaderID, partnerID)
	c.Network.ResetConnections(environmenttest.GetAddress(laggingID))
	c.setIsolated(false, laggingID)
}

// requireWaitFor requires that the running voters elect a leader only once deadID has returned.
func (c *cluster) requireWaitFor(deadID uint64) {
	c.t.Helper()
	c.requireNoLeader(10*time.Second, c.listRunning()...)
	c.restartNodes(deadID)
	c.commitValues(1, 0)
	c.waitForCatchUp(c.listRunning()...)
}

func TestVotersRestartInTurnBesideADeadMinority(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		for _, isSilent := range []bool{false, true} {
			t.Run(fmt.Sprintf("voters=%d,silent=%t", voterCount, isSilent), func(t *testing.T) {
				runCluster(t, voterCount, voterCount, func(_ *testing.T, c *cluster) {
					c.commitValues(2, 0)
					time.Sleep(observationDelay)
					deadIDs := append([]uint64{c.findLeader()}, c.listRunningExcept(c.findLeader())[:voterCount/2-1]...)
					c.setIsolated(isSilent, deadIDs...)
					c.cutPower(deadIDs...)
					for _, id := range c.listRunning() {
						c.killNodes(id)
						time.Sleep(8 * time.Second)
						c.restartNodes(id)
						c.commitValues(1, 0)
						time.Sleep(observationDelay)
					}
					c.waitForCatchUp(c.listRunning()...)
				})
			})
		}
	}
}

func TestRestartedVoterKeepsTheCommitsThatOnlyItHas(t *testing.T) {
	runObservedCluster(t, func(c *cluster, leaderID, restartedID, survivorID uint64) {
		c.commitWithout(survivorID, leaderID, restartedID)
		c.restartNodes(restartedID)
		c.commitValues(1, 0)
		c.waitForCatchUp(restartedID, survivorID)
	})
}

func TestPausedVoterContinuesBesideAStoppedOne(t *testing.T) {
	runObservedCluster(t, func(c *cluster, leaderID, pausedID, _ uint64) {
		c.killNodes(leaderID)
		c.commitValues(1, 0)
		c.setIsolated(true, pausedID)
		time.Sleep(20 * time.Second)
		c.getMember(pausedID).stepWallClock(20 * time.Second)
		c.setIsolated(false, pausedID)
		c.commitValues(1, 0)
	})
}

func TestUnconfirmedSessionElectsNoLeader(t *testing.T) {
	// revertAfter takes an image of the voter, runs proceed, and restores the image after a commit that the survivor lacks.
	revertAfter := func(includesRecord bool, proceed func(c *cluster, restartedID, survivorID uint64)) func(*cluster, uint64, uint64, uint64) {
		return func(c *cluster, leaderID, restartedID, survivorID uint64) {
			host, image := c.copyHost(restartedID), c.copyDisk(restartedID)
			proceed(c, restartedID, survivorID)
			c.commitWithout(survivorID, leaderID, restartedID)
			if c.disks[restartedID] = image; includesRecord {
				c.hosts[restartedID] = host
			}
		}
	}
	for name, prepare := range map[string]func(c *cluster, leaderID, restartedID, survivorID uint64){
		"old image": revertAfter(false, func(*cluster, uint64, uint64) {}),
		// The survivor hears of the other session only in the leader's heartbeats.
		"old image after a run on another host": revertAfter(true, func(c *cluster, restartedID, survivorID uint64) {
			c.setBlocked(restartedID, survivorID, true)
			c.cutPower(restartedID)
			c.restartNodes(restartedID)
			c.waitForCatchUp(restartedID)
		}),
		"machine snapshot before an observed write": revertAfter(true, func(c *cluster, _, _ uint64) {
			c.commitValues(1, 0)
			time.Sleep(observationDelay)
		}),
		"machine snapshot during a partition": revertAfter(true, func(c *cluster, _, survivorID uint64) {
			c.setIsolated(true, survivorID)
			time.Sleep(7 * time.Second)
		}),
		"reboot": func(c *cluster, leaderID, restartedID, _ uint64) { c.cutPower(leaderID, restartedID) },
		"damaged record": func(c *cluster, leaderID, restartedID, _ uint64) {
			c.killNodes(leaderID, restartedID)
			file, err := c.hosts[restartedID].OpenReadWrite("session", vfs.WriteCategoryUnspecified)
			c.requireNoError(err)
			_, err = file.WriteAt([]byte{0xff}, 19)
			c.requireNoError(err)
		},
		"record of another process": func(c *cluster, leaderID, restartedID, _ uint64) {
			c.killNodes(leaderID, restartedID)
			_, err := c.hosts[restartedID].Lock("session.lock")
			c.requireNoError(err)
		},
		"restarted survivor": func(c *cluster, leaderID, restartedID, survivorID uint64) {
			c.killNodes(leaderID, restartedID, survivorID)
			c.restartNodes(survivorID)
		},
		"cluster version 6": func(c *cluster, leaderID, restartedID, survivorID uint64) {
			c.setClusterVersion(release.ClusterVersion7 - 1)
			c.killNodes(survivorID)
			c.restartNodes(survivorID)
			time.Sleep(observationDelay)
			c.killNodes(leaderID, restartedID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runObservedCluster(t, func(c *cluster, leaderID, restartedID, survivorID uint64) {
				prepare(c, leaderID, restartedID, survivorID)
				c.restartNodes(restartedID)
				c.requireWaitFor(leaderID)
			})
		})
	}
}

// TestRandomRestartsOnTwoHosts is TestRandomFaults for voters that move between two hosts. An image is taken when a voter leaves
// a host, so that it matches the record there.
func TestRandomRestartsOnTwoHosts(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			voterCount := 3 + seed%3/2*2
			runCluster(t, voterCount, voterCount, func(_ *testing.T, c *cluster) {
				s := &simulation{cluster: c, random: rand.New(rand.NewPCG(seed, 1)), images: map[uint64][]*vfs.MemFS{}, voterIDs: c.initialVoters}
				ctx, cancel := context.WithCancel(context.Background())
				var clients sync.WaitGroup
				defer clients.Wait()
				defer cancel()
				otherHosts := map[uint64]*vfs.MemFS{}
				for _, id := range s.voterIDs {
					otherHosts[id] = vfs.NewCrashableMem()
					clients.Go(func() { s.runClient(ctx, id, false) })
				}
				for range 80 {
					s.injectRestartFault(otherHosts)
					time.Sleep(time.Duration(s.random.IntN(800)) * time.Millisecond)
				}
				s.healFaults()
				c.commitValues(1, 0)
				c.waitForCatchUp(s.voterIDs...)
			})
		})
	}
}

func (s *simulation) injectRestartFault(otherHosts map[uint64]*vfs.MemFS) {
	id := 1 + s.random.Uint64N(s.nodeCount)
	if s.getMember(id) == nil {
		s.restartNodes(id)
		return
	}
	switch choice := s.random.IntN(8); choice {
	case 0:
		s.killNodes(id)
	case 1:
		s.setBlocked(id, 1+s.random.Uint64N(s.nodeCount), true)
	case 2, 3, 4, 5:
		s.killNodes(id)
		image := s.copyDisk(id)
		if choice%2 == 0 {
			s.rollBack(id)
		}
		if choice < 4 {
			s.images[id], s.hosts[id], otherHosts[id] = []*vfs.MemFS{image}, otherHosts[id], s.hosts[id]
		}
		s.restartNodes(id)
	default:
		s.healFaults()
	}
}
