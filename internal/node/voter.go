package node

import (
	"fmt"

	"github.com/palisade-docs/quire/internal/certifier"
	"github.com/palisade-docs/quire/internal/consensus"
	"github.com/palisade-docs/quire/internal/controller"
	"github.com/palisade-docs/quire/internal/environment"
	"github.com/palisade-docs/quire/internal/feed"
	"github.com/palisade-docs/quire/internal/heartbeat"
	"github.com/palisade-docs/quire/internal/sequencer"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// voter holds the components of the voter role that the node refers to after starting them.
type voter struct {
	log  *consensus.Node
	feed *feed.Server
}

func (n *Node) startVoter(env environment.Environment, initialMap *topologypb.ClusterMap) error {
	feedServer := feed.NewServer()
	machine, err := certifier.Open(certifier.Config{
		FS: env.FS, Directory: n.getPath(voterDirectory, "state"), InitialMap: initialMap, Listener: feedServer,
		Logger: env.Logger, Metrics: env.Metrics, OnFatal: env.OnFatal,
	})
	if err != nil {
		return fmt.Errorf("open the certifier: %w", err)
	}
	n.closers = append(n.closers, machine.Close)
	log, err := consensus.Open(consensus.Config{
		Environment: env, Directory: n.getPath(voterDirectory, "log"), Machine: machine,
		InitialVoters: topology.NewMap(initialMap).GetVoterIDs(), IsFirstStart: n.member.IsFirstStart,
	})
	if err != nil {
		return fmt.Errorf("open the Raft log: %w", err)
	}
	n.closers = append(n.closers, log.Close)

	feedServer.Serve(env.Server, log)
	heartbeats := heartbeat.NewTracker(env, machine, func() bool { return log.GetStatus().IsLeader })
	sequencerServer := sequencer.NewServer(env, log, machine, heartbeats.CheckMajority)
	n.deferClose(sequencerServer.Close)
	n.deferClose(controller.Start(controller.Config{
		Environment: env, Log: log, Machine: machine, Sequencer: sequencerServer, Heartbeats: heartbeats,
	}).Close)
	n.voter.Store(&voter{log: log, feed: feedServer})
	return nil
}
