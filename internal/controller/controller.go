package controller

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/certifier"
	"github.com/palisade-docs/quire/internal/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/consensus"
	"github.com/palisade-docs/quire/internal/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/environment"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/heartbeat"
	"github.com/palisade-docs/quire/internal/lifetime"
	"github.com/palisade-docs/quire/internal/placement"
	"github.com/palisade-docs/quire/internal/sequencer"
	"github.com/palisade-docs/quire/internal/tokenregistry"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

const (
	passInterval = time.Second
	passTimeout  = 5 * time.Second
)

// Config holds the parts of the voter on which a Controller runs.
type Config struct {
	environment.Environment
	Log        *consensus.Node
	Machine    *certifier.Machine
	Sequencer  *sequencer.Server
	Heartbeats *heartbeat.Tracker
}

// Controller runs on every voter, and acts while that voter leads.
type Controller struct {
	config Config
	tasks  *lifetime.Group
	// mapSlot serializes this leader's map changes, which would otherwise invalidate each other.
	mapSlot chan struct{}
}

// Start registers the controller's calls and starts its passes.
func Start(config Config) *Controller {
	c := &Controller{config: config, tasks: lifetime.NewGroup(), mapSlot: make(chan struct{}, 1)}
	admitMethod.Handle(config.Server, c.admitNode)
	getStatusMethod.Handle(config.Server, c.getStatus)
	tokenregistry.Leader{ReadIndex: config.Log.ReadIndex, GetMap: config.Machine.GetMap, ChangeMap: c.changeMap}.Serve(config.Server)
	c.tasks.StartPeriodic(passInterval, func(ctx context.Context) {
		if !config.Log.GetStatus().IsLeader {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, passTimeout)
		defer cancel()
		if err := c.runPass(ctx); err != nil {
			config.Logger.Debug("controller pass failed", "error", err)
		}
	})
	return c
}

// Close stops the passes.
func (c *Controller) Close() { c.tasks.Stop() }

func (c *Controller) runPass(ctx context.Context) error {
	// A new leader may still be applying old entries, and must not act on an old map.
	if err := c.config.Log.ReadIndex(ctx); err != nil {
		return err
	}
	clusterMap, watermarks := c.config.Machine.GetMap(), c.config.Machine.GetWatermarks()
	c.config.Log.SetDesiredVoters(topology.NewMap(clusterMap).GetVoterIDs())
	floor := placement.ComputeFeedFloor(clusterMap, watermarks, c.observeHealth(clusterMap))
	if floor == watermarks.FeedFloor {
		return nil
	}
	command := &certifierpb.Command_SetFeedFloor{SetFeedFloor: &certifierpb.SetFeedFloor{Version: floor}}
	return c.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: command})
}

func (c *Controller) observeHealth(clusterMap *topologypb.ClusterMap) placement.Health {
	health := placement.Health{}
	for id, observation := range c.config.Heartbeats.ObserveMembers(clusterMap) {
		health[id] = placement.NodeHealth{
			IsUp: observation.IsUp(), Silence: observation.Silence, Report: observation.Report,
			HeldRanges: topology.DecodeRangeSet(observation.Report.GetHeldRanges()),
		}
	}
	return health
}

// changeMap proposes the map that change derives from the current one, and returns the map that is
// then in force. change returns its argument to leave the map as it is.
func (c *Controller) changeMap(ctx context.Context, change func(*topologypb.ClusterMap) (*topologypb.ClusterMap, error)) (*topologypb.ClusterMap, error) {
	select {
	case c.mapSlot <- struct{}{}:
		defer func() { <-c.mapSlot }()
	case <-ctx.Done():
		return nil, errcode.New(errcode.Unavailable, "another map change is in progress")
	}
	if err := c.config.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	current := c.config.Machine.GetMap()
	next, err := change(current)
	if err != nil || next == current {
		return next, err
	}
	command := &certifierpb.Command_SetMap{SetMap: &certifierpb.SetMap{Map: next}}
	return next, c.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: command})
}

func (c *Controller) admitNode(ctx context.Context, request *controllerpb.AdmitRequest) (*controllerpb.AdmitResponse, error) {
	clusterMap, err := c.changeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		if placement.FindNodeByDisk(current, request.Node.GetDiskId()) != nil {
			return current, nil
		}
		return placement.AdmitNode(current, request.Node), nil
	})
	return &controllerpb.AdmitResponse{Map: clusterMap}, err
}
