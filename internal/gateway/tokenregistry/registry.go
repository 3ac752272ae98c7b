package tokenregistry

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// refreshAge is the table age at which a call starts a refresh without waiting for it.
	refreshAge = 500 * time.Millisecond
	// maxTableAge is the age at which calls wait for a refresh. It bounds how long a node that is
	// cut off accepts a revoked token, and spans a leader election.
	maxTableAge = 3 * time.Second
)

// entry is a valid token. Every table that has the token shares it.
type entry struct {
	token *topologypb.AccessToken
	// validity ends when the node learns of the revocation.
	validity context.Context
	revoke   context.CancelCauseFunc
	// isMarkedAsOwner overrides token.HasNoChosenIds, which no later table updates.
	isMarkedAsOwner atomic.Bool
}

// table is the immutable set of the tokens of one map epoch.
type table struct {
	epoch   uint64
	tokens  []*topologypb.AccessToken
	entries map[string]*entry
	// foreignTokenCount is the number of the map's tokens that another key has derived.
	foreignTokenCount int
	// confirmedAt is a time at which the leader had no newer map, or zero.
	confirmedAt clock.Instant
}

// refresh is one call to the leader, shared by the callers that arrived before it began.
type refresh struct {
	done chan struct{}
	err  error
}

// Registry is one node's view of the tokens. It also implements the public TokenService.
type Registry struct {
	clock      clock.Clock
	logger     *slog.Logger
	leader     *sequencer.Client
	getSecrets func() auth.Secrets
	tasks      *lifetime.Group
	// table is written only by the goroutine of followChanges.
	table           atomic.Pointer[table]
	refreshRequests chan struct{}
	// isRefreshing spares callers the mutex while a refresh is requested or running.
	isRefreshing        atomic.Bool
	hasVerifiedOldToken atomic.Bool

	mutex       sync.Mutex
	nextRefresh *refresh
}

// Start returns a Registry that follows view.
func Start(view *topology.View, wallClock clock.Clock, leader *sequencer.Client, getSecrets func() auth.Secrets, logger *slog.Logger) *Registry {
	r := &Registry{clock: wallClock, logger: logger, leader: leader, getSecrets: getSecrets, tasks: lifetime.NewGroup(), refreshRequests: make(chan struct{}, 1)}
	r.table.Store(&table{})
	r.tasks.Start(func(ctx context.Context) { r.followChanges(ctx, view) })
	r.tasks.StartPeriodic(adoptionInterval, r.adoptOldTokens)
	return r
}

// Close stops the refreshes.
func (r *Registry) Close() { r.tasks.Stop() }

// GetKnownTokens returns the valid tokens and the epoch of their map, without a call.
func (r *Registry) GetKnownTokens() (epoch uint64, tokens []*topologypb.AccessToken) {
	current := r.table.Load()
	return current.epoch, current.tokens
}

// Authenticate returns the principal of a token's secret. Its errors are those of CheckToken.
func (r *Registry) Authenticate(ctx context.Context, secret string) (auth.Principal, error) {
	accessKeyID, key, err := r.verifySecret(secret)
	if err != nil {
		return auth.Principal{}, err
	}
	found, err := r.findEntry(ctx, accessKeyID)
	if err != nil {
		return auth.Principal{}, err
	}
	if lacksFingerprint(found.token) {
		r.hasVerifiedOldToken.Store(true)
	} else if found.token.KeyFingerprint != key.GetFingerprint() {
		return auth.Principal{}, auth.NewInvalidCredentialError()
	}
	return auth.Principal{
		Name: auth.GetPrincipalName(accessKeyID), AccessKeyID: accessKeyID, Validity: found.validity,
		Prefix: found.token.Prefix, Rights: auth.Rights(found.token.Rights), IsSeparate: found.token.IsSeparate,
	}, nil
}

// AuthenticateScrape is Authenticate for /metrics, which must also report an outage. While the tokens cannot be
// confirmed, one that has RightMetrics in the last known table keeps that right and no other.
func (r *Registry) AuthenticateScrape(ctx context.Context, secret string) (auth.Principal, error) {
	accessKeyID, _, err := r.verifySecret(secret)
	if err != nil {
		return auth.Principal{}, err
	}
	principal, err := r.Authenticate(ctx, secret)
	known := r.table.Load().entries[accessKeyID]
	if !errcode.Has(err, errcode.Unavailable) || known == nil || !auth.Rights(known.token.Rights).Has(auth.RightMetrics) {
		return principal, err
	}
	return auth.Principal{Name: auth.GetPrincipalName(accessKeyID), AccessKeyID: accessKeyID, Validity: known.validity, Rights: auth.RightMetrics}, nil
}

// CheckToken returns a context that ends when the token is revoked. It fails with Unauthenticated if
// that has happened, and with Unavailable if the node cannot tell. While the table is recent it
// neither allocates nor locks.
func (r *Registry) CheckToken(ctx context.Context, accessKeyID string) (validity context.Context, err error) {
	found, err := r.findEntry(ctx, accessKeyID)
	if err != nil {
		return nil, err
	}
	return found.validity, nil
}

func (r *Registry) findEntry(ctx context.Context, accessKeyID string) (*entry, error) {
	current := r.table.Load()
	if found, age := current.entries[accessKeyID], r.clock.GetAge(current.confirmedAt); found != nil && age < maxTableAge {
		if age >= refreshAge && !r.isRefreshing.Load() {
			r.requestRefresh()
		}
		return found, nil
	}
	current, err := r.fetchTable(ctx)
	if err != nil {
		return nil, err
	}
	if found := current.entries[accessKeyID]; found != nil {
		return found, nil
	}
	return nil, newRevokedError(accessKeyID)
}

func newRevokedError(accessKeyID string) error {
	return errcode.New(errcode.Unauthenticated, "token %s has been revoked", accessKeyID)
}

// fetchTable returns a table that has every change acknowledged before the call.
func (r *Registry) fetchTable(ctx context.Context) (*table, error) {
	pending := r.requestRefresh()
	select {
	case <-pending.done:
		if pending.err != nil {
			cause := errcode.From(pending.err)
			return nil, &errcode.Error{Code: errcode.Unavailable, Message: "cannot confirm the access tokens: " + cause.Message, IsLasting: cause.IsLasting}
		}
		return r.table.Load(), nil
	case <-ctx.Done():
		return nil, errcode.New(errcode.Unavailable, "confirming the access tokens: %v", ctx.Err())
	case <-r.tasks.GetContext().Done():
		return nil, errcode.New(errcode.Unavailable, "the node is stopping")
	}
}

// requestRefresh returns a refresh that has not begun yet.
func (r *Registry) requestRefresh() *refresh {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextRefresh == nil {
		r.nextRefresh = &refresh{done: make(chan struct{})}
		r.isRefreshing.Store(true)
		r.refreshRequests <- struct{}{}
	}
	return r.nextRefresh
}

func (r *Registry) followChanges(ctx context.Context, view *topology.View) {
	for {
		state := view.GetState()
		if current := r.table.Load(); state.Map.Epoch > current.epoch {
			r.publishTable(state.Map.Epoch, state.Map.AccessTokens, current.confirmedAt)
		}
		select {
		case <-state.Superseded:
		case <-r.refreshRequests:
			r.runRefresh(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (r *Registry) runRefresh(ctx context.Context) {
	r.mutex.Lock()
	running := r.nextRefresh
	r.nextRefresh = nil
	r.isRefreshing.Store(true)
	r.mutex.Unlock()
	defer close(running.done)
	defer r.isRefreshing.Store(false)

	confirmed := *r.table.Load()
	response, err := sequencer.CallLeader(ctx, r.leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.FetchResponse, error) {
		// The age counts from before the request, so a delayed reply extends nothing.
		confirmed.confirmedAt = r.clock.ReadInstant()
		return fetchMethod.Call(ctx, peer, &tokenregistrypb.FetchRequest{KnownEpoch: confirmed.epoch})
	})
	switch {
	case err != nil:
		running.err = err
	case response.Epoch > confirmed.epoch:
		r.publishTable(response.Epoch, response.Tokens, confirmed.confirmedAt)
	default:
		r.table.Store(&confirmed)
	}
}

// publishTable replaces the table, and then ends the validity of the tokens that it lacks.
func (r *Registry) publishTable(epoch uint64, tokens []*topologypb.AccessToken, confirmedAt clock.Instant) {
	previous := r.table.Load()
	tokens, foreignTokens := splitByKey(tokens, r.listFingerprints()...)
	if len(foreignTokens) > previous.foreignTokenCount {
		r.logger.Warn("the tokens of another cluster key count as revoked; to keep them, restart with that key before creating a token", "token_count", len(foreignTokens))
	}
	next := &table{epoch: epoch, tokens: tokens, foreignTokenCount: len(foreignTokens), entries: make(map[string]*entry, len(tokens)), confirmedAt: confirmedAt}
	for _, token := range tokens {
		kept := previous.entries[token.AccessKeyId]
		if kept == nil {
			kept = &entry{token: token}
			kept.validity, kept.revoke = context.WithCancelCause(context.Background())
		} else if kept.token.KeyFingerprint != token.KeyFingerprint {
			kept = &entry{token: token, validity: kept.validity, revoke: kept.revoke}
		}
		next.entries[token.AccessKeyId] = kept
	}
	r.table.Store(next)
	for accessKeyID, old := range previous.entries {
		if next.entries[accessKeyID] == nil {
			old.revoke(newRevokedError(accessKeyID))
		}
	}
}
