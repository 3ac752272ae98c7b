package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// Faults last from less than an election timeout to longer than any failure detector takes.
	maxFaultDuration = 6 * time.Second
	// maxFaultGap is short, so that a fault often hits a node that is still recovering.
	maxFaultGap = 2 * time.Second
)

// Schedule describes a random sequence of faults.
type Schedule struct {
	// Seed fixes the kinds, sizes and durations. Which node is the leader depends on the run.
	Seed  uint64
	Kinds []FaultKind
	// Duration is the time after which no further fault begins.
	Duration time.Duration
	// Progress, if set, receives a line for each fault.
	Progress io.Writer
}

// FaultResult describes one step of a schedule.
type FaultResult struct {
	Description string `json:"description"`
	// Start is on the clock of the history.
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
	// RecoveryTime runs from the end of the fault until a new transaction has committed.
	RecoveryTime time.Duration `json:"recovery_time_ns"`
}

// scheduler is the state of one call of InjectFaults.
type scheduler struct {
	cluster                       Cluster
	load                          *Load
	random                        *rand.Rand
	faultTolerance                int
	memberIndexes, removedIndexes []int
	// lostVoterIDs are the emptied voters of the current step, if they need `cluster resume`.
	lostVoterIDs []uint64
	// images is nil unless the schedule has FaultOldImage.
	images map[int][]*diskImage
}

// InjectFaults injects and heals faults one step after another. A step has one fault, or a partition
// and another fault. It returns ErrNoProgress if commits do not resume after a step.
func InjectFaults(ctx context.Context, cluster Cluster, load *Load, schedule Schedule) ([]FaultResult, error) {
	if _, hasPower := cluster.(PowerCluster); !hasPower && slices.Contains(schedule.Kinds, FaultPowerLoss) {
		return nil, fmt.Errorf("this cluster does not support fault %q", FaultPowerLoss)
	}
	if _, hasDisks := cluster.(DiskCluster); !hasDisks && slices.Contains(schedule.Kinds, FaultIndexFileLoss) {
		return nil, fmt.Errorf("this cluster does not support fault %q", FaultIndexFileLoss)
	}
	if _, canWipe := cluster.(WipeCluster); !canWipe && slices.Contains(schedule.Kinds, FaultOutageWithDiskLoss) {
		return nil, fmt.Errorf("this cluster does not support fault %q", FaultOutageWithDiskLoss)
	}
	kinds, hasMembershipFaults := slices.Clone(schedule.Kinds), slices.ContainsFunc(schedule.Kinds, isMembershipFault)
	if _, hasImages := cluster.(ImageCluster); !hasImages && hasMembershipFaults {
		return nil, fmt.Errorf("this cluster does not support fault %q", kinds[slices.IndexFunc(kinds, isMembershipFault)])
	}
	if len(cluster.GetClientConfig().Endpoints) == 1 && !hasMembershipFaults {
		kinds = slices.DeleteFunc(kinds, func(kind FaultKind) bool { return kind == FaultPartition })
	}
	if len(kinds) == 0 {
		lifetime.Sleep(ctx, schedule.Duration)
		return nil, ctx.Err()
	}
	status, err := load.clients[0].store.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	s := &scheduler{cluster: cluster, load: load, random: rand.New(rand.NewPCG(schedule.Seed, 1)), faultTolerance: status.FaultTolerance}
	for index := range cluster.GetClientConfig().Endpoints {
		s.memberIndexes = append(s.memberIndexes, index)
	}
	if slices.Contains(kinds, FaultOldImage) {
		s.images = map[int][]*diskImage{}
		s.saveImages()
	}
	var results []FaultResult
	for deadline := time.Now().Add(schedule.Duration); time.Now().Before(deadline); {
		// Each kind occurs once in every round, so that a short run has them all.
		if len(results)%len(kinds) == 0 {
			s.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		stepKinds := []FaultKind{kinds[len(results)%len(kinds)]}
		// An old image is most dangerous where the current voters are out of reach.
		draw := s.random.IntN(4)
		if (draw == 0 || draw == 1 && stepKinds[0] == FaultOldImage) && stepKinds[0] != FaultPartition && slices.Contains(kinds, FaultPartition) {
			stepKinds = append(stepKinds, FaultPartition)
		}
		if len(s.memberIndexes) == 1 && slices.Contains(stepKinds, FaultPartition) {
			stepKinds = []FaultKind{FaultJoin}
		}
		result, err := s.runStep(ctx, stepKinds)
		if err != nil {
			return results, fmt.Errorf("%s: %w", result.Description, err)
		}
		results = append(results, result)
		if schedule.Progress != nil {
			fmt.Fprintf(schedule.Progress, "%7.2fs  %s for %.2fs; a commit followed %.2fs later\n",
				result.Start.Seconds(), result.Description, result.Duration.Seconds(), result.RecoveryTime.Seconds())
		}
	}
	return results, nil
}

func (s *scheduler) runStep(ctx context.Context, kinds []FaultKind) (FaultResult, error) {
	lifetime.Sleep(ctx, time.Duration(s.random.Int64N(int64(maxFaultGap))))
	leader := s.findLeader(ctx)
	var faults []fault
	var descriptions []string
	for _, kind := range kinds {
		victims := s.random.Perm(len(s.memberIndexes))
		for position, ordinal := range victims {
			victims[position] = s.memberIndexes[ordinal]
		}
		if s.random.IntN(2) == 0 && slices.Contains(victims, leader) {
			victims[slices.Index(victims, leader)], victims[0] = victims[0], leader
		}
		faults = append(faults, s.drawFault(ctx, kind, victims))
		descriptions = append(descriptions, faults[len(faults)-1].description)
	}
	result := FaultResult{
		Description: fmt.Sprintf("%s (leader %d)", strings.Join(descriptions, " and "), leader),
		Duration:    time.Duration(s.random.Int64N(int64(maxFaultDuration))),
	}
	result.Start = s.load.RecordEvent(result.Description)
	var err error
	for _, fault := range faults {
		err = errors.Join(err, fault.inject())
	}
	lifetime.Sleep(ctx, result.Duration)
	// A membership change or a recovery may be in progress.
	s.saveImages()
	for _, fault := range faults {
		err = errors.Join(err, fault.heal())
	}
	healTime := s.load.RecordEvent("heal")
	if err == nil && len(s.lostVoterIDs) > 0 {
		err = s.resumeCluster(ctx)
	}
	if err == nil {
		err = s.load.WaitForCommit(ctx, RecoveryTimeout)
	}
	result.RecoveryTime = s.load.RecordEvent("end of the step") - healTime
	for _, fault := range faults {
		if err == nil && fault.finish != nil {
			err = fault.finish()
			s.saveImages()
		}
	}
	return result, err
}

// findLeader returns the index of the leader, or -1 if none answers.
func (s *scheduler) findLeader(ctx context.Context) int {
	status, err := s.load.clients[0].store.GetClusterStatus(ctx)
	if err != nil {
		return -1
	}
	return GetLeaderIndex(s.cluster, status)
}

// GetLeaderIndex returns the index of the node that status names as the leader, or -1.
func GetLeaderIndex(cluster Cluster, status *quire.ClusterStatus) int {
	for _, node := range status.Nodes {
		if node.ID == status.Leader {
			return slices.Index(cluster.GetClientConfig().Endpoints, node.Endpoint)
		}
	}
	return -1
}
