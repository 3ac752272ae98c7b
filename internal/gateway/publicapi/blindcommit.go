package publicapi

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// maxGuardedKeyCount bounds the keys on which a commit without an id depends. A repeated request writes those too.
	maxGuardedKeyCount = 16
	// rpcWaitTimeout bounds its wait for earlier writes, and that for a snapshot.
	rpcWaitTimeout = 2 * time.Second
)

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
		return call.body.guard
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
