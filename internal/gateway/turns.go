package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// turnPollInterval is the shortest wait of one read for a turn. It is below the client's hedge delay.
	turnPollInterval = 100 * time.Millisecond
	// A first read that queues beyond maxFirstReadPosition returns at once, so that its caller waits on
	// another connection than that of ordinary reads.
	maxFirstReadPosition = 4
)

// canBeginTransaction reports whether a read lists a folder at a snapshot of the gateway's choice, for a caller that may commit.
func canBeginTransaction(ctx context.Context, request *quirev1.ReadRequest) bool {
	return request.Snapshot == 0 && len(request.Lists) > 0 && keyspace.GetFolder(request.Lists[0].GetPrefix()) == request.Lists[0].GetPrefix() && hasWriteRight(ctx)
}

func hasWriteRight(ctx context.Context) bool {
	principal, _ := auth.GetPrincipal(ctx)
	return principal.Rights.Has(auth.RightWrite)
}

// scopeTurnID returns random bits for 0, and otherwise bits that no other principal gets or can compute. A ticket, which
// derives from them, renews and ends its lease without a further check.
func (g *Gateway) scopeTurnID(ctx context.Context, name string, turnID uint32) uint64 {
	if turnID == 0 {
		return rand.Uint64()
	}
	// No seal has the version 0, and no name of a principal has NUL.
	return computeSeal(g.sealer.getKeys()[0], 0, name, []byte(getPrincipalName(ctx)), []byte{0, byte(turnID), byte(turnID >> 8), byte(turnID >> 16), byte(turnID >> 24)})
}

func newFolderRequest(ctx context.Context, id lease.ID, folder string, holdMs uint32) *sequencerpb.FolderRequest {
	return &sequencerpb.FolderRequest{Id: uint64(id), Folder: folder, Owner: xxhash.Sum64String(getPrincipalName(ctx)), TermMs: holdMs}
}

// readInTurn serves a read under the lease of the folder of its first listing.
func (g *Gateway) readInTurn(ctx context.Context, request *quirev1.ReadRequest) (response *quirev1.ReadResponse, err error) {
	if err := g.config.Sequencer.CheckIsolation(); err != nil {
		return nil, err
	}
	folder, isFirstCall := request.Lists[0].Prefix, request.TurnTicket == 0
	id := lease.ID(request.TurnTicket)
	endAdmission := func() {}
	if isFirstCall {
		id = lease.NewFolderID(g.scopeTurnID(ctx, folder, request.TurnId))
		// The excess of an overload waits before it has a lease or a snapshot.
		_, endWrite, err := g.AdmitWrite(ctx, folder)
		if err != nil {
			return nil, err
		}
		endAdmission = sync.OnceFunc(endWrite)
		defer endAdmission()
	}
	turn := newFolderRequest(ctx, id, folder, request.TurnHoldMs)
	reader := g.newTurnReader(ctx, request)
	turn.IsRetry, turn.TimeoutMs, turn.AwaitsWrites = request.TurnRetry, request.TimeoutMs, reader.isLocal
	round := g.config.Sequencer.BeginFolderLease(turn)
	defer func() {
		// A caller with a turn id ends the turn itself, since a copy of its request may share it. One with a ticket may repeat a failed call.
		if request.TurnId == 0 && (ctx.Err() != nil || isFirstCall && err != nil) {
			g.config.Sequencer.ReleaseFolderLease(id, false)
		}
	}()
	if isFirstCall {
		reader.readEarly(ctx)
	}
	timeout := min(max(time.Duration(request.TurnWaitMs)*time.Millisecond, turnPollInterval), api.MaxTurnWait)
	grant, err := g.waitForRound(ctx, round)
	if grant.State == lease.FolderWaiting {
		endAdmission()
	}
	if err == nil && (!isFirstCall || grant.Position <= maxFirstReadPosition) {
		grant, err = g.waitForFolder(ctx, turn, grant, timeout)
	}
	if grant.ExpectedVersion != 0 && !reader.readAtExpectedVersion(ctx, grant.ExpectedVersion) {
		turn.AwaitsWrites, grant.State = true, lease.FolderWaiting
		grant, err = g.config.Sequencer.AwaitFolderLease(ctx, turn, grant, timeout)
	}
	switch {
	case err != nil:
		return nil, err
	case grant.State == lease.FolderWaiting:
		return &quirev1.ReadResponse{TurnTicket: turn.Id, TurnPending: true}, nil
	case grant.State == lease.FolderTooLate:
		return &quirev1.ReadResponse{TurnRefusal: fmt.Sprintf("the transactions that wait for a turn on %q would exceed the caller's deadline", folder)}, nil
	case grant.State == lease.FolderQueueFull:
		refusal := errcode.New(errcode.Overloaded, "no turn on %q: its queue is full, with %d waiting transactions", folder, grant.Position-1)
		if request.TimeoutMs != 0 {
			return &quirev1.ReadResponse{TurnRefusal: refusal.Message}, nil
		}
		return nil, refusal
	}
	if response, err = reader.readAtSnapshot(ctx, grant.Snapshot); err == nil && grant.State == lease.FolderGranted {
		response.TurnTicket = turn.Id
	}
	return response, err
}

func (g *Gateway) waitForRound(ctx context.Context, round sequencer.ReadRound) (sequencer.FolderGrant, error) {
	defer g.metrics.snapshotSeconds.StartTimer(ctx).Stop()
	return round.WaitForGrant(ctx)
}

// waitForFolder returns grant after a wait of up to timeout in the folder's queue.
func (g *Gateway) waitForFolder(ctx context.Context, turn *sequencerpb.FolderRequest, grant sequencer.FolderGrant, timeout time.Duration) (sequencer.FolderGrant, error) {
	timer := g.metrics.turnSeconds.StartTimer(ctx)
	defer timer.Stop()
	grant, err := g.config.Sequencer.AwaitFolderLease(ctx, turn, grant, timeout)
	g.Statistics.RecordTurnWait(turn.Folder, time.Since(timer.StartTime), grant.State != lease.FolderWaiting)
	return grant, err
}

// endFolderLease ends the lease of attempt, unless its record has.
func (g *Gateway) endFolderLease(attempt *commitAttempt) {
	if attempt.turnTicket != 0 && !attempt.hasEndedTurn {
		g.config.Sequencer.ReleaseFolderLease(attempt.turnTicket, false)
	}
}

// EndTurn ends a turn whose transaction will not commit.
func (g *Gateway) EndTurn(ctx context.Context, request *quirev1.EndTurnRequest) (*quirev1.EndTurnResponse, error) {
	id := lease.ID(request.Ticket)
	if id == 0 {
		id = lease.NewFolderID(g.scopeTurnID(ctx, request.Name, request.TurnId))
	}
	if g.config.Sequencer.ReleaseFolderLease(id, !request.IsAbandoned); id.HasRanges() {
		g.config.Sequencer.ReleaseLease(request.Ticket)
	}
	return &quirev1.EndTurnResponse{}, nil
}

// describeContention names the turn that would have avoided a conflict: the folder if the
// transaction listed it, and otherwise the key. It returns nil for any other outcome.
func (a *commitAttempt) describeContention() *quirev1.Contention {
	record, outcome := &a.record, &a.outcome
	name := outcome.ConflictKey
	switch {
	case name == "" && outcome.ConflictRange.IsEmpty():
		return nil
	case name == "":
		name = keyspace.GetFolder(outcome.ConflictRange.Start)
	case keyspace.RangeSet(record.ReadRanges).Contains(name):
		name = keyspace.GetFolder(name)
	}
	if keyspace.ValidatePrefix(name) != nil {
		// A range bound need not be UTF-8.
		return nil
	}
	return &quirev1.Contention{Name: name, HasQueue: a.isContended}
}
