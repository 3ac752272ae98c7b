package membership

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/environment"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/lifetime"
	"github.com/palisade-docs/quire/internal/membership/membershippb"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
	"github.com/palisade-docs/quire/internal/transport"
)

// recoveryPollInterval spaces the exchanges of a node that hears no leader.
const recoveryPollInterval = 500 * time.Millisecond

// exchangeMethod makes the receiver adopt the recoveries that it lacks, and returns its own.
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

// Fence separates the nodes that have adopted a forced recovery from those that have not. It makes the
// latest recovery part of the cluster id that peers compare when they connect.
type Fence struct {
	member *Member
	env    environment.Environment
	// pool carries all of the node's calls except those of this package.
	pool         *transport.Pool
	getSeenState func(context.Context) (SeenState, error)
	tasks        *lifetime.Group
	// adoptionSlot admits one adoption at a time.
	adoptionSlot chan struct{}
}

// NewFence gives pool and the node's server their identity. The Member must have one.
func (m *Member) NewFence(env environment.Environment, pool *transport.Pool) *Fence {
	f := &Fence{member: m, env: env, pool: pool, tasks: lifetime.NewGroup(), adoptionSlot: make(chan struct{}, 1)}
	f.publishRecoveries()
	return f
}

// Start serves exchanges, and begins them with random members while hasHeardLeader returns false.
func (f *Fence) Start(getSeenState func(context.Context) (SeenState, error), hasHeardLeader func() bool) {
	f.getSeenState = getSeenState
	exchangeMethod.Handle(f.env.Server, func(ctx context.Context, offer *membershippb.Recoveries) (*membershippb.Recoveries, error) {
		err := f.adoptRecoveries(ctx, offer)
		return f.getRecoveries(), err
	})
	f.tasks.StartPeriodic(recoveryPollInterval, func(ctx context.Context) {
		if nodes := f.env.View.GetState().Map.Nodes; !hasHeardLeader() {
			ctx, cancel := context.WithTimeout(ctx, recoveryPollInterval)
			defer cancel()
			if answer, err := f.exchangeRecoveries(ctx, nodes[rand.IntN(len(nodes))].Id); err == nil {
				_ = f.adoptRecoveries(f.tasks.GetContext(), answer) // The next exchange retries.
			}
		}
	})
}

// Close ends the exchanges that this node begins.
func (f *Fence) Close() { f.tasks.Stop() }

// AddRecovery adopts a new recovery on this node, unless the latest one retained the same log.
func (f *Fence) AddRecovery(ctx context.Context, recovery topology.CommitPosition) error {
	offer := f.getRecoveries().CloneVT()
	if isSameLog(getLatest(offer), recovery.Encode()) {
		return nil
	}
	offer.Recoveries = append(offer.Recoveries, recovery.Encode())
	return f.adoptRecoveries(ctx, offer)
}

// ShareRecoveries returns nil once the member id has durably adopted this node's recoveries.
func (f *Fence) ShareRecoveries(ctx context.Context, id topology.NodeID) error {
	answer, err := f.exchangeRecoveries(ctx, id)
	if err == nil && formatPeerClusterID(answer) != formatPeerClusterID(f.getRecoveries()) {
		return errcode.New(errcode.Unavailable, "node %d takes part in another forced recovery", id)
	}
	return err
}

func (f *Fence) exchangeRecoveries(ctx context.Context, id topology.NodeID) (*membershippb.Recoveries, error) {
	target := transport.Target{Address: f.env.View.GetState().Map.FindNode(id).GetAddress(), NodeID: id}
	return exchangeMethod.Call(ctx, f.member.config.Pool.GetPeer(target), f.getRecoveries())
}

func (f *Fence) getRecoveries() *membershippb.Recoveries {
	identity := f.member.getIdentity()
	return &membershippb.Recoveries{ClusterId: identity.Map.ClusterId, Recoveries: identity.Recoveries}
}

func (f *Fence) adoptRecoveries(ctx context.Context, offer *membershippb.Recoveries) error {
	f.adoptionSlot <- struct{}{}
	defer func() { <-f.adoptionSlot }()
	own := f.getRecoveries()
	if offer.ClusterId != own.ClusterId || len(offer.Recoveries) <= len(own.Recoveries) {
		return nil
	}
	// No peer matches this id, so the node neither learns nor serves anything during the check.
	f.setPeerClusterID(fmt.Sprintf("%s/isolated-%d", own.ClusterId, f.env.NodeID))
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	seen, err := f.getSeenState(ctx)
	if err != nil {
		f.publishRecoveries()
		return err
	}
	if err := f.storeRecoveries(seen, offer.Recoveries, len(own.Recoveries)); err != nil {
		f.env.OnFatal(err)
		return err
	}
	f.env.Logger.Warn("adopted a forced recovery; the indexes are rebuilt", "last_index", getLatest(offer).LogIndex)
	f.publishRecoveries()
	return nil
}

func (f *Fence) storeRecoveries(seen SeenState, recoveries []*topologypb.CommitPosition, adoptedCount int) error {
	for _, recovery := range recoveries[adoptedCount:] {
		if !seen.IsRetainedBy(topology.DecodeCommitPosition(recovery)) {
			return fmt.Errorf("node %d has seen version %d and map epoch %d, but `quire cluster recover` continued from version %d and map epoch %d; "+
				"empty %s to join as a new member, once `quire cluster status` reports no unavailable data", f.env.NodeID, seen.Version, seen.MapEpoch, recovery.Version, recovery.MapEpoch, f.member.config.Directory)
		}
	}
	return f.member.updateIdentity(func(next *membershippb.Identity) { next.Recoveries = recoveries })
}

func (f *Fence) publishRecoveries() {
	own := f.getRecoveries()
	f.env.View.SetRecoveryCount(len(own.Recoveries))
	f.setPeerClusterID(formatPeerClusterID(own))
}

func (f *Fence) setPeerClusterID(id string) {
	f.pool.SetClusterID(id)
	f.env.Server.SetIdentity(id, f.env.NodeID)
}

// getLatest returns nil if there has been no recovery.
func getLatest(history *membershippb.Recoveries) *topologypb.CommitPosition {
	if len(history.Recoveries) == 0 {
		return nil
	}
	return history.Recoveries[len(history.Recoveries)-1]
}

func isSameLog(first, second *topologypb.CommitPosition) bool {
	return first != nil && first.Term == second.Term && first.LogIndex == second.LogIndex
}

func formatPeerClusterID(history *membershippb.Recoveries) string {
	latest := getLatest(history)
	if latest == nil {
		return history.ClusterId
	}
	return fmt.Sprintf("%s/recovery-%d-term-%d-index-%d", history.ClusterId, len(history.Recoveries), latest.Term, latest.LogIndex)
}
