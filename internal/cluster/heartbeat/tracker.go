package heartbeat

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// silenceLimit is how long a node may be silent before it counts as down.
	silenceLimit = 2 * time.Second
	// lastingSilence is the silence of half of the members after which CheckMajority sets IsLasting.
	lastingSilence = 4 * time.Second
	// livenessCacheDuration bounds how often the reports of all nodes are walked.
	livenessCacheDuration = 25 * time.Millisecond
	majorityProofDuration = silenceLimit / 4
)

var (
	beatMethod      = transport.NewMethod[heartbeatpb.BeatRequest, heartbeatpb.BeatResponse]("heartbeat.Beat", transport.LaneCommit)
	getLogMapMethod = transport.NewMethod[heartbeatpb.GetMapRequest, heartbeatpb.GetMapResponse]("heartbeat.GetLogMap", transport.LaneRead)
	getMapMethod    = transport.NewMethod[heartbeatpb.GetMapRequest, heartbeatpb.GetMapResponse]("heartbeat.GetMap", transport.LaneRead)
)

// ReplicatedState is the voter's copy of the state that heartbeats distribute.
type ReplicatedState interface {
	GetMap() *topologypb.ClusterMap
	GetWatermarks() *topologypb.Watermarks
}

// Log is the voter's part in consensus.
type Log interface {
	IsLeader() bool
	GetCommitPosition() (term, index uint64)
}

// GetAppliedPosition returns the position of what state has applied from log.
func GetAppliedPosition(state ReplicatedState, log Log) topology.CommitPosition {
	position := topology.CommitPosition{Version: state.GetWatermarks().Version, MapEpoch: state.GetMap().Epoch}
	position.Term, position.LogIndex = log.GetCommitPosition()
	return position
}

// Observation is what a voter knows about one member.
type Observation struct {
	// Report is the latest one, or nil.
	Report *topologypb.NodeReport
	// HeldRanges replaces Report.HeldRanges.
	HeldRanges keyspace.RangeSet
	// Silence is the time since that report, or else since the voter learned of the member, without OwnDelay.
	Silence time.Duration
	// OwnDelay is the part of that time in which the voter could not have received a report.
	OwnDelay time.Duration
	// ArrivalVersion is the version that the voter had applied when Report arrived.
	ArrivalVersion uint64
	// SlowEvidence is nil unless the member is marked as slow.
	SlowEvidence *outlier.Evidence
	// IsUndialable means that the member reports, and that Silence comes from the failures of ProbeMembers.
	IsUndialable bool
	// IsCatchingUp means that the member has returned from an absence, and still lacks commits.
	IsCatchingUp bool
	// IsGaining means that it is catching up, and that its lag has recently been the lowest since its return.
	IsGaining bool
	// Uptime is the time for which the voter has had reports of the member's current process.
	Uptime time.Duration
}

// IsUp reports whether the member has reported recently.
func (o Observation) IsUp() bool { return o.Report != nil && o.Silence+o.OwnDelay < silenceLimit }

// IsUndecided reports whether only the voter's own delay keeps the member from being up. It is not down either.
func (o Observation) IsUndecided() bool {
	return o.Report != nil && !o.IsUp() && o.Silence < silenceLimit
}

type lastBeat struct {
	report         *topologypb.NodeReport
	at             time.Time
	arrivalVersion uint64
	ranges         reportedRanges
	// startTime is the arrival of the first report with the incarnation of report.
	startTime    time.Time
	isCatchingUp bool
	// ownDelay is the total of the voter's delayMeter at the arrival.
	ownDelay time.Duration
	// lowestLag is that of the replica since it has been catching up, and lowestLagTime when it was reported.
	lowestLag     uint64
	lowestLagTime time.Time
}

// majorityProof says that a majority of the members of clusterMap counts as up until endTime, even without a further report.
type majorityProof struct {
	clusterMap *topologypb.ClusterMap
	endTime    time.Time
}

// Tracker is a voter's side of the heartbeats.
type Tracker struct {
	env   environment.Environment
	state ReplicatedState
	log   Log
	maps  *mapServer

	// majority lets commits pass CheckMajority without the mutex.
	majority atomic.Pointer[majorityProof]

	mutex     sync.Mutex
	ownDelay  delayMeter
	beats     map[topology.NodeID]lastBeat
	primary   primaryPolicy
	reference referenceLoad
	// probeFailures has each member's consecutive failures in ProbeMembers.
	probeFailures map[topology.NodeID]failureSpan
	// The liveness of the members, as of countedAt.
	countedAt            time.Time
	downNodes            []topology.NodeID
	catchingUpNodes      []topology.NodeID
	fullNodes            map[topology.NodeID]uint32
	memoryLimits         topology.MemoryLimits
	upCount, memberCount int
	// undialableCount is included in upCount.
	undialableCount int
	// lastingDownCount is the number of members that have not reported for lastingSilence, and
	// prolongedDownCount for errcode.MaxRecentOutage.
	lastingDownCount, prolongedDownCount int

	// verdict is a copy of the leader's on a follower.
	verdict atomic.Pointer[outlier.Verdict]
	// verdictMutex serializes updateVerdict, and guards verdictTime.
	verdictMutex sync.Mutex
	verdictTime  time.Time
}

// NewTracker registers the voter's heartbeat calls.
func NewTracker(env environment.Environment, state ReplicatedState, log Log) *Tracker {
	tracker := &Tracker{env: env, state: state, log: log, beats: map[topology.NodeID]lastBeat{}}
	tracker.verdict.Store(&outlier.Verdict{})
	tracker.maps = serveMaps(env.Server, getLogMapMethod, state.GetMap, func() topology.CommitPosition { return GetAppliedPosition(state, log) }, tracker.listReportedEpochs)
	beatMethod.Handle(env.Server, tracker.receiveBeat)
	return tracker
}

func (t *Tracker) receiveBeat(_ context.Context, request *heartbeatpb.BeatRequest) (*heartbeatpb.BeatResponse, error) {
	response := &heartbeatpb.BeatResponse{MapEpoch: t.maps.refreshMap().Epoch, IsLeader: t.log.IsLeader()}
	if watermarks := t.state.GetWatermarks(); watermarks.LogIndex > request.LogIndex {
		response.Watermarks = watermarks
	}
	response.Position = GetAppliedPosition(t.state, t.log).Encode()
	report := request.Report.CloneVT()
	if report == nil {
		return nil, errcode.New(errcode.InvalidArgument, "the heartbeat has no report")
	}
	response.NeedsRanges = !t.recordReport(report, request.Ranges, response.Position.GetVersion())
	t.mutex.Lock()
	if response.IsLeader {
		t.countLiveness()
		response.DownNodes, response.FullNodes, response.PrimaryId = t.downNodes, t.fullNodes, t.choosePrimary()
		response.CatchingUpNodes = t.catchingUpNodes
		response.ReferenceLoad = t.reference.exchangeLoad(report.NodeId, request.ProtectedLoad, time.Now())
		response.SmallestVoter, response.SmallestStorageNode = encodeMemoryLimit(t.memoryLimits.Voter), encodeMemoryLimit(t.memoryLimits.StorageNode)
	}
	t.mutex.Unlock()
	if t.updateVerdict(); response.IsLeader {
		response.SlowNodes = t.verdict.Load().SlowNodes
	}
	return response, nil
}

// recordReport returns false, and ignores report, if the base of update is unknown. The work on the ranges does not hold the mutex.
func (t *Tracker) recordReport(report *topologypb.NodeReport, update *heartbeatpb.RangesUpdate, arrivalVersion uint64) (hasBase bool) {
	t.mutex.Lock()
	now := time.Now()
	previous, beat := t.beats[report.NodeId], lastBeat{report: report, at: now, arrivalVersion: arrivalVersion, startTime: now, ownDelay: t.ownDelay.getTotal(now)}
	t.mutex.Unlock()
	if beat.ranges, hasBase = previous.ranges.applyUpdate(update); !hasBase {
		return false
	}
	report.Shards, report.JournalGapRanges = cmp.Or(report.Shards, previous.report.GetShards()), topology.EncodeRangeSet(beat.ranges.journalGaps)
	if previous.report != nil && previous.report.Incarnation == report.Incarnation {
		beat.startTime = previous.startTime
	}
	beat.isCatchingUp = beat.checkCatchingUp(previous, t.env.View.GetState().Map)
	beat.trackLowestLag(previous)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.beats[report.NodeId].at.After(now) || t.beats[report.NodeId].report == nil {
		t.beats[report.NodeId] = beat
	}
	return true
}

// listReportedEpochs returns the map epochs of the members' last reports.
func (t *Tracker) listReportedEpochs() map[uint64]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	epochs := map[uint64]bool{}
	for _, beat := range t.beats {
		epochs[beat.report.GetMapEpoch()] = true
	}
	return epochs
}

// observeMember requires the mutex.
func (t *Tracker) observeMember(id topology.NodeID, now time.Time) Observation {
	beat, isKnown := t.beats[id]
	if !isKnown {
		beat.at, beat.ownDelay = now, t.ownDelay.getTotal(now)
		t.beats[id] = beat
	}
	observation := Observation{Report: beat.report, HeldRanges: beat.ranges.held, ArrivalVersion: beat.arrivalVersion, SlowEvidence: t.verdict.Load().FindEvidence(id)}
	observation.OwnDelay = max(0, min(t.ownDelay.getTotal(now)-beat.ownDelay, now.Sub(beat.at)))
	observation.Silence = now.Sub(beat.at) - observation.OwnDelay
	if beat.report != nil {
		observation.Uptime, observation.IsCatchingUp = now.Sub(beat.startTime), beat.isCatchingUp
		observation.IsGaining = beat.isCatchingUp && now.Sub(beat.lowestLagTime) < maxStagnation
	}
	if span := t.probeFailures[id]; span.count >= maxProbeFailureCount {
		observation.IsUndialable = observation.IsUp()
		observation.Silence = max(observation.Silence, now.Sub(span.startTime))
	}
	return observation
}

// countLiveness requires the mutex.
func (t *Tracker) countLiveness() {
	now := time.Now()
	if now.Sub(t.countedAt) < livenessCacheDuration {
		return
	}
	clusterMap, recentCount := t.state.GetMap(), 0
	members := clusterMap.Nodes
	if !t.env.View.GetState().Map.FindNode(t.env.NodeID).GetIsVoter() {
		// No node reports to a former voter, so that silence must not count after its next promotion.
		maps.DeleteFunc(t.beats, func(_ topology.NodeID, beat lastBeat) bool { return now.Sub(beat.at) >= silenceLimit/2 })
	}
	t.countedAt, t.downNodes, t.upCount, t.memberCount = now, nil, 0, len(members)
	t.fullNodes, t.undialableCount, t.lastingDownCount, t.prolongedDownCount = map[topology.NodeID]uint32{}, 0, 0, 0
	t.memoryLimits, t.catchingUpNodes = t.findMemoryLimits(members), nil
	var lossyIDs []topology.NodeID
	for _, member := range members {
		if observation := t.observeMember(member.Id, now); observation.IsUp() {
			if observation.Silence+observation.OwnDelay < silenceLimit-majorityProofDuration {
				recentCount++
			}
			if t.upCount++; observation.IsCatchingUp && len(t.catchingUpNodes) < len(members)/2 {
				t.catchingUpNodes = append(t.catchingUpNodes, member.Id)
			}
			if observation.Report.LosesLargePackets {
				lossyIDs = append(lossyIDs, member.Id)
			}
			usage := vfs.DiskUsage{AvailBytes: observation.Report.DiskFreeBytes, TotalBytes: observation.Report.DiskTotalBytes}
			if level := disk.GetSpaceLevel(usage); level != disk.SpaceAvailable {
				t.fullNodes[member.Id] = uint32(level)
			}
		} else if observation.Silence >= silenceLimit {
			t.downNodes = append(t.downNodes, member.Id)
			// It is on this side of any partition.
			if observation.IsUndialable {
				t.upCount++
				t.undialableCount++
			} else if silence := observation.Silence + observation.OwnDelay; silence >= lastingSilence {
				if t.lastingDownCount++; silence >= errcode.MaxRecentOutage {
					t.prolongedDownCount++
				}
			}
		}
	}
	t.excludeLossyNodes(lossyIDs)
	if 2*recentCount > len(members) {
		t.majority.Store(&majorityProof{clusterMap, now.Add(majorityProofDuration)})
	}
}

// CheckMajority returns Unavailable unless a majority of all members has reported recently. The voter's own delay excuses no member here.
func (t *Tracker) CheckMajority() error {
	if proof := t.majority.Load(); proof != nil && proof.clusterMap == t.state.GetMap() && time.Now().Before(proof.endTime) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countLiveness()
	if 2*t.upCount <= t.memberCount {
		refusal := errcode.New(errcode.Unavailable, "only %d of %d nodes have reported in the last %v, and commits need a majority", t.upCount, t.memberCount, silenceLimit)
		refusal.IsLasting, refusal.IsRecent = 2*t.lastingDownCount >= t.memberCount, 2*t.prolongedDownCount < t.memberCount
		return refusal
	}
	return nil
}

// ObserveMembers returns an Observation for each member of clusterMap, and forgets retired ids.
func (t *Tracker) ObserveMembers(clusterMap *topologypb.ClusterMap) map[topology.NodeID]Observation {
	observations := make(map[topology.NodeID]Observation, len(clusterMap.Nodes))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, member := range clusterMap.Nodes {
		observations[member.Id] = t.observeMember(member.Id, now)
	}
	maps.DeleteFunc(t.beats, func(id topology.NodeID, _ lastBeat) bool {
		_, isMember := observations[id]
		return !isMember && id < clusterMap.NextNodeId
	})
	return observations
}
