package node

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/controller"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

// voter holds the components of the voter role that the node refers to after starting them.
type voter struct {
	log     *consensus.Node
	feed    *feed.Server
	machine *certifier.Machine
	// hasQuarantine is set while a quarantined state of the certifier may exist.
	hasQuarantine bool
	// closers run in reverse order.
	closers []func() error
}

func (v *voter) deferClose(closeComponent func()) {
	v.closers = append(v.closers, func() error {
		closeComponent()
		return nil
	})
}

func (v *voter) close() (err error) {
	for _, closeComponent := range slices.Backward(v.closers) {
		err = errors.Join(err, closeComponent())
	}
	return err
}

// stopVoter stops the voter, if the node has one.
func (n *Node) stopVoter() error {
	running := n.voter.Swap(nil)
	if running == nil {
		return nil
	}
	n.hasStoppedVoter = true
	return running.close()
}

func (n *Node) isLeader() bool {
	running := n.voter.Load()
	return running != nil && running.log.IsLeader()
}

func (n *Node) getAppliedMap() *topologypb.ClusterMap {
	if running := n.voter.Load(); running != nil {
		return running.machine.GetMap()
	}
	return nil
}

func (n *Node) readUnappliedLog() (unapplied membership.UnappliedLog, err error) {
	running := n.voter.Load()
	if running == nil {
		if n.member.HasRaftLog() && n.hasPath(voterDirectory) {
			err = errcode.New(errcode.Unavailable, "the voter of node %s is restarting", n.config.AdvertiseAddress)
		}
		return unapplied, err
	}
	unapplied.Maps = append(unapplied.Maps, running.machine.GetMap())
	err = running.log.VisitUnappliedProposals(func(position consensus.LogPosition, entry []byte) {
		unapplied.LastTerm = position.Term
		if proposed := certifier.DecodeProposedMap(entry); proposed != nil {
			unapplied.Maps = append(unapplied.Maps, proposed)
		} else if change := certifier.DecodeProposedTokenChange(entry); change != nil {
			unapplied.TokenChanges = append(unapplied.TokenChanges, change)
		} else if _, err := certifier.DecodeEntry(entry); err == nil {
			unapplied.LastBatch = topology.CommitPosition{Term: position.Term, LogIndex: position.Index}
		}
	})
	unapplied.AppliedTokens = running.machine.GetTokens()
	return unapplied, err
}

func (n *Node) getAppliedVersion() keyspace.Version {
	if running := n.voter.Load(); running != nil {
		return running.machine.GetVersion()
	}
	return 0
}

func (n *Node) hasSeenCommit() (bool, error) {
	view := n.view.Load()
	if view == nil {
		return false, errcode.New(errcode.Unavailable, "node %s has not opened its storage yet", n.config.AdvertiseAddress)
	}
	return max(n.getAppliedVersion(), view.Observed.GetPosition().Version) > keyspace.InitialVersion, nil
}

func (n *Node) startVoter(env environment.Environment, initialMap *topologypb.ClusterMap) (err error) {
	metrics := &revocableRegisterer{Registerer: env.Metrics}
	env.Metrics, env.OnFatal = metrics, n.newVoterFailureHandler(env)
	feedServer := feed.NewServer()
	started := &voter{feed: feedServer, closers: []func() error{metrics.unregisterAll}}
	defer func() {
		if err != nil {
			err = errors.Join(err, started.close())
		}
	}()
	machine, err := n.openCertifier(certifier.Config{
		FS: env.FS, Directory: n.getPath(voterDirectory, certifierDirectory), InitialMap: initialMap, Listener: feedServer,
		NodeID: env.NodeID, Logger: env.Logger, Metrics: env.Metrics, MemoryBytes: env.GetMemoryBytes(), OnFatal: env.OnFatal,
		GetSmallestVoter: func() topology.MemoryLimit { return env.View.GetState().MemoryLimits.Voter },
	})
	if err != nil {
		return fmt.Errorf("open the certifier: %w", err)
	}
	started.machine, started.closers = machine, append(started.closers, machine.Close)
	sessionFS, sessionPath := n.locateSessionRecord(initialMap.ClusterId, env.NodeID)
	log, err := consensus.Open(consensus.Config{
		Environment: env, Directory: n.getPath(voterDirectory, "log"), Machine: machine,
		InitialVoters: topology.NewMap(initialMap).GetVoterIDs(), IsFirstStart: n.member.IsFirstStart && !n.hasStoppedVoter,
		Witnesses: &n.witnesses, DescribeMapWait: n.discovery.DescribeWait, Patches: n.logPatches, IsLogExpected: n.member.HasRaftLog(),
		GetLastForcedRecovery: n.getLastForcedRecovery, SessionFS: sessionFS, SessionPath: sessionPath,
	})
	n.logPatches = logstore.Patches{}
	if err != nil {
		return fmt.Errorf("open the Raft log: %w", err)
	}
	started.log, started.closers = log, append(started.closers, log.Close)
	started.hasQuarantine = true
	if err := n.member.RecordRaftLog(); err != nil {
		return err
	}

	findBundles := func(refs []object.BundleRef) [][]byte { return n.holder.Load().FindCachedBundles(refs) }
	feedServer.Serve(env.Server, log, findBundles)
	started.deferClose(feedServer.StartRelay(env.WithRoutingView(), log, findBundles))
	heartbeats := heartbeat.NewTracker(env, machine, log)
	restartGate := controller.NewRestartGate(log, machine)
	gapGate := controller.NewGapGate(restartGate, env.View, n.member.ListRecoveriesWithGaps)
	sequencerServer := sequencer.NewServer(env, log, machine, feedServer,
		func() error {
			return cmp.Or(heartbeats.CheckMajority(), restartGate.CheckMarked(), n.member.CheckHistoryKept())
		},
		func() error {
			return cmp.Or(restartGate.CheckMarked(), gapGate.CheckRecorded(), n.replicaGate.checkVersion(env, machine.GetVersion()))
		})
	started.deferClose(sequencerServer.Close)
	started.deferClose(controller.Start(controller.Config{
		Environment: env, Log: log, Machine: machine, Sequencer: sequencerServer, Feed: feedServer, Heartbeats: heartbeats, PlanNextMap: n.config.PlanNextMap,
		RestartGate: restartGate, GapGate: gapGate, CheckLeaderMap: n.member.CheckLeaderMap, VerifyAddress: n.member.VerifyAddress, ResolveSeeds: n.member.ResolveSeeds,
		LegacyEndMs: n.member.GetLegacyEndMs(), MaxClusterVersion: n.member.GetSupport().Max,
		DescribeCollection: func() (problems, notices []string) { return n.collector.Load().DescribeStatus() },
	}).Close)
	n.voter.Store(started)
	return nil
}

// locateSessionRecord returns consensus.Config.SessionFS and SessionPath. All copies of a data directory share one path.
func (n *Node) locateSessionRecord(clusterID string, nodeID topology.NodeID) (vfs.FS, string) {
	if n.config.SessionDirectory == "" {
		return nil, ""
	}
	sessionFS := cmp.Or(n.config.SessionFS, vfs.Default)
	return sessionFS, sessionFS.PathJoin(n.config.SessionDirectory, fmt.Sprintf("%s-%d.session", url.PathEscape(clusterID), nodeID))
}

// getLastForcedRecovery implements consensus.Config.GetLastForcedRecovery.
func (n *Node) getLastForcedRecovery() (voterIDs []uint64, retainedIndex uint64) {
	recoveries := n.member.ListRecoveriesWithGaps()
	if len(recoveries) == 0 {
		return nil, 0
	}
	last := recoveries[len(recoveries)-1]
	return last.VoterIds, last.Retained.GetLogIndex()
}
