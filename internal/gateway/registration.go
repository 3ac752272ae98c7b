package gateway

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxRegisteredFolderCount bounds the folders of one commit whose turns it respects.
	maxRegisteredFolderCount = 4
	// maxRegisteredKeyCount is the number of bits in BeginWriteRequest.CheckedMask.
	maxRegisteredKeyCount = 64
	// A holder's record is ahead once its turn has lasted holderWaitFactor batches. The leader awaits it until then,
	// up to maxHolderWait. See journal/home-replica.md.
	holderWaitFactor = 3
	maxHolderWait    = 500 * time.Millisecond
	// A home that runs is bypassed laggingHomeDelay after it is late, and any home is ignored after homeTimeout.
	laggingHomeDelay = 200 * time.Millisecond
	homeTimeout      = time.Second
)

var (
	beginWritesMethod = transport.NewMethod[gatewaypb.BeginWritesRequest, gatewaypb.BeginWritesResponse]("gateway.BeginWrites", transport.LaneBundle).AsLongPoll()
	endCommitMethod   = transport.NewMethod[gatewaypb.EndCommitRequest, gatewaypb.EndCommitResponse]("gateway.EndCommit", transport.LaneBundle)
)

// registration announces a commit to the home of one folder that it writes into.
type registration struct {
	home   topology.NodeID
	folder string
	// keys are the commit's first keys in folder. Bit i of checkedMask requires keys[i] to be absent.
	keys        []string
	checkedMask uint64
	request     *gatewaypb.BeginWriteRequest
	// call carries request at callIndex.
	call      *homeCall
	callIndex int
}

// homeCall is the registrations of one batch at one home.
type homeCall struct {
	home    topology.NodeID
	request gatewaypb.BeginWritesRequest
	traces  tracing.Group
	// results is set when done is closed, and is nil after a failure.
	done    chan struct{}
	results []*gatewaypb.BeginWriteResponse
}

// joinCall adds r to the call for its home, which it appends to calls if necessary.
func (r *registration) joinCall(calls []*homeCall) []*homeCall {
	index := slices.IndexFunc(calls, func(call *homeCall) bool { return call.home == r.home })
	if index < 0 {
		index, calls = len(calls), append(calls, &homeCall{home: r.home, done: make(chan struct{})})
	}
	r.call, r.callIndex = calls[index], len(calls[index].request.Writes)
	r.call.request.Writes = append(r.call.request.Writes, r.request)
	return calls
}

// sendRequest is hedged by this node, which has the destinations checked at any replica. The commits then pass the holders of
// their folders' turns, and may abort them. So a late home that still answers a ping gets laggingHomeDelay.
func (c *homeCall) sendRequest(b *batcher) {
	defer close(c.done)
	home, startTime, candidateCount := b.peers.GetPeer(c.home), time.Now(), 2
	if c.home == b.nodeID {
		candidateCount = 1
	}
	ctx, cancel := context.WithTimeout(c.traces.Attach(context.Background()), homeTimeout)
	defer cancel()
	var hasFailed atomic.Bool
	response, _ := hedge.Run(ctx, &b.homeHedger, candidateCount, 0, func(ctx context.Context, index int) (*gatewaypb.BeginWritesResponse, error) {
		if index == 0 {
			defer hasFailed.Store(true)
			return beginWritesMethod.Call(ctx, home, &c.request)
		}
		if pingTime := time.Now(); !hasFailed.Load() {
			if home.Ping(); lifetime.Sleep(ctx, b.homeHedger.GetSilenceTimeout()) && !home.IsSilentSince(pingTime) {
				lifetime.Sleep(ctx, laggingHomeDelay)
			}
		}
		return beginWritesMethod.Call(ctx, b.peers.GetPeer(b.nodeID), &c.request)
	})
	if len(response.GetResults()) == len(c.request.Writes) {
		c.results = response.Results
	}
	b.homeMeter.RecordCall(c.home, time.Since(startTime))
}

// getResult returns nil if the call is running or has failed.
func (r *registration) getResult() *gatewaypb.BeginWriteResponse {
	select {
	case <-r.call.done:
		if r.call.results != nil {
			return r.call.results[r.callIndex]
		}
	default:
	}
	return nil
}

// isPending reports whether the home has not yet let the commit proceed with its batch.
func (r registration) isPending() bool {
	result := r.getResult()
	return result == nil || result.Predecessor != 0 || result.OccupiedKey != ""
}

// collectPredecessors returns the turns that the homes have put ahead of a commit, and the longest of their timeouts.
func collectPredecessors(registrations []registration) (predecessors []uint64, timeoutUs uint32) {
	for _, r := range registrations {
		if result := r.getResult(); result.GetPredecessor() != 0 {
			predecessors, timeoutUs = append(predecessors, result.Predecessor), max(timeoutUs, result.PredecessorTimeoutUs)
		}
	}
	return predecessors, timeoutUs
}

// planRegistrations returns a registration for each of the first folders that attempt writes into, and the
// unchecked keys that none of them covers. The folder of its own turn gets one only for such keys.
func (g *Gateway) planRegistrations(state *topology.State, attempt *commitAttempt) (registrations []registration, otherKeys []string) {
	uncheckedKeys := sortDistinct(attempt.planner.uncheckedKeys)
	hasUncheckedKeyIn := func(folder string) bool {
		return slices.ContainsFunc(attempt.planner.uncheckedKeys, func(key string) bool { return strings.HasPrefix(key, folder) })
	}
	for _, key := range attempt.record.WriteKeys {
		// Every unchecked key is a destination, and so a write key.
		isUnchecked := len(uncheckedKeys) > 0 && uncheckedKeys[0] == key
		if isUnchecked {
			uncheckedKeys = uncheckedKeys[1:]
		}
		folder := keyspace.GetFolder(key)
		index := slices.IndexFunc(registrations, func(r registration) bool { return r.folder == folder })
		if index < 0 && len(registrations) < maxRegisteredFolderCount && (!attempt.turnTicket.HasName(folder) || hasUncheckedKeyIn(folder)) {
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
	for index := range registrations {
		registrations[index].request = g.buildRegistrationRequest(attempt, &registrations[index])
	}
	return registrations, append(otherKeys, uncheckedKeys...)
}

func (g *Gateway) buildRegistrationRequest(attempt *commitAttempt, r *registration) *gatewaypb.BeginWriteRequest {
	maxWait := min(max(cmp.Or(holderWaitFactor*g.batcher.duration.GetMean(), maxHolderWait), time.Millisecond), maxHolderWait)
	request := &gatewaypb.BeginWriteRequest{
		Folder: r.folder, Names: make([]string, len(r.keys)), Ticket: uint64(attempt.turnTicket), MaxWaitUs: uint32(maxWait.Microseconds()), CheckedMask: r.checkedMask,
	}
	for index, key := range r.keys {
		request.Names[index] = key[len(r.folder):]
	}
	if r.checkedMask != 0 {
		request.Version = g.shards.writes.FindEquivalentVersion(attempt.record.Snapshot, r.keys[0])
	}
	return request
}

// finishRegistration waits for the home's answer. It returns nil only if the checked keys are absent at the snapshot.
func (g *Gateway) finishRegistration(ctx context.Context, attempt *commitAttempt, r *registration) error {
	<-r.call.done
	if result := r.getResult(); result == nil {
		return checkAbsence(ctx, g.shards, attempt.record.Snapshot, selectKeys(r.keys, r.checkedMask))
	} else if result.OccupiedKey != "" {
		return newOccupiedError(result.OccupiedKey, attempt.record.Snapshot)
	}
	return nil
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

func (g *Gateway) handleBeginWrites(ctx context.Context, request *gatewaypb.BeginWritesRequest) (response *gatewaypb.BeginWritesResponse, err error) {
	response = &gatewaypb.BeginWritesResponse{Results: make([]*gatewaypb.BeginWriteResponse, len(request.Writes))}
	for index := 0; index < len(request.Writes) && err == nil; index++ {
		response.Results[index], err = g.beginWrite(ctx, request.Writes[index])
	}
	return response, err
}

func (g *Gateway) beginWrite(ctx context.Context, request *gatewaypb.BeginWriteRequest) (*gatewaypb.BeginWriteResponse, error) {
	keys := make([]string, len(request.Names))
	for index, name := range request.Names {
		keys[index] = request.Folder + name
	}
	result := turn.Registration{}
	// A replica that lags would not see the commit in time.
	if len(keys) > 0 && g.config.Shards.IsLocalCurrent(request.Folder) {
		result = g.config.Turns.BeginWrite(turn.Write{Key: keys[0], Ticket: turn.Ticket(request.Ticket), MaxWait: time.Duration(request.MaxWaitUs) * time.Microsecond})
	}
	response := &gatewaypb.BeginWriteResponse{
		IsContended: result.IsContended, Predecessor: uint64(result.Predecessor), PredecessorTimeoutUs: uint32(result.PredecessorTimeout.Microseconds()),
	}
	// Only the first occupied key matters, and each may have a descriptor of 500 KB.
	const stepKeyCount = 8
	for step := range slices.Chunk(selectKeys(keys, request.CheckedMask), stepKeyCount) {
		entries, err := g.config.Shards.Get(ctx, request.Version, step)
		if err != nil {
			return response, err
		}
		if index := slices.IndexFunc(entries, object.Entry.Exists); index >= 0 {
			response.OccupiedKey = entries[index].Key
			break
		}
	}
	// The absence check may have applied the predecessor's commit. A record behind a turn needs a proposal of its own.
	if result.Predecessor != 0 && !g.config.Turns.HasTurn(result.Predecessor) {
		response.Predecessor, response.PredecessorTimeoutUs = 0, 0
	}
	return response, nil
}

// endRegistrations ends those that their homes will not end by applying the commit.
func (g *Gateway) endRegistrations(attempt *commitAttempt, registrations []registration) {
	for _, r := range registrations {
		attempt.isContended = attempt.isContended || r.getResult().GetIsContended()
		if !g.isAppliedAtHome(attempt, r.keys[0]) {
			// A registration whose end is lost expires.
			_ = endCommitMethod.Send(g.config.Peers.GetPeer(r.home), &gatewaypb.EndCommitRequest{Key: r.keys[0], Version: attempt.outcome.Version})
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
	if request.Key != "" {
		g.config.Turns.EndWrite(request.Key, request.Version)
	} else {
		g.config.Turns.EndTurn(turn.Ticket(request.Ticket), request.Version, request.IsReader)
	}
}
