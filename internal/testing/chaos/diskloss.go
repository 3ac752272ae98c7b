package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// WipeCluster is a Cluster that supports FaultOutageWithDiskLoss.
type WipeCluster interface {
	Cluster
	// EmptyDisk gives a node that is down an empty disk.
	EmptyDisk(index int) error
}

// drawOutageWithDiskLoss stops all members, by a power loss if the cluster supports one, and restarts emptied on empty disks.
func (s *scheduler) drawOutageWithDiskLoss(ctx context.Context, emptied []int) fault {
	isPartial := s.random.IntN(2) == 0
	inject := func() error {
		// An earlier fault may have left data on fewer nodes.
		if err := s.waitForRedundancy(ctx); err != nil {
			return err
		}
		err := s.retryWithStatus(ctx, func(_ *quire.Client, status *quire.ClusterStatus) error {
			s.lostVoterIDs = s.listVotersNeedingResume(status, emptied)
			return nil
		})
		if powerCluster, hasPower := s.cluster.(PowerCluster); hasPower {
			powerCluster.CutPower(isPartial, s.memberIndexes...)
		} else {
			err = errors.Join(err, s.cluster.Kill(s.memberIndexes...))
		}
		for _, index := range emptied {
			s.retireImages(index)
			err = errors.Join(err, s.cluster.(WipeCluster).EmptyDisk(index))
		}
		return err
	}
	heal := applyToNodes(s.memberIndexes, s.cluster.Restart)
	return fault{fmt.Sprintf("stop all nodes and empty the disks of nodes %v", emptied), inject, heal, func() error { return s.waitForRedundancy(ctx) }}
}

// listVotersNeedingResume returns the sorted ids of emptied if they are f voters of a cluster whose voters also store shards.
// In any other case the cluster must return without an operator, and the result is nil.
func (s *scheduler) listVotersNeedingResume(status *quire.ClusterStatus, emptied []int) (ids []uint64) {
	for _, index := range emptied {
		if member := s.findMember(status, index); slices.Contains(member.Roles, "voter") && slices.Contains(member.Roles, "shard") {
			ids = append(ids, member.ID)
		}
	}
	if len(ids) < s.faultTolerance {
		return nil
	}
	slices.Sort(ids)
	return ids
}

// resumeCluster takes the operator's step whenever the voters wait for exactly s.lostVoterIDs, until they have a leader.
func (s *scheduler) resumeCluster(ctx context.Context) error {
	admin, lostIDs := s.load.clients[0].store, s.lostVoterIDs
	s.lostVoterIDs = nil
	for deadline := time.Now().Add(RecoveryTimeout); ; {
		plan, err := admin.PlanRecovery(ctx)
		if err == nil && plan.Leader != 0 {
			return nil
		}
		if err == nil && slices.Equal(plan.MissingVoters, lostIDs) {
			err = admin.ResumeCluster(ctx, plan)
		}
		if !lifetime.Sleep(ctx, statusPollInterval) || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%w within %v: no leader, with plan %+v", ErrNoProgress, RecoveryTimeout, plan), err)
		}
	}
}
