package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/history"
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
	var gapCount int
	var hasLostVoter bool
	inject := func() error {
		// An earlier fault may have left data on fewer nodes.
		if err := s.waitForRedundancy(ctx); err != nil {
			return err
		}
		err := s.retryWithStatus(ctx, func(_ *quire.Client, status *quire.ClusterStatus) error {
			gapCount, s.lostVoterIDs = len(status.VersionGaps), s.listVoterIDs(status, emptied)
			// With fewer than f, the cluster must return without an operator.
			if hasLostVoter = len(s.lostVoterIDs) > 0; len(s.lostVoterIDs) < s.faultTolerance {
				s.lostVoterIDs = nil
			}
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
	finish := func() (err error) {
		if hasLostVoter {
			err = s.recordVersionGaps(ctx, gapCount)
		}
		return errors.Join(err, s.waitForRedundancy(ctx))
	}
	return fault{fmt.Sprintf("stop all nodes and empty the disks of nodes %v", emptied), inject, heal, finish}
}

// listVoterIDs returns the sorted ids of the voters among indexes.
func (s *scheduler) listVoterIDs(status *quire.ClusterStatus, indexes []int) (ids []uint64) {
	for _, index := range indexes {
		if member := s.findMember(status, index); slices.Contains(member.Roles, "voter") {
			ids = append(ids, member.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// recordVersionGaps records the gaps after the first knownCount ones. A return without a voter must have added one.
func (s *scheduler) recordVersionGaps(ctx context.Context, knownCount int) error {
	return s.retryWithStatus(ctx, func(_ *quire.Client, status *quire.ClusterStatus) error {
		if len(status.VersionGaps) <= knownCount {
			return fmt.Errorf("the cluster has %d version gaps after a return without a voter, expected over %d", len(status.VersionGaps), knownCount)
		}
		event := &history.Operation{Kind: history.KindEvent, Start: s.load.recorder.GetTime(), Message: "version gap"}
		for _, gap := range status.VersionGaps[knownCount:] {
			// The faults are within the tolerance, so the checker must excuse no refusal of a kept version.
			if gap.LastShared != gap.LastAssigned {
				return fmt.Errorf("the version gap %+v refuses kept versions, expected last_shared to equal last_assigned", gap)
			}
			event.VersionGaps = append(event.VersionGaps, history.VersionGap{LastShared: gap.LastShared, LastAssigned: gap.LastAssigned, End: gap.End})
		}
		s.load.recorder.recordOperation(event, nil)
		return nil
	})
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
