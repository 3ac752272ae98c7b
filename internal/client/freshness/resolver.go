// Package freshness takes fresh snapshots for the reads that a client sends to shard replicas, so that no
// replica needs a read round.
//
// Invariant: the snapshot of a Query comes from a call that was sent after BeginQuery.
package freshness

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// roundInterval is the spacing of a client's calls under load.
	roundInterval = time.Millisecond
	// maxRoundKeyCount keeps a call of the longest keys near 1 MiB.
	maxRoundKeyCount = 1024
)

// SendFunc calls ResolveVersions at any gateway.
type SendFunc func(context.Context, *quirev1.ResolveVersionsRequest) (*quirev1.ResolveVersionsResponse, *routing.Gateway, error)

// roundResult has one element of answers for each query.
type roundResult struct {
	answers []api.Freshness
	gateway *routing.Gateway
}

// Resolver shares one call among the queries that begin together.
type Resolver struct {
	tasks  *lifetime.Group
	send   SendFunc
	rounds pacing.Queue[[]string, roundResult]
}

// NewResolver returns a Resolver whose calls run in tasks.
func NewResolver(tasks *lifetime.Group, send SendFunc) *Resolver {
	return &Resolver{tasks: tasks, send: send, rounds: pacing.Queue[[]string, roundResult]{MaxWeight: maxRoundKeyCount}}
}

// Query is the request of one read for its api.Freshness.
type Query struct {
	round *pacing.Round[[]string, roundResult]
	index int
}

// BeginQuery does not block.
func (r *Resolver) BeginQuery(request *quirev1.ReadRequest) Query {
	folders := api.ListReadFolders(request)
	round, index := r.rounds.SubmitItem(r.tasks, folders, len(folders), pacing.Spacing{Interval: roundInterval}, r.resolveQueries)
	return Query{round, index}
}

func (r *Resolver) resolveQueries(ctx context.Context, queries [][]string) (roundResult, error) {
	request := &quirev1.ResolveVersionsRequest{Keys: slices.Concat(queries...)}
	response, gateway, err := r.send(ctx, request)
	if err != nil {
		return roundResult{}, err
	}
	versions := response.EquivalentVersions
	if len(versions) != len(request.Keys) {
		return roundResult{}, errcode.New(errcode.Internal, "%s answered %d equivalent versions, expected %d", gateway.GetPeer().GetTarget(), len(versions), len(request.Keys))
	}
	result := roundResult{answers: make([]api.Freshness, len(queries)), gateway: gateway}
	for index, folders := range queries {
		result.answers[index] = api.Freshness{Snapshot: response.Snapshot, EquivalentVersion: slices.Max(versions[:len(folders)])}
		versions = versions[len(folders):]
	}
	return result, nil
}

// WaitForAnswer also returns the gateway that answered. Its error is that of ctx, or one that other queries share.
func (q Query) WaitForAnswer(ctx context.Context) (api.Freshness, *routing.Gateway, error) {
	defer tracing.StartSpan(ctx, "client.snapshot").End()
	if !q.round.WaitUntilDone(ctx) {
		return api.Freshness{}, nil, ctx.Err()
	}
	result, err := q.round.GetResult()
	if err != nil {
		return api.Freshness{}, nil, err
	}
	return result.answers[q.index], result.gateway, nil
}
