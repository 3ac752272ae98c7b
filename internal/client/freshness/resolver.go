// Package freshness takes the turns and the fresh snapshots for the reads that a client sends to shard replicas.
//
// Invariant: the snapshot of a Query comes from a call that was sent after BeginQuery.
package freshness

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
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

// Answer states that the folders of a read did not change from EquivalentVersion through Snapshot, which is fresh.
type Answer struct {
	Snapshot, EquivalentVersion keyspace.Version
	Turn                        *quirev1.ResolvedTurn
	// Gateway has answered, and so knows that too.
	Gateway *routing.Gateway
}

type item struct {
	folders []string
	turn    *quirev1.TurnRequest
}

// Resolver shares one call among the queries that begin together.
type Resolver struct {
	tasks  *lifetime.Group
	send   SendFunc
	rounds pacing.Queue[item, []Answer]
}

// NewResolver returns a Resolver whose calls run in tasks.
func NewResolver(tasks *lifetime.Group, send SendFunc) *Resolver {
	return &Resolver{tasks: tasks, send: send, rounds: pacing.Queue[item, []Answer]{MaxWeight: maxRoundKeyCount}}
}

// Query is the request of one read for its Answer.
type Query struct {
	round *pacing.Round[item, []Answer]
	index int
}

// BeginQuery asks for the turn of request, whose first listing is of a folder. It does not block.
func (r *Resolver) BeginQuery(request *quirev1.ReadRequest) Query {
	own := item{api.ListReadFolders(request), &quirev1.TurnRequest{HoldMs: request.TurnHoldMs, TurnId: request.TurnId, IsRetry: request.TurnRetry, TimeoutMs: request.TimeoutMs}}
	round, index := r.rounds.SubmitItem(r.tasks, own, len(own.folders), pacing.Spacing{Interval: roundInterval}, r.resolveQueries)
	return Query{round, index}
}

func (r *Resolver) resolveQueries(ctx context.Context, items []item) ([]Answer, error) {
	request := &quirev1.ResolveVersionsRequest{Keys: make([]string, 0, len(items)), Turns: make([]*quirev1.TurnRequest, len(items))}
	for index, next := range items {
		next.turn.KeyIndex = uint32(len(request.Keys))
		request.Keys, request.Turns[index] = append(request.Keys, next.folders...), next.turn
	}
	response, gateway, err := r.send(ctx, request)
	if err != nil {
		return nil, err
	}
	versions := response.EquivalentVersions
	if len(versions) != len(request.Keys) || len(response.Turns) != len(items) {
		return nil, errcode.New(errcode.Internal, "%s answered %d equivalent versions and %d turns, expected %d and %d",
			gateway.GetPeer().GetTarget(), len(versions), len(response.Turns), len(request.Keys), len(items))
	}
	answers := make([]Answer, len(items))
	for index, next := range items {
		answers[index] = Answer{Snapshot: response.Snapshot, EquivalentVersion: slices.Max(versions[:len(next.folders)]), Turn: response.Turns[index], Gateway: gateway}
		versions = versions[len(next.folders):]
	}
	return answers, nil
}

// WaitForAnswer fails with the error of ctx, or with one that other queries share.
func (q Query) WaitForAnswer(ctx context.Context) (Answer, error) {
	defer tracing.StartSpan(ctx, "client.snapshot").End()
	if !q.round.WaitUntilDone(ctx) {
		return Answer{}, ctx.Err()
	}
	answers, err := q.round.GetResult()
	if err != nil {
		return Answer{}, err
	}
	return answers[q.index], nil
}
