package sequencer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/recency"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// ConfirmationLifetime is how long a node serves versions that it knows without reaching a majority of
	// the voters. A forced recovery waits this long, so that no node serves a dropped commit after it.
	ConfirmationLifetime = 5 * time.Second
	// maxLogTimeAge is how old the log time that GetLogTime returns may be.
	maxLogTimeAge = time.Second
	// maxProposedBytes bounds the batches in flight from all gateways together, beyond one from each.
	// The backlog of an outage would otherwise delay a new leader's heartbeats until it is deposed.
	maxProposedBytes = 4 << 20
)

// Client is any node's side of the sequencer.
type Client struct {
	// On a commit gateway, RecentWrites covers every version that a read round has returned.
	RecentWrites recency.Table

	nodeID      topology.NodeID
	clock       clock.Clock
	leader      *leaderTracker
	leaderClock leaderClock
	tasks       *lifetime.Group
	rounds      pacing.Queue[*sequencerpb.FolderRequest, roundResult]
	// proposedBytes is charged each batch's size times the number of gateways.
	proposedBytes     *semaphore.Weighted
	isAwaitingSummary atomic.Bool
	// witnessLatencies maps the id of a voter to a *hedge.Latency.
	witnessLatencies sync.Map
	// RestoreFenceEpoch is the epoch of a map that has the restore fences of every version known to the Client.
	RestoreFenceEpoch atomic.Uint64
	// QuotaVersion is the last change of a quota, at or above that of every version known to the Client.
	QuotaVersion atomic.Uint64

	mutex sync.Mutex
	// version and logTimeMs are the newest values that a leader has confirmed. They are as old as confirmedAt.
	version   keyspace.Version
	logTimeMs uint64
	// heardAt is the time of the latest reply with a position.
	heardAt clock.Instant
	// lastGapEnd covers every version gap below version.
	lastGapEnd keyspace.Version
	// confirmedAt is the start of the latest call that a majority of the voters has confirmed.
	confirmedAt clock.Instant
}

// NewClient returns a Client for the node of env.
func NewClient(env environment.Environment) *Client {
	tasks := lifetime.NewGroup()
	leader := startLeaderTracker(env, tasks)
	tasks.StartPeriodic(time.Second, func(context.Context) { leader.getStallDuration() })
	return &Client{
		nodeID: env.NodeID, clock: env.Clock, leader: leader, tasks: tasks,
		rounds: pacing.Queue[*sequencerpb.FolderRequest, roundResult]{Slots: make(chan struct{}, maxRunningRounds), EarlyInterval: roundInterval / 4}, proposedBytes: semaphore.NewWeighted(maxProposedBytes),
	}
}

// Close ends all calls.
func (c *Client) Close() { c.tasks.Stop() }

// ApplyCommand appends an idempotent command to the log, and returns the certifier's refusal if any.
func (c *Client) ApplyCommand(ctx context.Context, command *certifierpb.Command) error {
	return c.proposeCommand(ctx, command, func() error { return nil })
}

// ApplyCommandUnlessCanceled is like ApplyCommand, but the end of ctx only prevents further attempts. The
// attempt in flight is awaited.
func (c *Client) ApplyCommandUnlessCanceled(ctx context.Context, command *certifierpb.Command) error {
	return c.proposeCommand(context.WithoutCancel(ctx), command, ctx.Err)
}

// proposeCommand skips each attempt for which checkAttempt returns an error.
func (c *Client) proposeCommand(ctx context.Context, command *certifierpb.Command, checkAttempt func() error) error {
	request := &sequencerpb.ProposeRequest{Body: certifier.EncodeCommand(command)}
	_, err := CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*sequencerpb.ProposeResponse, error) {
		if err := checkAttempt(); err != nil {
			return nil, err
		}
		return commandMethod.Call(ctx, peer, request)
	})
	return err
}

// LookupOutcome returns the decision of id as of a moment after the call began.
func (c *Client) LookupOutcome(ctx context.Context, id certifier.TransactionID) (certifier.Outcome, error) {
	response, err := CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*sequencerpb.Outcome, error) {
		return lookupMethod.Call(ctx, peer, &sequencerpb.LookupRequest{Snapshot: id.Snapshot, Hash: id.Hash[:]})
	})
	if err != nil {
		return certifier.Outcome{}, err
	}
	return decodeOutcome(response), nil
}

// GetKnownVersion returns a version that is certainly committed, without a call.
func (c *Client) GetKnownVersion() keyspace.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.version, c.leader.view.GetState().Watermarks.Version)
}

// IsVersionConfirmed reports whether version is known to be committed after the last version gap, and this
// node has reached a majority of the voters within ConfirmationLifetime.
func (c *Client) IsVersionConfirmed(version keyspace.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	marks := c.leader.view.GetState().Watermarks
	if mayBeForeign(version, max(c.lastGapEnd, marks.LastGapEnd)) {
		return false
	}
	return version <= max(c.version, marks.Version) && c.clock.GetAge(c.confirmedAt) < ConfirmationLifetime
}

// GetLogTime returns a log time that a leader confirmed within the last second.
func (c *Client) GetLogTime(ctx context.Context) (time.Duration, error) {
	c.mutex.Lock()
	isStale := c.clock.GetAge(c.confirmedAt) > maxLogTimeAge
	c.mutex.Unlock()
	if isStale {
		if _, err := c.ReadVersion(ctx); err != nil {
			return 0, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.logTimeMs) * time.Millisecond, nil
}

// getSummaryAfter asks for no summary on other nodes than commit gateways, whose number would multiply the leader's bytes.
func (c *Client) getSummaryAfter() keyspace.Version {
	if !c.isCommitGateway() {
		return 0
	}
	through, _ := c.RecentWrites.GetThrough()
	return through
}

func (c *Client) isCommitGateway() bool {
	return c.leader.view.GetState().Map.FindNode(c.nodeID).GetIsCommitGateway()
}

// ScaleInterval returns the spacing of one gateway's calls to the leader: interval, or more if all
// gateways together would then exceed maxCallsPerSecond. See journal/fleet.md.
func (c *Client) ScaleInterval(interval time.Duration, maxCallsPerSecond int) time.Duration {
	return c.leader.scaleInterval(interval, maxCallsPerSecond)
}

// GetSpacing returns this node's spacing of batches with the base interval.
func (c *Client) GetSpacing(interval time.Duration) pacing.Spacing {
	return pacing.Spacing{Interval: interval, SavesCPU: c.leader.view.GetState().PrimaryID == c.nodeID}
}

// hasFrequentRounds reports whether a read round is running, or began within the last two round intervals.
func (c *Client) hasFrequentRounds() bool {
	return len(c.rounds.Slots) > 0 || time.Since(c.rounds.GetLatestStartTime()) < 2*c.getRoundInterval()
}

func (c *Client) applySummary(position *sequencerpb.Position) {
	if c.isCommitGateway() {
		c.RecentWrites.ApplySummary(recency.Summary{
			After: position.GetSummaryAfter(), Through: position.GetVersion(), LastGapEnd: position.GetLastGapEnd(),
			Seed: recency.Seed(position.GetSummarySeed()), Entries: position.GetSummary(),
		})
	}
}

// recordPosition takes the start of the call, or the zero value if position does not confirm the leadership since then.
func (c *Client) recordPosition(position *sequencerpb.Position, startedAt clock.Instant) {
	c.leaderClock.addSample(position.GetLeaderTime())
	c.leader.view.Observed.Observe(topology.CommitPosition{Version: position.GetVersion(), Term: position.GetCommitTerm(), LogIndex: position.GetCommitIndex()})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startedAt.IsAfter(c.confirmedAt) {
		c.confirmedAt = startedAt
	}
	c.QuotaVersion.Store(max(c.QuotaVersion.Load(), position.GetQuotaVersion()))
	c.RestoreFenceEpoch.Store(max(c.RestoreFenceEpoch.Load(), position.GetRestoreFenceEpoch()))
	c.version, c.lastGapEnd = max(c.version, position.GetVersion()), max(c.lastGapEnd, position.GetLastGapEnd())
	c.logTimeMs = max(c.logTimeMs, position.GetLogTimeMs())
	c.heardAt = c.clock.ReadInstant()
}
