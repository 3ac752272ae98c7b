package node

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/cluster/controller"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/collector"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/gateway/actionlog"
	"github.com/palisade-docs/quire/internal/gateway/historyservice"
	"github.com/palisade-docs/quire/internal/gateway/publicapi"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/gateway/usageservice"
	"github.com/palisade-docs/quire/internal/index/builder"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/query"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// Subdirectories of the data directory.
const (
	voterDirectory = "voter"
	blobDirectory  = "blob"
	shardDirectory = "shard"
	// tokenDirectory outlasts a rewind, since a revocation holds in every history.
	tokenDirectory = "tokens"
	// actionDirectory outlasts a rewind too, since it has the audit record of the recovery.
	actionDirectory = "actions"
)

// stateDirectories are the subdirectories that belong to one identity.
var stateDirectories = []string{voterDirectory, blobDirectory, shardDirectory, shard.GetRewoundDirectory(shardDirectory), indexDirectory}

// runMember starts the components, and then follows the node's entry in the map until ctx ends.
func (n *Node) runMember(ctx context.Context) error {
	identity, err := n.member.WaitForIdentity(ctx)
	if identity.GetIsDiscarded() && identity.Map.NeedsInitialGap {
		return n.emptyDataDirectory()
	}
	if identity.GetHistoryCopy().GetIsPending() {
		if err := n.copyHistory(identity.HistoryCopy.IsOptional); err != nil {
			return err
		}
	}
	if identity.GetRejoinAddress() != "" || identity.GetIsDiscarded() {
		return n.abandonHistory()
	}
	if identity.GetRewind() != nil {
		identity, err = n.rewindStorage(ctx, identity)
	}
	if err != nil {
		return err
	}
	view := topology.NewView(topology.NewMap(identity.Map))
	pool := n.newPool()
	env := environment.Environment{
		NodeID: identity.NodeId, FS: n.config.FS, Disk: n.disk, View: view, Peers: topology.NewPeers(view, pool), Server: n.peerServer,
		Logger: n.config.Logger.With("node", identity.NodeId), Metrics: n.registry, MemoryBytes: n.config.MemoryBytes,
		Background: throttle.NewBudget(), OnFatal: n.recordError, Clock: n.config.Clock,
		Processors: processor.NewPool(runtime.GOMAXPROCS(0)), Scheduler: n.public.GetScheduler(),
	}
	env.Background.RegisterMetrics(env.Metrics)
	fence := n.member.NewFence(env, pool)
	n.discovery = n.member.NewDiscovery(env)
	n.closers = append(n.closers, n.stopVoter)
	rereadTicker := time.NewTicker(voterRereadInterval)
	defer rereadTicker.Stop()
	for isStarted := false; ; isStarted = true {
		state := view.GetState()
		self := state.Map.FindNode(env.NodeID)
		if self == nil {
			return fmt.Errorf("node %d is no longer a member of cluster %s; keep %s while `quire cluster status` reports unavailable data, and otherwise empty it to join as a new member",
				env.NodeID, state.Map.ClusterId, n.config.DataDirectory)
		}
		if err := n.applyKeyPolicy(state.Map, pool); err != nil {
			return err
		}
		// A node that has lost the role may still be in the Raft configuration.
		if n.voter.Load() == nil && (self.IsVoter || !isStarted && n.hasPath(voterDirectory)) {
			if err := n.startVoter(env, identity.InitialMap); err != nil {
				return err
			}
		}
		if !isStarted {
			if err := n.startComponents(env, fence); err != nil {
				return err
			}
			env.Logger.Info("serving", "cluster", state.Map.ClusterId, "address", n.config.AdvertiseAddress)
		}
		if voter := n.voter.Load(); voter != nil {
			voter.feed.Trim(state.Watermarks.FeedFloor)
			if err := n.removeQuarantine(voter); err != nil {
				return err
			}
		}
		select {
		case <-state.Superseded:
		case <-rereadTicker.C:
			if !n.shouldReopenVoter(ctx) {
				continue
			}
			if err := errors.Join(n.stopVoter(), n.restoreCertifier()); err != nil {
				return err
			}
			if err := n.startVoter(env, identity.InitialMap); err != nil {
				return err
			}
			rereadTicker.Reset(voterRereadInterval)
		case damage := <-n.voterDamage:
			if err := n.stopDamagedVoter(env, damage); err != nil {
				return err
			}
			if err := n.startVoter(env, identity.InitialMap); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *Node) hasPath(name string) bool {
	_, err := n.config.FS.Stat(n.getPath(name))
	return err == nil
}

// startComponents starts what every node runs. A component with nothing assigned to it is idle.
func (n *Node) startComponents(env environment.Environment, fence *membership.Fence) error {
	n.discovery.Start(n.isLeader)
	n.deferClose(n.discovery.Close)
	holder, replica, err := n.recoverStorage(env)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, holder.Close)
	routingEnv := env.WithRoutingView()
	blobs := blob.NewClient(routingEnv, holder)
	n.deferClose(blobs.Close)
	blobs.ListPushTargets = feed.NewPushTargets(routingEnv.View)

	feedClient := feed.NewClient(env, blobs.TryGetBundles)
	replica.Start(feedClient, blobs)
	n.closers = append(n.closers, replica.Close)
	shards := shard.NewRouter(routingEnv, replica)

	leader := sequencer.NewClient(routingEnv)
	n.deferClose(leader.Close)
	holder.TrackNewGroups(leader.ReadNextBlobGroupID)
	n.tasks.StartPeriodic(time.Second, func(ctx context.Context) { replica.SampleLog(ctx, leader.ReadLogPosition) })
	if !n.member.IsFirstStart {
		shards.AvoidLocalUntilCurrent(n.tasks, func(ctx context.Context) (uint64, error) { return leader.BeginReadVersion().WaitForVersion(ctx) })
	}
	extractor := subprocess.NewExtractor(n.config.ExtractorCommand, n.config.DataDirectory)
	n.closers = append(n.closers, extractor.Close)
	indexes, err := n.startIndexes(env, shards, feedClient, blobs, leader, extractor)
	if err != nil {
		return err
	}
	reportRewind := n.newRewindReporter(env.View)
	heartbeats := heartbeat.StartSender(env, func(report *topologypb.NodeReport) {
		holder.FillReport(report)
		replica.FillReport(report)
		indexes.FillReport(report)
		n.fillResourceUsage(report)
		n.fillRelease(report)
		n.fillKeys(report)
		reportRewind(report)
		n.discovery.FillReport(report)
	}, n.member.SaveMap)
	n.deferClose(heartbeats.Close)
	n.heartbeats = heartbeats
	n.view.Store(env.View)
	n.discovery.FollowHeartbeats(heartbeats.HasHeardLeader, heartbeats.FetchMapFrom)
	// Its fetches must end before the heartbeats do.
	n.deferClose(n.discovery.Close)

	dropIndexes := func(ctx context.Context) error {
		_, err := builder.NewAdmin(env).DropIndexes(ctx, nil)
		return err
	}
	garbage := collector.Start(collector.Config{DropIndexes: dropIndexes, Environment: env, Replica: replica, Shards: shards, Holder: holder, Blobs: blobs, Sequencer: leader, IsLeader: n.isLeader,
		EraseCopies: n.erasePurgedCopies, AreIndexesErased: indexes.IsErased, ErasurePath: n.getPath(erasureFileName), SpillPath: n.getPath("marks.tmp"), IsFirstStart: n.member.IsFirstStart})
	n.deferClose(garbage.Close)
	n.collector.Store(garbage)

	controllerClient := controller.NewClient(env, leader)
	revocations := tokenregistry.OpenRevocationLog(env.FS, n.getPath(tokenDirectory), n.config.Logger)
	controllerClient.ServeRecoveries(fence, revocations, replica.GetAppliedVersion, heartbeats.HasHeardLeader, n.discovery.ListSilentSeeds, n.hasSeveralKeys)
	n.witnesses.SetClient(controllerClient)
	n.deferClose(fence.Close)
	n.member.ServeJoins(controllerClient.AdmitNode)
	getSecrets := n.newSecretSource(env.View.GetState().Map.ClusterId)
	tokens := tokenregistry.Start(routingEnv.View, env.Clock, leader, revocations, getSecrets, n.config.Logger)
	n.deferClose(tokens.Close)
	commitGateway := gateway.New(gateway.Config{Environment: routingEnv, Sequencer: leader, Shards: shards, Blobs: blobs, Garbage: garbage, TokenScopes: tokens.GetScopes(), GetSecrets: getSecrets})
	aggregator := statistics.Start(env, &commitGateway.Statistics, commitGateway.ListRecentPurges)
	n.deferClose(aggregator.Close)
	n.aggregator.Store(aggregator)
	env.Metrics.MustRegister(clusterCollector{isLeader: n.isLeader, controller: controllerClient})
	history := historyservice.New(commitGateway, shards, routingEnv.View)
	n.tasks.StartPeriodic(historyservice.VersioningTimeInterval, func(ctx context.Context) {
		if !n.isLeader() {
			return
		}
		if err := history.CommitVersioningTimes(ctx); err != nil && ctx.Err() == nil {
			n.config.Logger.Info("the start times of versioned buckets will be checked again", "error", err)
		}
	})
	n.public.SetBackend(&publicapi.Backend{
		Gateway: commitGateway, Client: controllerClient, Registry: tokens, Aggregator: aggregator, NodeID: env.NodeID, View: routingEnv.View,
		Service:      history,
		ActionLog:    actionlog.New(commitGateway, shards, routingEnv, actionlog.NewSpool(env.FS, env.Disk, n.getPath(actionDirectory), env.Logger)),
		Erasures:     garbage,
		UsageService: usageservice.New(commitGateway, shards),
		Searcher:     query.NewCoordinator(routingEnv, shards, blobs, extractor, commitGateway.ChooseSnapshot), IndexAdmin: builder.NewAdmin(env),
	})
	return nil
}
