package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

// Witnesses implements consensus.Witnesses with surveys of the members. It knows nothing until SetClient.
type Witnesses struct {
	client atomic.Pointer[Client]

	mutex sync.Mutex
	// heard has the latest answer of each member since recoveryStart, so that one which is ahead counts after it has stopped.
	heard         memberSurvey
	recoveryStart time.Time
}

// SetClient provides a client on which ServeRecoveries has been called.
func (w *Witnesses) SetClient(client *Client) { w.client.Store(client) }

// IsDiskLost implements consensus.Witnesses.
func (w *Witnesses) IsDiskLost(ctx context.Context, id topology.NodeID) bool {
	client := w.client.Load()
	return client != nil && client.fence.IsDiskLost(ctx, id)
}

// IsExcluded implements consensus.Witnesses.
func (w *Witnesses) IsExcluded(ctx context.Context, id topology.NodeID) bool {
	client := w.client.Load()
	return client != nil && client.fence.CompareHistory(ctx, id) == membership.HistoryExcluded
}

// ResumeWithout implements consensus.Witnesses. It follows a report of CompareWithLog with an answer.
func (w *Witnesses) ResumeWithout(ctx context.Context, lostIDs []topology.NodeID, last consensus.LogPosition) error {
	client := w.client.Load()
	plan := client.planRecovery(ctx)
	if plan.Leader != 0 || plan.ResumeObstacle != "" || plan.needsDormantVoter || !slices.Equal(plan.MissingVoters, lostIDs) ||
		last.IsBefore(consensus.LogPosition{Term: plan.resumed.Term, Index: plan.resumed.LogIndex}) {
		return errcode.New(errcode.Unavailable, "the survey has leader %d, missing voters %v and obstacle %q", plan.Leader, plan.MissingVoters, plan.ResumeObstacle)
	}
	// The recovery would fence such a voter, which the others still wait for, and which rewinds only once they have a leader.
	if silentIDs := subtractIDs(subtractIDs(plan.activeVoterIDs, plan.voterIDs), lostIDs); len(silentIDs) > 0 {
		return errcode.New(errcode.Unavailable, "voters %v have not answered the survey", silentIDs)
	}
	return client.resumeVoters(ctx, plan)
}

// CompareWithLog implements consensus.Witnesses.
func (w *Witnesses) CompareWithLog(ctx context.Context, recoveryStart time.Time, last consensus.LogPosition, skippedIDs []topology.NodeID) consensus.WitnessReport {
	client := w.client.Load()
	if client == nil {
		return consensus.WitnessReport{}
	}
	clusterMap := client.env.View.GetState().Map
	survey := client.surveyMembers(ctx, clusterMap, skippedIDs)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !recoveryStart.Equal(w.recoveryStart) {
		w.heard, w.recoveryStart = survey, recoveryStart
	}
	maps.Copy(w.heard.voters, survey.voters)
	maps.Copy(w.heard.members, survey.members)
	hasAnswered := func(id topology.NodeID) bool {
		_, exists := w.heard.members[id]
		return exists
	}
	report := consensus.WitnessReport{
		AnsweredIDs: slices.Sorted(maps.Keys(w.heard.members)), HasSilentNodes: len(survey.silentAddresses) > 0, CoversShards: true,
		AheadIDs: slices.Compact(slices.Sorted(slices.Values(append(w.heard.listMembersAhead(last), survey.laterHistoryIDs...)))),
	}
	for _, shard := range clusterMap.Shards {
		report.CoversShards = report.CoversShards && slices.ContainsFunc(shard.Replicas, hasAnswered)
	}
	return report
}
