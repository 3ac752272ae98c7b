package heartbeat

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// The interval grows with the member count between these bounds, which caps a voter's load.
	minInterval       = 200 * time.Millisecond
	maxInterval       = 500 * time.Millisecond
	intervalPerMember = 3 * time.Millisecond
	callTimeout       = 2 * time.Second
	// shardReportInterval is the period of the heartbeats that carry NodeReport.Shards.
	shardReportInterval = time.Second
	// A disk is reported as stalled after minReportedStall. An idle one is synced every idleProbeInterval to find that out.
	minReportedStall  = 3 * time.Second
	idleProbeInterval = 3 * time.Second
)

// Sender is every node's side of the heartbeats.
type Sender struct {
	env environment.Environment
	// routingEnv selects the recipients, so that a stalled node follows a change of the voters.
	routingEnv environment.Environment
	fillReport func(*topologypb.NodeReport)
	saveMap    func(*topologypb.ClusterMap, topology.CommitPosition) error
	tasks      *lifetime.Group
	meter      *signalMeter
	maps       *mapServer
	// mapFetchSlot admits one fetch from a member at a time, and mapSaveSlot one call of saveMap.
	// routingFetchSlot replaces mapFetchSlot while the disk is stalled.
	mapFetchSlot, mapSaveSlot, routingFetchSlot chan struct{}
	// incarnation is NodeReport.Incarnation.
	incarnation       atomic.Uint64
	isStopping        atomic.Bool
	losesLargePackets atomic.Bool
	// These belong to the goroutine of sendRound. stalledAt is zero unless the disk is stalled.
	shardsReportedAt, stalledAt time.Time
	ranges                      reportedRanges

	mutex sync.Mutex
	// busyVoters have a heartbeat in flight, and get no second one.
	busyVoters                         map[topology.NodeID]bool
	leaderHeardAt, followersReportedAt time.Time
	// confirmedRanges has the ranges of the last heartbeat to each voter, if that accepted it.
	confirmedRanges map[topology.NodeID]reportedRanges
	// firstLeaderEpoch is the map epoch of the first leader that answered, or 0.
	firstLeaderEpoch uint64
}

// StartSender starts reporting. saveMap must make a map and its position durable before it returns.
func StartSender(env environment.Environment, fillReport func(*topologypb.NodeReport), saveMap func(*topologypb.ClusterMap, topology.CommitPosition) error) *Sender {
	s := &Sender{
		env: env, routingEnv: env.WithRoutingView(), fillReport: fillReport, saveMap: saveMap, tasks: lifetime.NewGroup(), meter: newSignalMeter(),
		routingFetchSlot: make(chan struct{}, 1), confirmedRanges: map[topology.NodeID]reportedRanges{},
		mapFetchSlot: make(chan struct{}, 1), mapSaveSlot: make(chan struct{}, 1), busyVoters: map[topology.NodeID]bool{}, leaderHeardAt: time.Now(),
	}
	s.maps = serveMaps(env.Server, getMapMethod, func() *topologypb.ClusterMap { return env.View.GetState().Map.ClusterMap }, env.View.Observed.GetPosition, nil)
	getIncarnationMethod.HandleInline(env.Server, func(_ context.Context, request *heartbeatpb.GetIncarnationRequest) (*heartbeatpb.GetIncarnationResponse, error) {
		padding := probePadding[:min(len(request.Padding), packetProbeBytes)]
		return &heartbeatpb.GetIncarnationResponse{Incarnation: s.incarnation.Load(), IsStopping: s.isStopping.Load(), Padding: padding}, nil
	})
	s.tasks.Start(func(ctx context.Context) {
		for {
			memberCount := s.sendRound()
			if !lifetime.SleepUntilTick(ctx, GetInterval(memberCount)) {
				return
			}
		}
	})
	s.tasks.Start(s.meter.runTimerProbes)
	s.tasks.Start(s.runPacketProbes)
	probedAt := time.Now()
	s.tasks.StartPeriodic(minInterval, func(context.Context) {
		// A marked node gets few writes, and must still find out whether its disk is slow.
		if env.View.GetState().IsSlow(env.NodeID) || time.Since(probedAt) >= idleProbeInterval {
			probedAt = time.Now()
			if err := env.Disk.ProbeSync(); err != nil {
				env.Logger.Debug("the sync probe failed", "error", err)
			}
		}
	})
	return s
}

// GetInterval returns the time between two heartbeats of a member to the leader.
func GetInterval(memberCount int) time.Duration {
	return min(max(minInterval, time.Duration(memberCount)*intervalPerMember), maxInterval)
}

// HasHeardLeader reports whether a leader has answered a heartbeat recently, or the node has just started.
func (s *Sender) HasHeardLeader() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.leaderHeardAt) <= silenceLimit
}

// Close stops reporting.
func (s *Sender) Close() { s.tasks.Stop() }

func (s *Sender) sendRound() (memberCount int) {
	storedEpoch, state := s.env.View.GetState().Map.Epoch, s.routingEnv.View.GetState()
	report := &topologypb.NodeReport{NodeId: s.env.NodeID, MapEpoch: storedEpoch, Incarnation: s.updateIncarnation(storedEpoch)}
	report.MemoryLimitBytes, report.IsStopping = s.env.GetMemoryBytes(), s.isStopping.Load()
	report.LosesLargePackets = s.losesLargePackets.Load()
	s.fillReport(report)
	if s.env.Disk.IsStalled() {
		s.stalledAt = cmp.Or(s.stalledAt, time.Now())
		report.IsDiskStalled = time.Since(s.stalledAt) >= minReportedStall
	} else {
		s.stalledAt = time.Time{}
	}
	report.Signals = s.meter.takeSignals(s.env.Disk.TakeSyncTotals(), time.Duration(report.CpuSeconds*float64(time.Second)), time.Now())
	if time.Since(s.shardsReportedAt) < shardReportInterval {
		report.Shards = nil
	} else {
		s.shardsReportedAt = time.Now()
	}
	ranges := s.ranges.extractRanges(report)
	s.ranges = ranges
	protectedLoad := s.buildProtectedLoad()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, voter := range s.chooseRecipients(state) {
		if !s.busyVoters[voter] {
			s.busyVoters[voter] = true
			request := &heartbeatpb.BeatRequest{Report: report, LogIndex: state.Watermarks.LogIndex, Ranges: ranges.encodeUpdate(s.confirmedRanges[voter])}
			request.ProtectedLoad = protectedLoad
			s.tasks.Start(func(ctx context.Context) { s.sendBeat(ctx, voter, request, ranges) })
		}
	}
	if time.Since(s.leaderHeardAt) > silenceLimit {
		// The voters of this node's map may all have been replaced, and any member may know that.
		// The old leader's opinion of who is down or slow has expired too.
		s.env.View.SetDownNodes(nil)
		s.env.View.SetSlowNodes(nil, nil)
		s.env.View.SetLeader(state.LeaderID, 0)
		s.startMapFetch(getMapMethod, state.Map.Nodes[rand.IntN(len(state.Map.Nodes))].Id)
	}
	return len(state.Map.Nodes)
}

// chooseRecipients returns the voters of one round. Followers need reports only to take over, so in a large cluster they get one
// every maxInterval or second round while the leader answers. It requires the mutex.
func (s *Sender) chooseRecipients(state *topology.State) []topology.NodeID {
	voters, interval := state.Map.GetVoterIDs(), GetInterval(len(state.Map.Nodes))
	isOneOfMany := len(state.Map.Nodes) > 3*len(voters) && !slices.Contains(voters, s.env.NodeID)
	hasLeader := slices.Contains(voters, state.LeaderID) && time.Since(s.leaderHeardAt) < interval*3/2
	if isOneOfMany && hasLeader && time.Since(s.followersReportedAt) < max(maxInterval, 2*interval)-interval/4 {
		return []topology.NodeID{state.LeaderID}
	}
	s.followersReportedAt = time.Now()
	return voters
}

// updateIncarnation returns the incarnation for a report under the map of mapEpoch.
func (s *Sender) updateIncarnation(mapEpoch uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstLeaderEpoch != 0 && mapEpoch >= s.firstLeaderEpoch {
		s.incarnation.CompareAndSwap(0, rand.Uint64()|1)
	}
	return s.incarnation.Load()
}

func (s *Sender) sendBeat(ctx context.Context, voter topology.NodeID, request *heartbeatpb.BeatRequest, ranges reportedRanges) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	response, err := beatMethod.Call(ctx, s.routingEnv.Peers.GetPeer(voter), request)
	if now := time.Now(); err == nil && voter != s.env.NodeID {
		s.meter.recordRoundTrip(voter, now.Sub(start), now)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.busyVoters, voter)
	if delete(s.confirmedRanges, voter); err != nil {
		return
	} else if !response.NeedsRanges {
		s.confirmedRanges[voter] = ranges
	}
	s.env.View.Observed.Observe(topology.DecodeCommitPosition(response.Position))
	if response.MapEpoch > s.env.View.GetState().Map.Epoch {
		s.startMapFetch(getLogMapMethod, voter)
	}
	if response.Watermarks != nil {
		s.env.View.SetWatermarks(response.Watermarks)
	}
	// A reply that has waited through a pause of this node is no evidence of a present leader or of its opinions.
	if response.IsLeader && time.Since(start) <= callTimeout {
		s.leaderHeardAt, s.firstLeaderEpoch = time.Now(), cmp.Or(s.firstLeaderEpoch, response.MapEpoch)
		s.env.View.SetSlowNodes(response.SlowNodes, response.CatchingUpNodes)
		s.env.View.SetDownNodes(response.DownNodes)
		levels := make(map[topology.NodeID]disk.SpaceLevel, len(response.FullNodes))
		for id, level := range response.FullNodes {
			levels[id] = disk.SpaceLevel(level)
		}
		s.env.View.SetFullNodes(levels)
		if s.env.Scheduler != nil {
			s.env.Scheduler.SetReferenceReport(response.ReferenceLoad.GetReport())
		}
		s.env.View.SetMemoryLimits(topology.MemoryLimits{Voter: decodeMemoryLimit(response.SmallestVoter), StorageNode: decodeMemoryLimit(response.SmallestStorageNode)})
		s.env.View.SetLeader(voter, response.PrimaryId)
	}
}

func (s *Sender) startMapFetch(method mapMethod, source topology.NodeID) {
	slot, shouldStore := s.mapFetchSlot, !s.env.Disk.IsStalled()
	if !shouldStore {
		slot = s.routingFetchSlot
	}
	select {
	case slot <- struct{}{}:
	default:
		return
	}
	s.tasks.Start(func(ctx context.Context) {
		defer func() { <-slot }()
		s.fetchMap(ctx, method, s.routingEnv.Peers.GetPeer(source), shouldStore)
	})
}

// FetchMapFrom adopts the map of the node at address, if it is newer. That node need not be a known member.
func (s *Sender) FetchMapFrom(ctx context.Context, address string) {
	s.fetchMap(ctx, getMapMethod, s.env.Peers.GetPeerAt(address), !s.env.Disk.IsStalled())
}

// fetchMap adopts a newer map of source. Without shouldStore, it does so only for routing.
func (s *Sender) fetchMap(ctx context.Context, method mapMethod, source *transport.Peer, shouldStore bool) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	view := s.env.View
	if !shouldStore {
		view = s.routingEnv.View
	}
	known := view.GetState().Map
	response, err := method.Call(callContext, source, &heartbeatpb.GetMapRequest{KnownEpoch: known.Epoch})
	if err != nil || response.Map == nil {
		return
	}
	if shouldStore {
		select {
		case s.mapSaveSlot <- struct{}{}:
			defer func() { <-s.mapSaveSlot }()
		case <-ctx.Done():
			return
		}
	}
	if current := view.GetState().Map; response.Map.Epoch <= current.Epoch || topology.CompareLineages(current.ClusterMap, response.Map) != 0 {
		return
	}
	next, err := topology.ApplyMapEdits(known.ClusterMap, response.Map, response.Edits)
	if err == nil && shouldStore {
		s.env.View.Observed.Observe(topology.DecodeCommitPosition(response.Position))
		err = s.saveMap(next, s.env.View.Observed.GetPosition())
	}
	if err != nil {
		s.env.OnFatal(err)
		return
	}
	indexed := known.IndexSuccessor(next)
	indexed.GetStripes() // Otherwise a commit would wait for the decoding.
	// A peer that learns of the new epoch from this node then gets a difference.
	s.maps.refreshMap()
	view.SetMap(indexed)
}
