package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// recoveryPollInterval spaces the exchanges of a node that hears no leader.
	recoveryPollInterval = 500 * time.Millisecond
	// An exchange includes one confirmation of the leader.
	confirmationTimeout = time.Second
	exchangeTimeout     = 2 * confirmationTimeout
)

var errNotRetained = errors.New("a forced recovery does not retain what this node has seen")

// exchangeMethod offers recoveries to the receiver, and returns the receiver's.
var exchangeMethod = transport.NewMethod[membershippb.Recoveries, membershippb.Recoveries]("membership.ExchangeRecoveries", transport.LaneRead)

// SeenState is the newest committed state on which a node may have acted.
type SeenState struct {
	Version, MapEpoch uint64
	// WatermarkIndex is the log index of the node's watermarks.
	WatermarkIndex uint64
	// Position may not cover Version and MapEpoch after a restart.
	Position topology.CommitPosition
}

// IsRetainedBy reports whether the log that recovery describes is certain to produce s.
func (s SeenState) IsRetainedBy(recovery topology.CommitPosition) bool {
	if s.Position.IsInLog(recovery.Term, recovery.LogIndex) {
		recovery.Version, recovery.MapEpoch = max(recovery.Version, s.Position.Version), max(recovery.MapEpoch, s.Position.MapEpoch)
	}
	return s.Version <= recovery.Version && s.MapEpoch <= recovery.MapEpoch && s.WatermarkIndex <= recovery.LogIndex
}

// Observer gives a Fence the state of its node.
type Observer struct {
	GetSeenState   func(context.Context) (SeenState, error)
	HasHeardLeader func() bool
	// ConfirmLeader returns nil if a majority of the voters follows one leader after the call began.
	ConfirmLeader func(context.Context) error
	// RevokeTokens returns nil once the leader has revoked the valid ones of accessKeyIDs.
	RevokeTokens func(ctx context.Context, accessKeyIDs []string) error
	// RetireKeys does the same for cluster keys.
	RetireKeys func(ctx context.Context, fingerprints []uint64) error
	// ListRevocations returns the access key ids that the node has stored as revoked.
	ListRevocations func() []string
	// ListMigratedTokens returns the leader's valid tokens that a cluster map once had.
	ListMigratedTokens func(context.Context) ([]*topologypb.AccessToken, error)
}

// Fence separates the nodes that have adopted different sets of forced recoveries. It makes the set part
// of the cluster id that peers compare when they connect.
//
// A stored recovery may never have taken effect, so only the set of a confirmed leader is authoritative:
// a node replaces its own set by that one, or rewinds (rewind.go). Nodes without a leader merge their sets, or
// revoke a recovery (revocation.go).
// Either change requires that every recovery in only one of the two sets retains what the node has
// seen, because the two histories are equal only up to there.
type Fence struct {
	member *Member
	env    environment.Environment
	// pool carries all of the node's calls except those of this package.
	pool     *transport.Pool
	observer Observer
	tasks    *lifetime.Group
	// adoptionSlot admits one adoption at a time.
	adoptionSlot chan struct{}
	// preservationError is the last failure of preserveHistory, at preservationFailureTime. adoptionSlot guards both.
	preservationError       error
	preservationFailureTime time.Time
	// polledPeer belongs to pollFencedPeer.
	polledPeer *fencedPeer
	// loggedSteps belongs to logOtherHistory.
	loggedSteps sync.Map
	// sharedRevocations is a set of sharedRevocation.
	sharedRevocations sync.Map
	// isHistoryDiscarded is set by applyChoiceFiles.
	isHistoryDiscarded atomic.Bool
}

// NewFence gives pool and the node's server their identity. The Member must have one.
func (m *Member) NewFence(env environment.Environment, pool *transport.Pool) *Fence {
	f := &Fence{member: m, env: env, pool: pool, tasks: lifetime.NewGroup(), adoptionSlot: make(chan struct{}, 1)}
	env.View.Observed.Observe(topology.DecodeCommitPosition(m.getIdentity().MapPosition))
	f.applyChoiceFiles()
	f.publishRecoveries()
	return f
}

// Start serves exchanges, and begins them with random members while the node hears no leader.
func (f *Fence) Start(observer Observer) {
	f.observer = observer
	exchangeMethod.Handle(f.env.Server, f.answerExchange)
	decideMethod.Handle(f.env.Server, f.decideRecovery)
	revokeTokensMethod.Handle(f.env.Server, f.revokeTokens)
	f.tasks.StartPeriodic(recoveryPollInterval, f.saveTermEnds)
	f.tasks.StartPeriodic(recoveryPollInterval, f.pollFencedPeer)
	f.tasks.StartPeriodic(recoveryPollInterval, func(ctx context.Context) {
		f.commitPendingRevocations(ctx)
		f.commitPendingRetirements(ctx)
	})
	f.tasks.StartPeriodic(recoveryPollInterval, func(context.Context) { f.applyChoiceFiles() })
	f.tasks.StartPeriodic(recoveryPollInterval, func(context.Context) {
		if !observer.HasHeardLeader() {
			// exchangeTimeout bounds the number of concurrent polls.
			f.tasks.Start(f.pollRandomMember)
		}
	})
}

// Close ends the exchanges that this node begins.
func (f *Fence) Close() { f.tasks.Stop() }

// IsDiskLost is that of the Member.
func (f *Fence) IsDiskLost(ctx context.Context, id topology.NodeID) bool {
	return f.member.IsDiskLost(ctx, id)
}

// AddRecovery completes recovery with a new id, adopts it on this node, and returns that id.
func (f *Fence) AddRecovery(ctx context.Context, recovery *membershippb.Recovery) (uint64, error) {
	recovery.Id, recovery.NeedsVersionGap = rand.Uint64(), true
	offer := f.getRecoveries()
	offer.Recoveries = append(slices.Clone(offer.Recoveries), recovery)
	return recovery.Id, f.adoptRecoveries(ctx, offer, nil)
}

// IsRecoveryPending reports whether the node has adopted the recovery recoveryID, and has no map with its version gap.
func (f *Fence) IsRecoveryPending(recoveryID uint64) bool {
	return hasRecovery(f.getRecoveries(), recoveryID) &&
		!slices.ContainsFunc(f.listOwnMaps(), func(ownMap *topologypb.ClusterMap) bool { return topology.HasVersionGap(ownMap, recoveryID) })
}

// ShareRecovery returns nil if this node and the member nodeID have durably adopted the recovery recoveryID.
func (f *Fence) ShareRecovery(ctx context.Context, recoveryID uint64, nodeID topology.NodeID) error {
	answer, err := f.exchangeRecoveries(ctx, f.env.Peers.GetPeer(nodeID).GetTarget(), f.getRecoveries())
	if err == nil && (!hasRecovery(answer, recoveryID) || !hasRecovery(f.getRecoveries(), recoveryID)) {
		return errcode.New(errcode.Unavailable, "node %d follows a leader, or has seen commits that the recovery would drop", nodeID)
	}
	return err
}

func (f *Fence) pollRandomMember(ctx context.Context) {
	nodes, offer := f.env.View.GetState().Map.Nodes, f.getRecoveries()
	target := transport.Target{Address: nodes[rand.IntN(len(nodes))].Address}
	// The map of an old disk image may have none of the current members.
	if seeds := f.member.config.Seeds; len(seeds) > 0 {
		if seed := seeds[rand.IntN(len(seeds))]; findMemberAt(f.member.getIdentity().Map, seed) == nil && rand.IntN(2) == 0 {
			target.Address = seed
		}
	}
	exchangeContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	// After any failure, the next poll retries.
	answer, err := f.exchangeRecoveries(exchangeContext, target, offer)
	if err != nil || f.discardRecoveries(answer) != nil {
		return
	}
	if errors.Is(f.adoptRecoveries(ctx, answer, offer), errNotRetained) && !answer.IsConfirmed {
		f.revokeRecoveries(ctx, subtractRecoveries(answer, offer))
	}
}

func (f *Fence) exchangeRecoveries(ctx context.Context, target transport.Target, offer *membershippb.Recoveries) (*membershippb.Recoveries, error) {
	answer, err := exchangeMethod.Call(ctx, f.member.config.Pool.GetPeer(target), offer)
	if err != nil {
		return nil, err
	}
	return answer, f.shareTokenRevocations(ctx, target, answer)
}

func (f *Fence) answerExchange(ctx context.Context, offer *membershippb.Recoveries) (*membershippb.Recoveries, error) {
	if err := f.discardRecoveries(offer); err != nil {
		return nil, err
	}
	own := f.getRecoveries()
	if sumRecoveryIDs(offer) != sumRecoveryIDs(own) && f.observer.HasHeardLeader() {
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		if own.IsConfirmed = f.observer.ConfirmLeader(ctx) == nil && sumRecoveryIDs(f.getRecoveries()) == sumRecoveryIDs(own); own.IsConfirmed {
			identity := f.member.getIdentity()
			own.Map, own.MapPosition = identity.Map, identity.MapPosition
			var err error
			if own.Map.HasMigratedTokens {
				own.MigratedTokens, err = f.observer.ListMigratedTokens(ctx)
			}
			return own, err
		}
	}
	if err := f.adoptRecoveries(ctx, offer, nil); err != nil && !errors.Is(err, errNotRetained) {
		return nil, err
	}
	return f.getRecoveries(), nil
}

func (f *Fence) getRecoveries() *membershippb.Recoveries {
	identity := f.member.getIdentity()
	return &membershippb.Recoveries{ClusterId: identity.Map.ClusterId, Recoveries: identity.Recoveries, DiscardedIds: identity.DiscardedRecoveryIds}
}

// adoptRecoveries replaces the node's set by a confirmed offer, and merges it with any other. request is
// nil, or what offer answers: the confirmation says nothing about a recovery that was adopted since.
func (f *Fence) adoptRecoveries(ctx context.Context, offer, request *membershippb.Recoveries) error {
	// Old images without a recovery of their own show no decision of the operator.
	isOwnHistoryEnded := offer.IsConfirmed && offer.ClusterId == request.GetClusterId() && hasExclusiveRecovery(offer.Map, offer, request) &&
		(f.member.hasChoiceFile(offer) || !f.mayFollowHistory(request, offer) && f.areVotersReplaced(ctx, offer))
	f.adoptionSlot <- struct{}{}
	defer func() { <-f.adoptionSlot }()
	own := f.getRecoveries()
	if offer.ClusterId != own.ClusterId || offer.IsConfirmed && (request == nil || sumRecoveryIDs(request) != sumRecoveryIDs(own)) {
		return nil
	}
	if offer.IsConfirmed && !isOwnHistoryEnded && !f.mayFollowHistory(own, offer) {
		f.logOtherHistory(own, offer)
		return nil
	}
	// A later recovery may have put a discarded one into effect before its voters learned of that. Only a confirmed offer has a map.
	if slices.ContainsFunc(own.DiscardedIds, func(id uint64) bool { return hasRecovery(offer, id) && !topology.HasVersionGap(offer.Map, id) }) {
		// The peer learns of that from this exchange.
		return nil
	}
	offeredOnly, ownOnly := subtractRecoveries(offer, own), subtractRecoveries(own, offer)
	next := offer
	if !offer.IsConfirmed {
		next = &membershippb.Recoveries{Recoveries: slices.Concat(own.Recoveries, offeredOnly)}
	}
	if sumRecoveryIDs(next) == sumRecoveryIDs(own) {
		return nil
	}
	disputed := slices.Concat(offeredOnly, ownOnly)
	// The first check keeps the node's connections open if it refuses the offer.
	err := f.checkRetained(ctx, disputed)
	if err == nil && offer.IsConfirmed && slices.ContainsFunc(ownOnly, func(recovery *membershippb.Recovery) bool { return hasTakenEffect(f.member.getIdentity(), recovery.Id) }) {
		// The voter may lead, or have entries, in a term above that of the other history.
		err = fmt.Errorf("%w: voter %d was forced by a recovery that the cluster's leader lacks", errNotRetained, f.env.NodeID)
	}
	if err == nil {
		// No peer matches this id, so the node neither learns nor serves anything until the set is stored.
		f.setPeerClusterID(f.getIsolatedClusterID())
		defer f.publishRecoveries()
		err = f.checkRetained(ctx, disputed)
	}
	if offer.IsConfirmed && errors.Is(err, errNotRetained) {
		f.requestRewind(ctx, offer, disputed, isOwnHistoryEnded, err)
	}
	if err != nil {
		return err
	}
	unapplied, err := f.member.config.ReadUnappliedLog()
	if err != nil {
		return err
	}
	if err := f.requireHistoryCopy(unapplied, disputed); err != nil {
		return err
	}
	if err := f.preserveHistory(unapplied, offeredOnly); err != nil {
		return err
	}
	if err := f.member.updateIdentity(func(identity *membershippb.Identity) {
		setRecoveries(identity, next)
		identity.PendingRevocations = slices.Concat(identity.PendingRevocations, f.listKnownRevocations(unapplied))
		addPendingRetiredKeys(identity, unapplied.Maps...)
		identity.PendingRetiredKeys = subtractRetiredKeys(identity.PendingRetiredKeys, identity.Map)
	}); err != nil {
		f.env.OnFatal(err)
		return err
	}
	f.env.Logger.Warn("adopted another set of forced recoveries; the indexes are rebuilt", "previous_count", len(own.Recoveries), "count", len(next.Recoveries))
	return nil
}

// checkRetained returns errNotRetained unless each of recoveries retains what the node has seen.
func (f *Fence) checkRetained(ctx context.Context, recoveries []*membershippb.Recovery) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	seen, err := f.observer.GetSeenState(ctx)
	if err != nil {
		return err
	}
	for _, recovery := range recoveries {
		if retained := topology.DecodeCommitPosition(recovery.Retained); !seen.IsRetainedBy(retained) {
			return fmt.Errorf("%w: node %d has seen version %d, map epoch %d and log index %d, but `quire cluster recover` continued from version %d, map epoch %d and log index %d",
				errNotRetained, f.env.NodeID, seen.Version, seen.MapEpoch, seen.WatermarkIndex, retained.Version, retained.MapEpoch, retained.LogIndex)
		}
	}
	return nil
}

func (f *Fence) publishRecoveries() {
	own := f.getRecoveries()
	id, digest := own.ClusterId, sumRecoveryIDs(own)
	if len(own.Recoveries) > 0 {
		id = fmt.Sprintf("%s/recoveries-%016x", id, digest)
	}
	if f.isHistoryDiscarded.Load() {
		id = f.getIsolatedClusterID()
	}
	f.env.View.SetRecoveryDigest(digest)
	f.setPeerClusterID(id)
}

func (f *Fence) getIsolatedClusterID() string {
	return fmt.Sprintf("%s/isolated-%d", f.getRecoveries().ClusterId, f.env.NodeID)
}

func (f *Fence) setPeerClusterID(id string) {
	f.pool.SetClusterID(id)
	f.env.Server.SetIdentity(id, f.env.NodeID)
}

// sumRecoveryIDs returns a digest of set that does not depend on its order, and is 0 for the empty set.
func sumRecoveryIDs(set *membershippb.Recoveries) (digest uint64) {
	for _, recovery := range set.Recoveries {
		digest += recovery.Id
	}
	return digest
}

func hasRecovery(set *membershippb.Recoveries, id uint64) bool {
	return slices.ContainsFunc(set.Recoveries, func(recovery *membershippb.Recovery) bool { return recovery.Id == id })
}

func subtractRecoveries(set, excluded *membershippb.Recoveries) []*membershippb.Recovery {
	return slices.DeleteFunc(slices.Clone(set.Recoveries), func(recovery *membershippb.Recovery) bool { return hasRecovery(excluded, recovery.Id) })
}
