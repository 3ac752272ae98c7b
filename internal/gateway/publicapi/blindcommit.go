package publicapi

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// rpcWaitTimeout bounds the wait of a commit without an id for earlier writes, and that for a snapshot.
	rpcWaitTimeout = 2 * time.Second
	// freshVersionDelay is the age at which a commit reads a fresh version.
	freshVersionDelay = 100 * time.Millisecond
)

// commitGuard is the guard of a gRPC or JSON commit, from its header on.
type commitGuard struct {
	*latewrite.Guard
	versionTimer *time.Timer
	// freshVersion, unless it is 0, was committed before the request could count as stalled.
	freshVersion atomic.Uint64
}

// startCommitGuard reads a fresh version in the background if the call is slow, since the node's known
// version may lack a write that another node acknowledged before the request. The caller stops versionTimer.
func (s *Server) startCommitGuard(ctx context.Context) *commitGuard {
	guard := &commitGuard{Guard: s.objects.newGuard(ctx)}
	deadline := guard.GetStallDeadline()
	guard.versionTimer = time.AfterFunc(freshVersionDelay, func() {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if backend, err := s.getBackend(); err == nil {
			if version, err := backend.ChooseSnapshot(ctx, 0); err == nil && time.Until(deadline) > 0 {
				guard.freshVersion.Store(version)
			}
		}
	})
	return guard
}

// getStatedSnapshot returns 0 if the gateway chooses the snapshot of request.
func getStatedSnapshot(request *quirev1.CommitRequest) uint64 {
	return cmp.Or(request.Snapshot, keyspace.GetEmbeddedSnapshot(request.Id))
}

// hasCallerGuard reports whether certification alone refuses request after a newer write of its keys. Each
// of these fields relies on the snapshot, so none has that effect if a delayed request takes a fresh one.
func hasCallerGuard(request *quirev1.CommitRequest) bool {
	return request.Id != "" && getStatedSnapshot(request) != 0 && (request.GuardVersion != 0 || request.DependsOnWrites || request.WriteGroup != nil)
}

// serveCommit guards each request like an HTTP write, unless it has its own guard. An id is none: its caller need not resolve it.
func (s *Server) serveCommit(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	backend, err := s.getBackend()
	if err != nil {
		return nil, err
	}
	if hasCallerGuard(request) || len(request.Writes) == 0 || gateway.GetWriteGuard(ctx) != nil {
		return recordLoad((*Backend).commitRequest)(backend, ctx, request)
	}
	var guard *commitGuard
	if call, isRPC := ctx.Value(rpcCallKey{}).(*rpcCall); isRPC {
		guard = call.body.guard
	} else {
		guard = s.startCommitGuard(ctx)
		defer guard.versionTimer.Stop()
	}
	key := cmp.Or(request.Writes[0].GetPut().GetKey(), request.Writes[0].GetDelete().GetKey())
	if request.Id != "" || len(request.Writes) > 1 || key == "" || hasOperands(request.Writes[0]) || request.Snapshot != 0 || len(request.Reads) > 0 || request.TurnTicket != 0 {
		return s.runGuardedAttempts(ctx, request, guard)
	}
	guard.ConfirmVersion(guard.freshVersion.Load())
	return s.objects.commitWrite(ctx, nil, &objectWrite{key: key, isRPC: true, writes: request.Writes, guard: guard.Guard})
}

// runGuardedAttempts commits request under a gateway.WriteGuard. Without a stated snapshot or an id, it plans request again if an operand has changed.
func (s *Server) runGuardedAttempts(ctx context.Context, request *quirev1.CommitRequest, guard *commitGuard) (*quirev1.CommitResponse, error) {
	s.objects.waitForCancellations(ctx)
	checkSnapshot := func(ctx context.Context, snapshot uint64) error {
		guard.ConfirmVersion(max(guard.freshVersion.Load(), getStatedSnapshot(request)))
		return guard.CheckAttempt(ctx, snapshot)
	}
	checkKeys := func(ctx context.Context, snapshot uint64, keys []string) error {
		return s.objects.checkJournal(ctx, guard.Guard, keys, snapshot)
	}
	// A conflict decides the caller's id.
	commit, canRetry := s.serveCommit, request.Snapshot == 0 && request.Id == ""
	if canRetry && slices.ContainsFunc(request.Writes, hasOperands) {
		// Each attempt is admitted as a call of its own, so that the memory of the plans does not add up.
		commit = s.objects.commit
	}
	for {
		attempt := &gateway.WriteGuard{HasStalled: guard.HasStalled, CheckSnapshot: checkSnapshot, CheckKeys: checkKeys}
		response, err := commit(gateway.WithWriteGuard(ctx, attempt), request)
		if !canRetry || response.GetOutcome().GetReason() != certifier.ReasonConflict.String() || guard.HasStalled() {
			return response, err
		}
	}
}

func hasOperands(write *quirev1.Write) bool {
	return write.GetMove() != nil || write.GetCopy() != nil || write.GetDelete().GetRecursive() || write.GetDelete().GetVersion() != 0
}
