package gateway

import (
	"context"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/gateway/quota"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

// Config holds the collaborators of a Gateway.
type Config struct {
	environment.Environment
	Sequencer *sequencer.Client
	Shards    *shard.Router
	Blobs     *blob.Client
	Garbage   GarbageHints
	// TokenScopes follows the tokens that the node knows.
	TokenScopes *tokentable.Scopes
	// GetSecrets returns the keys of upload tokens and sealed descriptors.
	GetSecrets func() auth.Secrets
}

// Gateway implements the public StoreService.
type Gateway struct {
	// Statistics counts the calls of Commit.
	Statistics statistics.Recorder

	config  Config
	shards  shardReader
	metrics *metrics
	batcher *pipeline.Batcher
	groups  writeGroups
	queues
	sealer *descriptorSealer
	probe  quorumProbe
	// The first reads of transactions have separate hedgers, since those at an expected version wait for the log.
	readHedger, expectedReadHedger hedge.Hedger
	// purgeLease is that of the last read round of ChoosePurgeVersion, or nil.
	purgeLease atomic.Pointer[purgeLease]

	quotas      *quota.Enforcer
	tokenScopes atomic.Pointer[tokenScopes]
}

// New returns a Gateway and registers the calls of other gateways. It starts no goroutine that outlives a call.
func New(config Config) *Gateway {
	metrics := newMetrics(config.Metrics)
	shards := shardReader{router: config.Shards, writes: &config.Sequencer.RecentWrites, view: config.View, cache: new(readCache)}
	g := &Gateway{
		config: config, shards: shards, metrics: metrics,
		batcher: pipeline.NewBatcher(config.Blobs, config.Sequencer, config.Background, &metrics.pipeline),
		queues:  newQueues(config.Metrics),
		sealer:  &descriptorSealer{getSecrets: config.GetSecrets},
	}
	g.quotas = quota.NewEnforcer(config.NodeID, config.View, config.Sequencer, config.Shards, g.advanceVersion)
	readAtVoterMethod.WithResponseAdmission().Handle(config.Server, g.handleReplicaRead)
	return g
}

func getPrincipalName(ctx context.Context) string {
	principal, _ := auth.GetPrincipal(ctx)
	return principal.Name
}

// GetKnownVersion returns a version that is certainly committed, without a call.
func (g *Gateway) GetKnownVersion() keyspace.Version { return g.config.Sequencer.GetKnownVersion() }

// ChooseSnapshot returns a fresh snapshot for 0, and otherwise requested if it is neither in the future
// nor of another history.
func (g *Gateway) ChooseSnapshot(ctx context.Context, requested keyspace.Version) (keyspace.Version, error) {
	if requested != 0 && g.config.Sequencer.IsVersionConfirmed(requested) {
		return requested, nil
	}
	defer g.metrics.snapshotSeconds.StartTimer(ctx).Stop()
	current, err := g.config.Sequencer.ReadVersion(ctx)
	switch {
	case err != nil || requested == 0:
		return current, err
	case requested > current:
		return 0, errcode.New(errcode.InvalidArgument, "snapshot %d is in the future: the current version is %d", requested, current)
	}
	return requested, g.config.Sequencer.CheckOwnVersion(ctx, requested)
}

func (g *Gateway) isMarkedSlow() bool { return g.config.View.GetState().IsSlow(g.config.NodeID) }
