package publicapi

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// maxGuardedKeyCount bounds the keys on which a commit without an id depends. A repeated request writes those too.
	maxGuardedKeyCount = 16
	// rpcWaitTimeout bounds its wait for earlier writes, and that for a snapshot.
	rpcWaitTimeout = 2 * time.Second
	// freshVersionDelay is the age at which a commit whose body is incomplete reads a fresh version.
	freshVersionDelay = 100 * time.Millisecond
)

// commitGuard is the guard of a gRPC or JSON commit, from its header on.
type commitGuard struct {
	*latewrite.Guard
	versionTimer *time.Timer
	// freshVersion, unless it is 0, was committed before the request could count as stalled.
	freshVersion atomic.Uint64
}

// startCommitGuard reads a fresh version in the background if the body is slow, since the node's known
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

// serveCommit guards a request without an id, a snapshot or reads like an HTTP write, because a caller that
// times out cannot resolve it.
func (s *Server) serveCommit(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	backend, err := s.getBackend()
	if err != nil {
		return nil, err
	}
	if request.Id == "" && request.Snapshot == 0 && len(request.Reads) == 0 && request.TurnTicket == 0 {
		if keys := listBlindKeys(request.Writes); len(keys) > 0 {
			write := &objectWrite{key: keys[0], otherKeys: keys[1:], isRPC: true, writes: request.Writes, guard: s.getCommitGuard(ctx)}
			return s.objects.commitWrite(ctx, nil, write)
		}
	}
	return recordLoad((*Backend).commitRequest)(backend, ctx, request)
}

// getCommitGuard returns the guard that began with the header of a gRPC or JSON call, or a new one for a framed call.
func (s *Server) getCommitGuard(ctx context.Context) *latewrite.Guard {
	if call, isRPC := ctx.Value(rpcCallKey{}).(*rpcCall); isRPC {
		guard := call.body.guard
		guard.ConfirmVersion(guard.freshVersion.Load())
		return guard.Guard
	}
	return s.objects.newGuard(ctx)
}

// listBlindKeys returns the first keys that writes replace or remove. It returns nil if one of writes
// is recursive, since the gateway must then choose the snapshot under its prefix lock.
func listBlindKeys(writes []*quirev1.Write) (keys []string) {
	for _, write := range writes {
		transfer := cmp.Or(write.GetMove(), write.GetCopy())
		if write.GetDelete().GetRecursive() || transfer.GetRecursive() {
			return nil
		}
		for _, key := range []string{write.GetPut().GetKey(), write.GetDelete().GetKey(), transfer.GetTo(), write.GetMove().GetFrom()} {
			if key != "" && len(keys) < maxGuardedKeyCount {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
