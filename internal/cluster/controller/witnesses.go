package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// CompareWithLog implements consensus.Witnesses.
func (w *Witnesses) CompareWithLog(ctx context.Context, recoveryStart time.Time, last consensus.LogPosition) consensus.WitnessReport {
	client := w.client.Load()
	if client == nil {
		return consensus.WitnessReport{}
	}
	clusterMap := client.env.View.GetState().Map
	survey := client.surveyMembers(ctx, clusterMap)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !recoveryStart.Equal(w.recoveryStart) {
		w.heard, w.recoveryStart = survey, recoveryStart
	}
	maps.Copy(w.heard.voters, survey.voters)
	maps.Copy(w.heard.members, survey.members)
	report := consensus.WitnessReport{
		AnsweredIDs: slices.Sorted(maps.Keys(w.heard.members)), AheadIDs: w.heard.listMembersAhead(last),
		HasSilentNodes: len(survey.silentAddresses) > 0, CoversShards: true, CoversShardsWithoutVoters: true,
	}
	for _, shard := range clusterMap.Shards {
		var hasWitness, hasNonVoterWitness bool
		for _, id := range shard.Replicas {
			if _, hasAnswered := w.heard.members[id]; hasAnswered {
				hasWitness, hasNonVoterWitness = true, hasNonVoterWitness || !clusterMap.FindNode(id).GetIsVoter()
			}
		}
		report.CoversShards = report.CoversShards && hasWitness
		report.CoversShardsWithoutVoters = report.CoversShardsWithoutVoters && hasNonVoterWitness
	}
	return report
}
