package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A resumption is a forced recovery without a minority of the voters, which then pass the rule of consensus.Witnesses. Nothing can
// show that they run on no old images, so the versions jump, and a node that has seen a lost commit stays fenced until it has rewound.

// resumptionReuseTimeout is the time after an attempt within which another one on the same logs continues its recovery.
const resumptionReuseTimeout = 30 * time.Second

// resumption is the latest attempt of this process. Its reuse keeps retries from adding version gaps.
type resumption struct {
	mutex    sync.Mutex
	recovery *membershippb.Recovery
	// isEnforced is set once enforceRecovery has succeeded.
	isEnforced bool
	endTime    time.Time
}

// ResumeCluster confirms to the voters that those of request are lost. It does not wait for the election, and changes
// nothing in a cluster with a leader. Each voter repeats the comparison with the members before it proceeds.
func (c *Client) ResumeCluster(ctx context.Context, request *quirev1.ResumeClusterRequest) (*quirev1.ResumeClusterResponse, error) {
	plan := c.planRecovery(ctx)
	switch {
	case plan.Leader != 0:
		return &quirev1.ResumeClusterResponse{}, nil
	case plan.ResumeObstacle != "":
		return nil, errcode.New(errcode.InvalidArgument, "cannot resume: %s", plan.ResumeObstacle)
	}
	if err := plan.checkConfirmation(request.LostVoters, request.StoppedEndpoints); err != nil {
		return nil, err
	}
	if err := c.resumeVoters(ctx, plan); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the resumption was interrupted: %s", errcode.From(err).Message)
	}
	return &quirev1.ResumeClusterResponse{}, nil
}

// resumeVoters enforces a recovery, and then lets the voters of plan recover without the missing ones.
func (c *Client) resumeVoters(ctx context.Context, plan *recoveryPlan) error {
	r := &c.resumption
	plan.isResumption = true
	if !r.mutex.TryLock() {
		return errcode.New(errcode.Unavailable, "node %d is already resuming the voters", c.env.NodeID)
	}
	defer r.mutex.Unlock()
	defer func() { r.endTime = time.Now() }()
	if previous := r.recovery; previous == nil || time.Since(r.endTime) > resumptionReuseTimeout || !c.fence.IsRecoveryPending(previous.Id) ||
		topology.DecodeCommitPosition(previous.Retained) != plan.resumed || !slices.Equal(previous.VoterIds, plan.voterIDs) {
		r.recovery, r.isEnforced = plan.newRecovery(plan.resumed), false
		if _, err := c.fence.AddRecovery(ctx, r.recovery); err != nil {
			return err
		}
	}
	waitDuration := fenceWaitDuration
	if r.isEnforced {
		waitDuration = 0
	}
	if err := c.enforceRecovery(ctx, plan, r.recovery.Id, waitDuration); err != nil {
		return err
	}
	r.isEnforced = true
	confirmation := &controllerpb.DescribeVoterRequest{LostVoters: plan.MissingVoters, FencedPosition: plan.resumed.Encode()}
	if plan.needsDormantVoter {
		confirmation.DormancyEndIndex = plan.resumed.LogIndex
	}
	return callEach(ctx, plan.voterIDs, func(ctx context.Context, id topology.NodeID) error {
		_, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(id), confirmation)
		return err
	})
}
