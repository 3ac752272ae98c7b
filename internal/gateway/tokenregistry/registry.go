package tokenregistry

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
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

// confirmation describes the last complete refresh. It is immutable.
type confirmation struct {
	// confirmedAt is a time at which the leader had no newer table, or zero.
	confirmedAt clock.Instant
	// timeMs is the later of the commit time and the voters' wall time. Commit time alone stands still while nothing can commit.
	timeMs                uint64
	suspensionEndRevision uint64
}

// checkSuspension returns Unavailable if a forced recovery may have dropped the revocation of token, or another cluster key has revoked it.
func (c *confirmation) checkSuspension(token *topologypb.AccessToken) error {
	if token.CreationRevision >= c.suspensionEndRevision {
		return nil
	}
	return errcode.New(errcode.Unavailable, "token %s is suspended after a forced recovery or a restart with another cluster key; "+
		"`quire cluster status` says which, and root can end that with `quire token confirm`", token.AccessKeyId)
}

// hasExpired also covers the tokens that the table, which expires a bounded number in each log entry, still has.
func (c *confirmation) hasExpired(token *topologypb.AccessToken, wallClock clock.Clock) bool {
	return token.ExpiresAtMs != 0 && c.timeMs != 0 && token.ExpiresAtMs <= c.timeMs+uint64(max(wallClock.GetAge(c.confirmedAt).Milliseconds(), 0))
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
	// mirror and confirmation are written only by the goroutine of followChanges.
	mirror          mirror
	confirmation    atomic.Pointer[confirmation]
	flushSignal     lifetime.Signal
	refreshRequests chan struct{}
	// isRefreshing spares callers the mutex while a refresh is requested or running.
	isRefreshing        atomic.Bool
	hasVerifiedOldToken atomic.Bool

	mutex       sync.Mutex
	nextRefresh *refresh
}

// Start returns a Registry that follows view.
func Start(view *topology.View, wallClock clock.Clock, leader *sequencer.Client, revocations *RevocationLog, getSecrets func() auth.Secrets, logger *slog.Logger) *Registry {
	r := &Registry{clock: wallClock, logger: logger, leader: leader, getSecrets: getSecrets, tasks: lifetime.NewGroup(), refreshRequests: make(chan struct{}, 1)}
	r.mirror.revocations, r.mirror.next, r.flushSignal = revocations, &tokenregistrypb.FetchRequest{}, lifetime.NewSignal()
	r.confirmation.Store(&confirmation{})
	for _, token := range readScrapeTokens(revocations.fileSystem, revocations.directory) {
		r.mirror.putToken(token)
	}
	// The first refresh removes those of the stored tokens that the leader lacks.
	r.mirror.resetCount++
	r.tasks.Start(r.flushFiles)
	r.tasks.Start(func(ctx context.Context) { r.followChanges(ctx, view) })
	r.tasks.StartPeriodic(adoptionInterval, r.adoptOldTokens)
	return r
}

// Close stops the refreshes.
func (r *Registry) Close() { r.tasks.Stop() }

// GetScopes returns the tombstone scopes of the tokens that the node knows.
func (r *Registry) GetScopes() *tokentable.Scopes { return &r.mirror.scopes }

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
	token := found.token.Load()
	if lacksFingerprint(token) {
		r.hasVerifiedOldToken.Store(true)
	} else if token.KeyFingerprint != key.GetFingerprint() {
		return auth.Principal{}, auth.NewInvalidCredentialError()
	}
	return auth.Principal{
		Name: auth.GetPrincipalName(accessKeyID), AccessKeyID: accessKeyID, Validity: found.validity,
		Prefix: token.Prefix, Rights: getEffectiveRights(token), IsSeparate: token.IsSeparate, CreationRevision: token.CreationRevision,
	}, nil
}

// AuthenticateScrape is Authenticate for /metrics, which must also report an outage. While the tokens cannot be
// confirmed, one that has RightMetrics in the last known table keeps that right and no other, unless that table suspends it.
func (r *Registry) AuthenticateScrape(ctx context.Context, secret string) (auth.Principal, error) {
	accessKeyID, _, err := r.verifySecret(secret)
	if err != nil {
		return auth.Principal{}, err
	}
	principal, err := r.Authenticate(ctx, secret)
	known := r.findKnownEntry(accessKeyID)
	if !errcode.Has(err, errcode.Unavailable) || known == nil || !auth.Rights(known.token.Load().Rights).Has(auth.RightMetrics) {
		return principal, err
	}
	if err := r.confirmation.Load().checkSuspension(known.token.Load()); err != nil {
		return auth.Principal{}, err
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

// findKnownEntry returns nil unless the token was valid at the last refresh.
func (r *Registry) findKnownEntry(accessKeyID string) *entry {
	if found := r.mirror.getEntry(accessKeyID); found != nil && !r.confirmation.Load().hasExpired(found.token.Load(), r.clock) {
		return found
	}
	return nil
}

func (r *Registry) findEntry(ctx context.Context, accessKeyID string) (*entry, error) {
	confirmed := r.confirmation.Load()
	age := r.clock.GetAge(confirmed.confirmedAt)
	if found := r.findKnownEntry(accessKeyID); found != nil && age < maxTableAge && confirmed.checkSuspension(found.token.Load()) == nil {
		if age >= refreshAge && !r.isRefreshing.Load() {
			r.requestRefresh()
		}
		return found, nil
	}
	if err := r.waitForRefresh(ctx); err != nil {
		return nil, err
	}
	if found := r.findKnownEntry(accessKeyID); found != nil {
		return found, r.confirmation.Load().checkSuspension(found.token.Load())
	}
	return nil, tokentable.NewRevokedError(accessKeyID)
}

// waitForRefresh returns nil once the mirror has every change acknowledged before the call.
func (r *Registry) waitForRefresh(ctx context.Context) error {
	pending := r.requestRefresh()
	select {
	case <-pending.done:
		if pending.err != nil {
			cause := errcode.From(pending.err)
			return errcode.New(errcode.Unavailable, "cannot confirm the access tokens: %s", cause.Message).CopyOutage(cause)
		}
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "confirming the access tokens: %v", ctx.Err())
	case <-r.tasks.GetContext().Done():
		return errcode.New(errcode.Unavailable, "the node is stopping")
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
	var requestedState *topology.State
	for {
		state := view.GetState()
		marks, known := state.Watermarks, r.mirror.next
		if marks.GetTokenRevision() > known.AfterRevision || known.AfterRevision > 0 && marks.GetLastGapEnd() > known.LastGapEnd || tokentable.HasMapTokens(state.Map.ClusterMap) {
			// After a failure, the next state repeats the request.
			if state != requestedState {
				requestedState = state
				r.requestRefresh()
			}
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

	for hasMore := true; hasMore && running.err == nil; {
		hasMore, running.err = r.fetchChanges(ctx)
	}
}

// fetchChanges applies the next page of changes to the mirror.
func (r *Registry) fetchChanges(ctx context.Context) (hasMore bool, err error) {
	var requestedAt clock.Instant
	page, err := sequencer.CallLeader(ctx, r.leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.FetchResponse, error) {
		// The age counts from before the request, so a delayed reply extends nothing.
		requestedAt = r.clock.ReadInstant()
		return fetchMethod.Call(ctx, peer, r.mirror.next)
	})
	if err != nil {
		return false, err
	}
	if foreignTokenCount := r.mirror.applyPage(page, r.listFingerprints()); foreignTokenCount > 0 {
		r.logger.Warn("the tokens of another cluster key count as revoked; to keep them, restart with that key before creating a token, and run `quire token confirm`", "token_count", foreignTokenCount)
	}
	if len(page.Tokens) > 0 || page.IsReset {
		r.flushSignal.Send()
	}
	if hasMore = len(page.Tokens) == maxPageTokenCount; !hasMore {
		// The samples of the clocks are extrapolated to now, and hasExpired adds the age again.
		wallTimeMs := int64(r.leader.GetWallTimeMs(ctx)) - r.clock.GetAge(requestedAt).Milliseconds()
		r.confirmation.Store(&confirmation{confirmedAt: requestedAt, timeMs: max(page.CommitTimeMs, uint64(max(wallTimeMs, 0))), suspensionEndRevision: page.SuspensionEndRevision})
	}
	return hasMore, nil
}

// flushFiles runs beside followChanges, so that a stalled disk delays no token check.
func (r *Registry) flushFiles(ctx context.Context) {
	for r.flushSignal.Wait(ctx) {
		stored := r.mirror.revocations
		if err := errors.Join(stored.flushSegments(), r.mirror.scrapeTokens.flushTokens(stored.fileSystem, stored.directory)); err != nil && lifetime.Sleep(ctx, maxTableAge) {
			r.logger.Warn("cannot store the token changes", "error", err)
			r.flushSignal.Send()
		}
	}
}
