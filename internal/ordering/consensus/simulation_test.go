package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

var seedCount = flag.Uint64("consensus.seeds", 6, "number of seeds for TestRandomFaults")

// simulation injects random faults while clients propose and read on every node.
type simulation struct {
	*cluster
	random *rand.Rand
	images map[uint64][]*vfs.MemFS
	// faultyIDs were rolled back and have not caught up since.
	faultyIDs []uint64
	voterIDs  []uint64
}

func (s *simulation) runClient(ctx context.Context, id uint64, isReader bool) {
	for lifetime.Sleep(ctx, 40*time.Millisecond) {
		if m := s.getMember(id); m != nil && isReader {
			_ = s.checkRead(m)
		} else if m != nil {
			_ = s.proposeValue(m, 2<<10)
		}
	}
}

// rollBack gives a stopped node one of its old images, unless a minority is faulty already.
func (s *simulation) rollBack(id uint64) {
	s.faultyIDs = slices.DeleteFunc(s.faultyIDs, func(faultyID uint64) bool {
		m := s.getMember(faultyID)
		return m != nil && !m.GetStatus().IsRecovering && !m.isStalled.Load() &&
			len(m.machine.getState().Values) >= s.getAcknowledgedCount()
	})
	if images := s.images[id]; len(images) > 0 && len(s.faultyIDs) < len(s.voterIDs)/2 {
		s.disks[id] = images[s.random.IntN(len(images))].CrashClone(vfs.CrashCloneCfg{})
		s.faultyIDs = append(s.faultyIDs, id)
	}
}

func (s *simulation) injectFault() {
	id, otherID := 1+s.random.Uint64N(s.nodeCount), 1+s.random.Uint64N(s.nodeCount)
	if leaderID := s.findLeader(); leaderID != 0 && s.random.IntN(3) == 0 {
		id = leaderID
	}
	m := s.getMember(id)
	if m == nil {
		s.restartNodes(id)
		return
	}
	switch s.random.IntN(13) {
	case 0:
		s.cutPower(id)
	case 1, 2:
		s.cutPower(id)
		s.rollBack(id)
		s.restartNodes(id)
	case 3:
		s.images[id] = append(s.images[id], s.copyDisk(id))
	case 4:
		s.setIsolated(true, id)
	case 5:
		s.setBlocked(id, otherID, true)
	case 6:
		m.isStalled.Store(true)
	case 7, 8:
		s.requireNoError(m.machine.storeCheckpoint(m.machine.getState()))
	case 9:
		// One node at a time is a spare, and it replaces a voter.
		if spareID := s.nodeCount*(s.nodeCount+1)/2 - sumIDs(s.voterIDs); spareID != id {
			s.voterIDs[slices.Index(s.voterIDs, id)] = spareID
		}
	default:
		s.healFaults()
	}
}

func sumIDs(ids []uint64) (sum uint64) {
	for _, id := range ids {
		sum += id
	}
	return sum
}

func (s *simulation) healFaults() {
	for id := uint64(1); id <= s.nodeCount; id++ {
		s.setIsolated(false, id)
		if s.getMember(id) == nil {
			s.restartNodes(id)
		}
		s.getMember(id).isStalled.Store(false)
	}
}

// TestRandomFaults checks that all nodes apply one sequence, that no read misses an acknowledged
// value, and that the cluster converges once the faults end. The seed fixes the faults, but not
// Raft's election timeouts or the goroutine schedule.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			voterCount := 3 + seed%2*2
			runCluster(t, voterCount, voterCount+1, func(_ *testing.T, c *cluster) {
				s := &simulation{
					cluster: c, random: rand.New(rand.NewPCG(seed, 0)), images: map[uint64][]*vfs.MemFS{},
					voterIDs: slices.Clone(c.initialVoters),
				}
				c.Network.SetDelay(time.Millisecond, time.Duration(seed%3*10)*time.Millisecond)
				c.syncDelay = time.Duration(seed%5*5) * time.Millisecond
				ctx, cancel := context.WithCancel(context.Background())
				var clients sync.WaitGroup
				defer clients.Wait()
				defer cancel()
				for id := uint64(1); id <= c.nodeCount; id++ {
					clients.Go(func() { s.runClient(ctx, id, true) })
					clients.Go(func() { s.runClient(ctx, id, false) })
				}
				for range 150 {
					s.injectFault()
					c.setDesiredVoters(s.voterIDs...)
					time.Sleep(time.Duration(s.random.IntN(500)) * time.Millisecond)
				}
				s.healFaults()
				cancel()
				clients.Wait()
				c.changeVoters(slices.Sorted(slices.Values(s.voterIDs))...)
			})
		})
	}
}
