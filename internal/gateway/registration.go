package gateway

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxRegisteredFolderCount bounds the folders of one commit whose turns it respects.
	maxRegisteredFolderCount = 4
	// maxRegisteredKeyCount is the number of bits in BeginWriteRequest.CheckedMask.
	maxRegisteredKeyCount = 64
	// A holder's record is ahead once its turn has lasted holderWaitFactor batches. A commit waits for that,
	// up to maxHolderWait. A home that takes homeTimeout longer is ignored. See journal/home-replica.md.
	holderWaitFactor = 3
	maxHolderWait    = 100 * time.Millisecond
	homeTimeout      = 50 * time.Millisecond
)

var (
	beginWriteMethod = transport.NewMethod[gatewaypb.BeginWriteRequest, gatewaypb.BeginWriteResponse]("gateway.BeginWrite", transport.LaneBundle)
	endCommitMethod  = transport.NewMethod[gatewaypb.EndCommitRequest, gatewaypb.EndCommitResponse]("gateway.EndCommit", transport.LaneBundle)
)

// registration announces a commit to the home of one folder that it writes into.
type registration struct {
	home   topology.NodeID
	folder string
	// keys are the commit's first keys in folder. Bit i of checkedMask requires keys[i] to be absent.
	keys        []string
	checkedMask uint64
	isContended bool
}

// planRegistrations returns a registration for each of the first folders that attempt writes into, but
// for that of its own turn, and the unchecked keys that none of them covers.
func (g *Gateway) planRegistrations(state *topology.State, attempt *commitAttempt) (registrations []registration, otherKeys []string) {
	uncheckedKeys := sortDistinct(attempt.planner.uncheckedKeys)
	for _, key := range attempt.record.WriteKeys {
		// Every unchecked key is a destination, and so a write key.
		isUnchecked := len(uncheckedKeys) > 0 && uncheckedKeys[0] == key
		if isUnchecked {
			uncheckedKeys = uncheckedKeys[1:]
		}
		folder := keyspace.GetFolder(key)
		index := slices.IndexFunc(registrations, func(r registration) bool { return r.folder == folder })
		if index < 0 && len(registrations) < maxRegisteredFolderCount && !attempt.turnTicket.HasName(folder) {
			index = len(registrations)
			registrations = append(registrations, registration{home: g.findHome(state, folder), folder: folder, keys: make([]string, 0, typicalKeyCount/2)})
		}
		if index >= 0 && len(registrations[index].keys) < maxRegisteredKeyCount {
			r := &registrations[index]
			if isUnchecked {
				r.checkedMask |= 1 << len(r.keys)
			}
			r.keys = append(r.keys, key)
		} else if isUnchecked {
			otherKeys = append(otherKeys, key)
		}
	}
	return registrations, append(otherKeys, uncheckedKeys...)
}

// registerCommit returns when the home lets the commit proceed or has failed to answer. It returns nil
// only if the checked keys are absent at the snapshot.
func (g *Gateway) registerCommit(ctx context.Context, attempt *commitAttempt, r *registration) error {
	snapshot, maxWait := attempt.record.Snapshot, min(cmp.Or(holderWaitFactor*g.batcher.getMeanDuration(), maxHolderWait), maxHolderWait)
	request := &gatewaypb.BeginWriteRequest{
		Folder: r.folder, Names: make([]string, len(r.keys)), Ticket: uint64(attempt.turnTicket), MaxWaitUs: uint32(maxWait.Microseconds()), CheckedMask: r.checkedMask,
	}
	for index, key := range r.keys {
		request.Names[index] = key[len(r.folder):]
	}
	if r.checkedMask != 0 {
		request.Version = g.shards.writes.FindEquivalentVersion(snapshot, r.keys[0])
	}
	// A commit that holds a turn itself may be what the other holder waits for.
	maxBlockedTime := turn.MaxHold
	if attempt.turnTicket != 0 {
		maxBlockedTime /= 4
	}
	for startTime := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, maxWait+homeTimeout)
		response, err := beginWriteMethod.Call(callContext, g.config.Peers.GetPeer(r.home), request)
		cancel()
		switch r.isContended = response.GetIsContended(); {
		case err != nil:
			return checkAbsence(ctx, g.shards, snapshot, selectKeys(r.keys, r.checkedMask))
		case response.OccupiedKey != "":
			return newOccupiedError(response.OccupiedKey, snapshot)
		case !response.IsBlocked || time.Since(startTime) > maxBlockedTime:
			return nil
		}
	}
}

func selectKeys(keys []string, mask uint64) []string {
	selected := make([]string, 0, bits.OnesCount64(mask))
	for index, key := range keys {
		if mask>>index&1 != 0 {
			selected = append(selected, key)
		}
	}
	return selected
}

func (g *Gateway) handleBeginWrite(ctx context.Context, request *gatewaypb.BeginWriteRequest) (*gatewaypb.BeginWriteResponse, error) {
	keys := make([]string, len(request.Names))
	for index, name := range request.Names {
		keys[index] = request.Folder + name
	}
	result := turn.Registration{}
	// A replica that lags would not see the commit in time.
	if len(keys) > 0 && g.config.Shards.IsLocalCurrent(request.Folder) {
		result = g.config.Turns.BeginWrite(ctx, turn.Write{Keys: keys, Ticket: turn.Ticket(request.Ticket), MaxWait: time.Duration(request.MaxWaitUs) * time.Microsecond})
	}
	response := &gatewaypb.BeginWriteResponse{IsBlocked: result.IsBlocked, IsContended: result.IsContended}
	entries, err := g.config.Shards.Get(ctx, request.Version, selectKeys(keys, request.CheckedMask))
	if index := slices.IndexFunc(entries, object.Entry.Exists); index >= 0 {
		response.OccupiedKey = entries[index].Key
	}
	return response, err
}

// endRegistrations ends those that their homes will not end by applying the commit.
func (g *Gateway) endRegistrations(attempt *commitAttempt, registrations []registration) {
	for _, r := range registrations {
		attempt.isContended = attempt.isContended || r.isContended
		if !g.isAppliedAtHome(attempt, r.keys[0]) {
			// A registration whose end is lost expires.
			_ = endCommitMethod.Send(g.config.Peers.GetPeer(r.home), &gatewaypb.EndCommitRequest{Keys: r.keys, Version: attempt.outcome.Version})
		}
	}
}

// endOwnTurn ends the turn of attempt, unless its home will do so by applying the commit.
func (g *Gateway) endOwnTurn(attempt *commitAttempt) {
	ticket, keys := attempt.turnTicket, attempt.record.WriteKeys
	if ticket == 0 {
		return
	}
	index := slices.IndexFunc(keys, func(key string) bool { return ticket.HasName(keyspace.GetFolder(key)) || ticket.HasName(key) })
	if index < 0 || !g.isAppliedAtHome(attempt, keys[index]) {
		g.endTurn(ticket, attempt.outcome.Version, index < 0 && attempt.outcome.Status == certifier.StatusCommitted)
	}
}

// isAppliedAtHome reports whether attempt has committed, and key lies in the shard of its folder's home.
func (g *Gateway) isAppliedAtHome(attempt *commitAttempt, key string) bool {
	_, homeRange := g.config.View.GetState().Map.FindShard(keyspace.GetFolder(key))
	return attempt.outcome.Status == certifier.StatusCommitted && !attempt.outcome.IsDuplicate && homeRange.Contains(key)
}

func (g *Gateway) handleEndCommit(request *gatewaypb.EndCommitRequest) {
	if len(request.Keys) > 0 {
		g.config.Turns.EndWrite(request.Keys, request.Version)
	} else {
		g.config.Turns.EndTurn(turn.Ticket(request.Ticket), request.Version, request.IsReader)
	}
}
