package sequencer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// callTimeout bounds a call to the leader with all its retries. It spans several elections.
	callTimeout = 2 * time.Second
	// probeInterval is how long a call waits before the voters are asked who leads, and the period
	// at which they are asked again.
	probeInterval = 50 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
	retryDelay    = 25 * time.Millisecond
	// maxProbesPerSecond bounds how often all gateways together ask each voter.
	maxProbesPerSecond = 1000
)

// leadership is the newest leader that this node has heard of.
type leadership struct {
	id   topology.NodeID
	term uint64
	// hasFailed is set from the failure of a call until a voter names a leader.
	hasFailed bool
	// ctx ends when a later leader is known, which abandons the calls to a paused or cut-off one.
	ctx    context.Context
	cancel context.CancelFunc
}

// leaderTracker finds the leader by asking the voters, only while calls fail or are slow.
type leaderTracker struct {
	nodeID topology.NodeID
	peers  *topology.Peers
	view   *topology.View
	tasks  *lifetime.Group
	clock  clock.Clock
	clocks voterClocks
	outage outageDetector

	mutex      sync.Mutex
	current    leadership
	probedAt   time.Time
	waitReason string
}

func startLeaderTracker(env environment.Environment, tasks *lifetime.Group) *leaderTracker {
	t := &leaderTracker{nodeID: env.NodeID, peers: env.Peers, view: env.View, tasks: tasks, clock: env.Clock}
	t.clocks.startTime, t.clocks.startTimesMs, t.clocks.updated = time.Now(), map[topology.NodeID]int64{}, make(chan struct{})
	tasks.StartPeriodic(time.Second, t.pollClocks)
	return t
}

// getStallDuration must be called about once a second, to notice when log time stops.
func (t *leaderTracker) getStallDuration() time.Duration {
	return t.outage.getStallDuration(t.view.GetState().Watermarks.GetLogTimeMs(), time.Now())
}

func (t *leaderTracker) describeOutage(refusal *errcode.Error) error {
	duration := max(t.getStallDuration(), t.outage.getTimeoutDuration(time.Now()))
	refusal.IsLasting, refusal.IsRecent = duration >= lastingOutage, duration < errcode.MaxRecentOutage
	return refusal
}

func (t *leaderTracker) getLeadership() leadership {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current.ctx == nil {
		t.current.ctx, t.current.cancel = context.WithCancel(t.tasks.GetContext())
	}
	return t.current
}

// getCallerCount returns the number of nodes with which this one shares a limit on calls to the
// voters: the commit gateways, or all members if it is none of them.
func (t *leaderTracker) getCallerCount() int {
	clusterMap := t.view.GetState().Map
	if clusterMap.FindNode(t.nodeID).GetIsCommitGateway() {
		return clusterMap.GetCommitGatewayCount()
	}
	return len(clusterMap.Nodes)
}

func (t *leaderTracker) scaleInterval(interval time.Duration, maxCallsPerSecond int) time.Duration {
	return max(interval, time.Duration(t.getCallerCount())*time.Second/time.Duration(maxCallsPerSecond))
}

func (t *leaderTracker) probeVoters() {
	interval := t.scaleInterval(retryDelay, maxProbesPerSecond)
	t.mutex.Lock()
	isDue := time.Since(t.probedAt) >= interval
	if isDue {
		t.probedAt = time.Now()
	}
	t.mutex.Unlock()
	if !isDue {
		return
	}
	for _, voter := range t.view.GetState().Map.GetVoterIDs() {
		t.tasks.Start(func(ctx context.Context) { t.askVoter(ctx, voter) })
	}
}

// askVoter records and returns what a voter knows of the leader, or returns nil.
func (t *leaderTracker) askVoter(ctx context.Context, voter topology.NodeID) *sequencerpb.FindLeaderResponse {
	response := t.callVoter(ctx, voter)
	if response != nil {
		t.recordAnswer(response)
	}
	return response
}

// callVoter samples the wall clock of a voter and returns its answer, or returns nil.
func (t *leaderTracker) callVoter(ctx context.Context, voter topology.NodeID) *sequencerpb.FindLeaderResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	defer t.peers.GetPeer(voter).WatchSilence(ctx).Stop()
	requestTime := time.Now()
	response, err := findLeaderMethod.Call(ctx, t.peers.GetPeer(voter), &sequencerpb.FindLeaderRequest{})
	if err != nil {
		return nil
	}
	t.clocks.addSample(t.view.GetState().Map.GetVoterIDs(), voter, requestTime, response.WallTimeMs, t.clock.ReadInstant().GetUnixMilli())
	return response
}

func (t *leaderTracker) recordAnswer(response *sequencerpb.FindLeaderResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if response.WaitReason != "" {
		t.waitReason = response.WaitReason
	}
	if response.LeaderId == 0 || response.Term <= t.current.term && !t.current.hasFailed {
		return
	}
	// A confirmation must not abandon the other calls: under congestion, their resends would make more calls fail.
	if response.LeaderId != t.current.id || response.Term != t.current.term {
		if t.current.cancel != nil {
			t.current.cancel()
		}
		t.current = leadership{id: response.LeaderId, term: response.Term}
	}
	t.current.hasFailed, t.waitReason = false, ""
}

// recordFailure makes the next answer of any voter count, whatever its term.
func (t *leaderTracker) recordFailure(failed leadership) (waitReason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current.term == failed.term {
		t.current.hasFailed = true
	}
	return t.waitReason
}

// CallLeader runs call against the leader, and again after each leader change or transient
// failure, so call must be idempotent. If no attempt succeeds within a few seconds, the error is
// OutcomeUnknown when hasEffect is set and an attempt may have had an effect, and else a refusal.
func CallLeader[Response any](ctx context.Context, client *Client, hasEffect bool, call func(context.Context, *transport.Peer) (Response, error)) (Response, error) {
	tracker := client.leader
	startTime := time.Now()
	deadline := startTime.Add(computeCallTimeout(tracker.getStallDuration(), tracker.outage.getTimeoutDuration(startTime)))
	isUnknown := false
	for {
		leader := tracker.getLeadership()
		var response Response
		var err error = errcode.New(errcode.NotLeader, "no voter names a leader")
		if leader.id != 0 {
			response, err = attemptCall(ctx, tracker, leader, deadline, call)
		}
		if err == nil {
			tracker.outage.recordSuccess()
			return response, nil
		}
		code := errcode.From(err).Code
		isAmbiguous := isAmbiguousError(err)
		isUnknown = isUnknown || hasEffect && isAmbiguous
		isTransient := isAmbiguous || code == errcode.NotLeader || code == errcode.Unavailable || code == errcode.UnknownEndpoint
		if !isTransient && !isUnknown {
			return response, err
		}
		tracker.probeVoters()
		lifetime.Sleep(leader.ctx, retryDelay)
		if ctx.Err() == nil && tracker.tasks.GetContext().Err() == nil && time.Now().Before(deadline) {
			continue
		}
		if now := time.Now(); !now.Before(deadline) {
			tracker.outage.recordTimeout(startTime, now)
		}
		cause := errcode.From(err).Message
		if waitReason := tracker.recordFailure(leader); waitReason != "" {
			cause += "; " + waitReason
		}
		refusal := errcode.New(errcode.Unavailable, "this node cannot reach a leader with a majority: %s", cause)
		if isUnknown {
			refusal = errcode.New(errcode.OutcomeUnknown, "the leader did not confirm the proposal: %s", cause)
		} else if ctx.Err() != nil && isAmbiguous && tracker.peers.GetPeer(leader.id).IsHealthy() {
			refusal.Message = fmt.Sprintf("the request ended (%v) after a wait of %v for the leader, node %d", ctx.Err(), time.Since(startTime).Round(time.Millisecond), leader.id)
		} else if mismatch := tracker.peers.CheckReleases(tracker.view.GetState().Map.GetVoterIDs()); mismatch != nil {
			refusal.Message = mismatch.Error()
		}
		return response, tracker.describeOutage(refusal)
	}
}

// isAmbiguousError reports whether the call that failed with err may have had an effect.
func isAmbiguousError(err error) bool {
	code := errcode.From(err).Code
	return errors.Is(err, transport.ErrNoReply) || code == errcode.OutcomeUnknown || code == errcode.Internal
}

func attemptCall[Response any](ctx context.Context, tracker *leaderTracker, leader leadership, deadline time.Time, call func(context.Context, *transport.Peer) (Response, error)) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The watchdog goroutine exists only for calls that outlast probeInterval.
	watchdog := time.AfterFunc(probeInterval, func() {
		tracker.tasks.Start(func(context.Context) {
			for ctx.Err() == nil && time.Now().Before(deadline) {
				tracker.probeVoters()
				if !lifetime.Sleep(leader.ctx, probeInterval) {
					break
				}
			}
			cancel()
		})
	})
	defer watchdog.Stop()
	return call(ctx, tracker.peers.GetPeer(leader.id))
}
