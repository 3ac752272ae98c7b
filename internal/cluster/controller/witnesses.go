package controller

import (
	"context"
	"fmt"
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
	if refusal := plan.describeAutomaticRefusal(lostIDs, last); refusal != "" {
		return errcode.New(errcode.Unavailable, "%s", refusal)
	}
	if err := client.resumeVoters(ctx, plan); err != nil {
		return errcode.New(errcode.Unavailable, "%s; if this lasts, check the disks and logs of the running nodes", errcode.From(err).Message)
	}
	return nil
}

// describeAutomaticRefusal returns why a voter that reaches the log position last must not resume without lostIDs, and the operator's step, or "".
func (p *recoveryPlan) describeAutomaticRefusal(lostIDs []topology.NodeID, last consensus.LogPosition) string {
	const networkAdvice = "if this lasts, check the network between the voters"
	silentIDs := subtractIDs(subtractIDs(p.activeVoterIDs, p.voterIDs), lostIDs)
	switch {
	case p.Leader != 0:
		return fmt.Sprintf("node %d is the leader; %s", p.Leader, networkAdvice)
	case p.ResumeObstacle != "":
		return p.ResumeObstacle
	case p.needsDormantVoter:
		return "a quorum needs a dormant voter; if no voter runs on an old image, run `quire cluster resume`"
	case !slices.Equal(p.MissingVoters, lostIDs):
		return fmt.Sprintf("the voters wait for %v, but the lost ones are %v; %s", p.MissingVoters, lostIDs, networkAdvice)
	case last.IsBefore(consensus.LogPosition{Term: p.resumed.Term, Index: p.resumed.LogIndex}):
		return fmt.Sprintf("another voter has a log beyond index %d of term %d; %s", last.Index, last.Term, networkAdvice)
	case len(silentIDs) > 0:
		// The recovery would fence such a voter, which the others still wait for, and which rewinds only once they have a leader.
		return fmt.Sprintf("voters %v have not answered the survey; if this lasts, check their disks and the network", silentIDs)
	}
	return ""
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
