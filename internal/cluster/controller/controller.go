package controller

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	passInterval          = time.Second
	passTimeout           = 5 * time.Second
	suspicionPollInterval = 50 * time.Millisecond
	// settleDelay is the wait after a voter has regained a majority of the members. The others may be
	// about to report too, and their silence was no fault of theirs.
	settleDelay = 3 * time.Second
	// maxMapBytesPerSecond spaces the planner's changes, since every node stores and indexes each whole map.
	maxMapBytesPerSecond = 2 << 20
	// During a mass failure that spacing is massFailureSpacingFactor times as long, unless a further member has departed.
	massFailureSpacingFactor = 4
)

// Config holds the parts of the voter on which a Controller runs.
type Config struct {
	environment.Environment
	Log         *consensus.Node
	Machine     *certifier.Machine
	Sequencer   *sequencer.Server
	Feed        *feed.Server
	Heartbeats  *heartbeat.Tracker
	RestartGate *RestartGate
	GapGate     *GapGate
	// CheckLeaderMap is that of membership.Member.
	CheckLeaderMap func(readCurrent func() (*topologypb.ClusterMap, error)) error
	// VerifyAddress is that of membership.Member.
	VerifyAddress func(context.Context, *topologypb.Node) error
	// ResolveSeeds is that of membership.Member.
	ResolveSeeds func() []string
	// LegacyEndMs is that of membership.Member.
	LegacyEndMs uint64
	// MaxClusterVersion is that of the node's release.
	MaxClusterVersion release.ClusterVersion
	// DescribeCollection is collector.Collector.DescribeStatus, or nil.
	DescribeCollection func() (problems, notices []string)
	// PlanNextMap defaults to placement.PlanNextMap.
	PlanNextMap func(placement.Input) *topologypb.ClusterMap
}

// Controller runs on every voter, and acts while that voter leads.
type Controller struct {
	config Config
	tasks  *lifetime.Group
	// mapSlot serializes this leader's map changes, which would otherwise invalidate each other.
	mapSlot chan struct{}
	// nextPlanTime is the earliest time of the next call of the planner, and nextRoutinePlanTime that without
	// hasUnplannedDeparture. These and departures belong to the passes.
	nextPlanTime, nextRoutinePlanTime time.Time
	hasUnplannedDeparture             bool
	departures                        departureCounts

	lag         lagMonitor
	coverage    placement.CoverageCache
	criticalIDs atomic.Pointer[criticalMembers]
	status      sharedCall[*quirev1.GetClusterStatusResponse]

	planBudget, statusBudget *cpuBudget
}

// Start registers the controller's calls and starts its passes.
func Start(config Config) *Controller {
	if config.PlanNextMap == nil {
		config.PlanNextMap = placement.PlanNextMap
	}
	c := &Controller{config: config, tasks: lifetime.NewGroup(), mapSlot: make(chan struct{}, 1)}
	c.planBudget, c.statusBudget = newCPUBudgets(config.Metrics)
	admitMethod.Handle(config.Server, c.admitNode)
	getStatusMethod.Handle(config.Server, c.getStatus)
	configureMethod.Handle(config.Server, c.configureCluster)
	finalizeUpgradeMethod.Handle(config.Server, c.finalizeUpgrade)
	rotateKeyMethod.Handle(config.Server, c.rotateKey)
	drainMethod.Handle(config.Server, c.drainNode)
	removeMethod.Handle(config.Server, c.removeNode)
	skipVersionsMethod.Handle(config.Server, c.skipVersions)
	outcomeImportMethod.Handle(config.Server, c.serveOutcomeImport)
	retireKeysMethod.Handle(config.Server, c.retireKeys)
	setRestoreFenceMethod.Handle(config.Server, c.setRestoreFence)
	describeVoterMethod.Handle(config.Server, c.describeVoter)
	tokenregistry.Leader{
		ReadTable: c.readTokens, ApplyChange: c.changeTokens, GetWatermarks: config.Machine.GetWatermarks, GetSuspensionEnd: c.getSuspensionEnd,
		GetMemoryLimits: func() topology.MemoryLimits { return config.View.GetState().MemoryLimits },
	}.Serve(config.Server)
	confirmTokensMethod.Handle(config.Server, c.confirmTokens)
	findMajorityMethod.Handle(config.Server, c.findMajority)
	c.tasks.Start(c.serveMarkRequests)
	c.tasks.Start(c.runHandovers)
	c.tasks.StartPeriodic(heartbeat.ProbeInterval, config.Heartbeats.ProbeMembers)
	c.tasks.StartPeriodic(heartbeat.OwnDelayInterval, config.Heartbeats.MeasureOwnDelay)
	c.tasks.Start(c.runPasses)
	c.tasks.StartPeriodic(confirmationInterval, func(ctx context.Context) {
		c.removeSettledMembers(ctx)
		c.confirmRetainedCommits(ctx)
		c.finishFinalization(ctx)
	})
	return c
}

func (c *Controller) runPasses(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = c.waitForNextPass(ctx) {
		passContext, cancel := context.WithTimeout(ctx, passTimeout)
		if err := c.runPass(passContext); errcode.Has(err, errcode.InvalidArgument) {
			c.config.Logger.Error("the planned map change is unsafe", "error", err)
		} else if err != nil {
			c.config.Logger.Debug("controller pass failed", "error", err)
		}
		cancel()
	}
}

// Close stops the passes.
func (c *Controller) Close() { c.tasks.Stop() }

func (c *Controller) runPass(ctx context.Context) error {
	if c.config.Heartbeats.CheckMajority() != nil {
		c.nextPlanTime = time.Now().Add(settleDelay)
	}
	c.lag.recordVersion(c.config.Machine.GetVersion(), time.Now())
	if !c.config.Log.IsLeader() {
		c.lag.loggedIDs = nil
		// The list may be out of date by the time that this voter leads again.
		c.config.Log.SetDesiredVoters(nil)
		return nil
	}
	// A wait within changeMap would age its input, and delay the operator's commands.
	if !lifetime.Sleep(ctx, time.Until(c.planBudget.readyTime)) {
		return ctx.Err()
	}
	var floorCommand *certifierpb.Command
	_, err := c.changeMap(ctx, func(input placement.Input) (next *topologypb.ClusterMap, err error) {
		c.lag.logChanges(c.config.Logger, input)
		input.TokenKeys = c.config.Machine.GetTokens().ListKeys()
		err = c.planBudget.runComputation(ctx, func() {
			next = updateKeySuspension(input, c.planNextMap(input), c.config.Machine.GetTokens())
			// The floor must suit the replicas of the map that is in force when it applies.
			input.Map = next
			if floor := placement.ComputeFeedFloor(input); floor != input.Watermarks.FeedFloor {
				floorCommand = &certifierpb.Command{Kind: &certifierpb.Command_SetFeedFloor{SetFeedFloor: &certifierpb.SetFeedFloor{Version: floor}}}
			}
		})
		return next, err
	})
	if err != nil || floorCommand == nil {
		return err
	}
	return c.config.Sequencer.ApplyCommand(ctx, floorCommand)
}

// planNextMap returns input.Map while the previous change is too recent.
func (c *Controller) planNextMap(input placement.Input) *topologypb.ClusterMap {
	if now := time.Now(); now.Before(c.nextPlanTime) || now.Before(c.nextRoutinePlanTime) && !c.hasUnplannedDeparture {
		return input.Map
	}
	next := c.config.PlanNextMap(input)
	if c.hasUnplannedDeparture = false; next != input.Map {
		spacing := time.Duration(next.SizeVT()) * time.Second / maxMapBytesPerSecond
		if c.nextPlanTime = time.Now().Add(spacing); input.Health.HasMassFailure() {
			c.nextRoutinePlanTime = time.Now().Add(massFailureSpacingFactor * spacing)
		}
	}
	return next
}

// readInput returns the state after every entry that was committed before the call. A new leader may
// still be applying old entries, and must not act on an old map.
func (c *Controller) readInput(ctx context.Context) (placement.Input, error) {
	if err := c.config.Log.ReadIndex(ctx); err != nil {
		return placement.Input{}, err
	}
	status := c.config.Log.GetStatus()
	input := placement.Input{
		Map: c.config.Machine.GetMap(), Watermarks: c.config.Machine.GetWatermarks(), Health: placement.Health{},
		RaftVoters: status.Voters, RaftLearners: status.Learners, LeaderID: c.config.NodeID, LeaderSeeds: c.config.ResolveSeeds(),
	}
	critical := c.getCriticalMembers(input.Map)
	for id, observation := range c.config.Heartbeats.ObserveMembers(input.Map) {
		input.Health[id] = placement.NodeHealth{
			IsUp: observation.IsUp(), Silence: observation.Silence, Report: observation.Report, ArrivalVersion: observation.ArrivalVersion,
			HeldRanges: observation.HeldRanges, SlowEvidence: observation.SlowEvidence, IsUndialable: observation.IsUndialable,
			HasExited: c.hasExited(critical.requiredIDs, input.Map, id, observation), Uptime: observation.Uptime, IsUndecided: observation.IsUndecided(),
			HasBuilderExited: c.hasExited(critical.builderIDs, input.Map, id, observation), IsCatchingUp: observation.IsCatchingUp, IsGaining: observation.IsGaining,
		}
	}
	return c.coverage.AnnotateInput(input), nil
}

// changeMap proposes the map that change derives from the current one, and returns the map that is
// then in force. change returns input.Map to leave the map as it is.
func (c *Controller) changeMap(ctx context.Context, change func(placement.Input) (*topologypb.ClusterMap, error)) (*topologypb.ClusterMap, error) {
	return c.forceMapChange(ctx, placement.Overrides{}, change)
}

// forceMapChange is changeMap with the overrides of placement.ValidateChange.
func (c *Controller) forceMapChange(ctx context.Context, overrides placement.Overrides, change func(placement.Input) (*topologypb.ClusterMap, error)) (*topologypb.ClusterMap, error) {
	if err := c.acquireMapSlot(ctx); err != nil {
		return nil, err
	}
	defer func() { <-c.mapSlot }()
	input, err := c.readInput(ctx)
	if err != nil {
		return nil, err
	}
	next, err := change(input)
	if err != nil {
		return nil, err
	}
	if next != input.Map {
		if err := placement.ValidateChange(input, next, overrides); err != nil {
			return nil, err
		}
		// The validation of a retirement holds only for the voters in input.
		if len(placement.ListRetiredNodes(input.Map, next)) > 0 && !c.config.Log.FreezeVoters(input.RaftVoters) {
			c.config.Log.SetDesiredVoters(placement.GetDesiredVoters(input.Map))
			return nil, errcode.New(errcode.Unavailable, "a change of the voters %v is in progress", input.RaftVoters)
		}
		if err := c.proposeMap(ctx, input.Map, next); err != nil {
			return nil, err
		}
		c.logChanges(input.Map, next)
	}
	c.config.Log.SetRetiredVoters(placement.ListRetiredVoters(next, input.RaftVoters))
	c.config.Log.SetDesiredVoters(placement.GetDesiredVoters(next))
	return next, nil
}

// acquireMapSlot takes mapSlot, and commits the restart mark and the version gaps that must precede any other change.
func (c *Controller) acquireMapSlot(ctx context.Context) error {
	select {
	case c.mapSlot <- struct{}{}:
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "another map change is in progress")
	}
	err := c.markRestart(ctx)
	if err == nil {
		err = c.recordRecoveryGaps(ctx)
	}
	if err != nil {
		<-c.mapSlot
	}
	return err
}

func (c *Controller) proposeMap(ctx context.Context, current, next *topologypb.ClusterMap) error {
	difference, edits := topology.DiffMaps(current, next)
	err := c.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetMap{SetMap: &certifierpb.SetMap{Map: difference, Edits: edits}}})
	if errcode.Has(err, errcode.InvalidArgument) {
		return errcode.New(errcode.Unavailable, "another map change came first: %s", errcode.From(err).Message)
	}
	return err
}

// editMap is changeMap for a change that depends on nothing but the map.
func (c *Controller) editMap(ctx context.Context, change func(*topologypb.ClusterMap) (*topologypb.ClusterMap, error)) (*topologypb.ClusterMap, error) {
	return c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) { return change(input.Map) })
}

// logChanges logs the changes of membership and fault tolerance. Moves are routine.
func (c *Controller) logChanges(previous, next *topologypb.ClusterMap) {
	previousMap, nextMap := topology.NewMap(previous), topology.NewMap(next)
	for _, node := range previous.Nodes {
		if nextMap.FindNode(node.Id) == nil {
			c.config.Logger.Info("retired a member", "id", node.Id, "address", node.Address)
		}
	}
	for _, node := range next.Nodes {
		if previousMap.FindNode(node.Id) == nil {
			c.config.Logger.Info("admitted a member", "id", node.Id, "address", node.Address)
		}
	}
	if previous.FaultTolerance != next.FaultTolerance {
		c.config.Logger.Info("the fault tolerance has changed", "from", previous.FaultTolerance, "to", next.FaultTolerance)
	}
}
