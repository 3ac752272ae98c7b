package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// snapshotPrerequisite gives the reads of a batch the fresh snapshot of one round.
type snapshotPrerequisite struct {
	gateway *Gateway
	round   sequencer.ReadRound
}

// BeginBatchedRead selects the fresh read-only reads of local shards, which rarely block once they have their snapshot.
// Their round begins after this call.
func (g *Gateway) BeginBatchedRead(request *quirev1.ReadRequest) (_ transport.Prerequisite, isSelected bool) {
	if !request.ReadOnly || request.Snapshot != 0 || request.TurnHoldMs != 0 || len(request.Gets)+len(request.Lists) != 1 ||
		!g.config.Shards.IsLocalCurrent(api.GetFirstKey(request)) {
		return nil, false
	}
	// Without a recent round there is either nothing to share, or no leader, and then a second round would delay the refusal.
	if _, hasRecentRound := g.shards.writes.GetThrough(); !hasRecentRound {
		return nil, false
	}
	return snapshotPrerequisite{g, g.config.Sequencer.BeginReadVersion()}, true
}

func (p snapshotPrerequisite) WaitUntilDone(ctx context.Context) bool {
	_, err := p.round.WaitForVersion(ctx)
	return err == nil
}

func (p snapshotPrerequisite) CompleteRequest(request transport.Message) {
	read := request.(*quirev1.ReadRequest)
	read.Snapshot, _ = p.round.WaitForVersion(context.Background())
	// The snapshot is fresh, so no later erasure or purge applies.
	read.HistorySnapshot, read.ReadTicket = keyspace.InitialVersion, p.gateway.issueTicket(read.Snapshot)
}
