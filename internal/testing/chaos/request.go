package chaos

import (
	"context"
	"errors"
	"net/http"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/history"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Request is a commit request that bypasses the Go client, so that the caller chooses the node and
// the time of each send.
type Request struct {
	ID string
	// Snapshot may be 0 without Dependencies, and the node then takes a fresh one.
	Snapshot uint64
	// Dependencies holds keys, and listings without a start key or a limit.
	Dependencies []history.Query
	Writes       []Write
}

func (r *Request) buildMessage() *quirev1.CommitRequest {
	message := &quirev1.CommitRequest{Id: r.ID, Snapshot: r.Snapshot}
	for _, query := range r.Dependencies {
		dependency := &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Key{Key: query.Key}}
		if query.IsRecursive {
			dependency.Target = &quirev1.ReadDependency_Prefix{Prefix: query.Key}
		} else if query.IsListing {
			dependency.Target = &quirev1.ReadDependency_Listing{Listing: query.Key}
		}
		message.Reads = append(message.Reads, dependency)
	}
	for _, write := range r.Writes {
		message.Writes = append(message.Writes, write.buildMessage())
	}
	return message
}

func newPool(config quire.Config) (*transport.Pool, error) {
	poolConfig := transport.PoolConfig{Dial: config.Dial, Path: transport.ClientPath}
	if config.Token != "" {
		poolConfig.Header = http.Header{"Authorization": {"Bearer " + config.Token}}
	}
	if len(config.CACertificate) > 0 {
		var err error
		if poolConfig.TLS, err = auth.NewClientTLS(config.CACertificate); err != nil {
			return nil, err
		}
	}
	return transport.NewPool(poolConfig), nil
}

// SendRequest sends request once to the node at address, and waits for the reply until ctx ends.
func (l *Load) SendRequest(ctx context.Context, address string, request *Request) *history.Operation {
	operation := &history.Operation{
		Kind: history.KindCommit, Client: "direct@" + address, Start: l.recorder.GetTime(), ID: request.ID,
		Snapshot: request.Snapshot, IsFresh: request.Snapshot == 0, Dependencies: request.Dependencies, Writes: describeWrites(request.Writes),
	}
	response, err := api.Commit.Call(ctx, l.pool.GetPeer(transport.Target{Address: address}), request.buildMessage())
	switch {
	case errors.Is(err, transport.ErrNoReply) || errcode.Has(err, errcode.Internal):
		err = errcode.New(errcode.OutcomeUnknown, "%v", err)
	case err == nil:
		operation.Outcome = &history.Outcome{Version: response.Outcome.GetVersion(), Reason: response.Outcome.GetReason()}
		operation.ConflictKey = response.ConflictKey
		if operation.IsFresh {
			operation.Snapshot = response.Snapshot
		}
		if response.IdReused {
			operation.Error = history.ErrorIDReused
		}
	}
	return l.recorder.recordOperation(operation, err)
}
