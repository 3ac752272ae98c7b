package feed

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

const (
	// A relay is silent after awaitedTimeout without a frame if a read waits, and otherwise when its next frame is
	// overdue by overdueTimeout.
	awaitedTimeout = 2 * progressInterval
	overdueTimeout = 200 * time.Millisecond
	// A timeout causes fetches, and often a new subscription, which congested voters answer late again. So after
	// timeoutBurstCount timeouts, a reader's further ones are timeoutSpacing apart.
	timeoutBurstCount = 4
	timeoutSpacing    = 400 * time.Millisecond
	// maxHedgeCount bounds the fetches of one demand. A stall of the log makes every demand for a future version late.
	maxHedgeCount = 2
	// maxWindowBytes bounds the frames that a node retains for its slowest reader.
	maxWindowBytes = 32 << 20
)

// Demand spans the versions for which reads wait. They may not be decided yet. It is zero if none waits.
type Demand struct{ MinVersion, MaxVersion keyspace.Version }

// Merge returns the demand of the reads of both.
func (d Demand) Merge(other Demand) Demand {
	return Demand{min(cmp.Or(d.MinVersion, other.MinVersion), cmp.Or(other.MinVersion, d.MinVersion)), max(d.MaxVersion, other.MaxVersion)}
}

// Request asks for the commits above After that write into Ranges.
type Request struct {
	Ranges keyspace.RangeSet
	After  keyspace.Version
	Demand Demand
	// IsEager asks for each commit in Ranges without delay, although nothing waits for it yet.
	IsEager bool
	// A wait for frames continues until they reach minThrough, or for awaitedTimeout.
	minThrough keyspace.Version
}

func (r Request) isAwaiting() bool { return r.Demand.MaxVersion > r.After }

// streamResult is the outcome of a read of the stream.
type streamResult int

const (
	// resultFailure means that the relay is silent or behind, or that the context has ended.
	resultFailure streamResult = iota
	// resultGap means that the stream begins above Request.After.
	resultGap
	resultPage
)

// reader is a cursor with the state of its wait.
type reader struct {
	cursor
	// frameDeadline is the deadline of the frame that closes awaitedFrame.
	awaitedFrame  chan struct{}
	frameDeadline time.Time
	// nextTimeoutTime is the earliest frameDeadline of a relay that is not yet silent.
	nextTimeoutTime time.Time
}

func (r *reader) recordTimeout(now time.Time) {
	r.nextTimeoutTime = now.Add(max(r.nextTimeoutTime.Sub(now), -(timeoutBurstCount-1)*timeoutSpacing) + timeoutSpacing)
}

// Client drives the subscription of a node. The shard replica reads it with ReadPage, and other readers through a Tail.
type Client struct {
	env           environment.Environment
	fetcher       fetcher
	demandHedges  hedge.Hedger
	tryGetBundles BundleSource
	// isCatchingUp is set while the replica is too far behind to use the stream. It belongs to the caller of ReadPage.
	isCatchingUp bool

	// mutex guards the fields below, and every cursor.
	mutex         sync.Mutex
	subscription  subscription
	replicaReader reader
	// frameArrived is closed by the next frame. It is nil while no reader waits.
	frameArrived chan struct{}
	// isSilent is set from a timeout until the next frame.
	isSilent bool
}

// NewClient returns the only Client of the node of env.
func NewClient(env environment.Environment, tryGetBundles BundleSource) *Client {
	c := &Client{
		env: env, fetcher: fetcher{env: env, substitutionLimiter: rate.NewLimiter(rate.Every(substitutionSpacing), substitutionBurstCount)}, tryGetBundles: tryGetBundles,
		// The random id excludes the frames for an earlier process. Its increments cannot reach 0.
		subscription: subscription{nodeID: env.NodeID, id: rand.Uint64() >> 1, maxWindowBytes: heapsize.LimitCacheBytes(maxWindowBytes)},
	}
	frameMethod.HandleInOrder(env.Server, c.handleFrame)
	return c
}

func (c *Client) handleFrame(frame *feedpb.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.subscription.receiveFrame(frame) {
		return
	}
	if frame.Through > frame.After {
		c.env.View.Observed.Observe(topology.CommitPosition{Version: frame.Through, Term: frame.Term, LogIndex: frame.LogIndex})
	}
	c.announceFrame()
}

// announceFrame ends every wait and its deadline. It requires the mutex.
func (c *Client) announceFrame() {
	if c.isSilent = false; c.frameArrived != nil {
		close(c.frameArrived)
		c.frameArrived = nil
	}
}

// ReadPage returns the next page from the stream, or else from a voter. It waits for a frame, so in an idle
// cluster it returns an empty page about once a second. Calls must not overlap.
//
// If the voters have dropped commits above request.After, it returns JournalTruncated with an OldestVersion
// after which a read works.
func (c *Client) ReadPage(ctx context.Context, request Request) (page Page, err error) {
	result, watermarks := resultGap, c.env.View.GetState().Watermarks
	// Below FeedFloor the window may name reclaimed bundles, and only a voter reports the truncation.
	if !c.isCatchingUp && request.After >= watermarks.FeedFloor {
		if page, result = c.readStreamOrHedge(ctx, request); result == resultPage {
			return page, nil
		}
	}
	if ctx.Err() != nil {
		return Page{}, ctx.Err()
	}
	page, err = c.fetcher.fetchPage(ctx, request, result == resultFailure)
	c.isCatchingUp = max(page.Through, request.After) < watermarks.Version
	return c.finishPage(page, request), err
}

// readStreamOrHedge is readStream for the replica. While a read awaits a version that a remote relay is late to send,
// it also fetches from the other voters. That changes no subscription, so a short stall costs one round trip.
func (c *Client) readStreamOrHedge(ctx context.Context, request Request) (Page, streamResult) {
	var voters []topology.NodeID
	if state := c.env.View.GetState(); request.isAwaiting() && !c.hasFrameAbove(request.After) {
		if relayID := c.fetcher.chooseRelay(state); relayID != c.env.NodeID {
			voters = slices.DeleteFunc(c.fetcher.orderVoters(state), func(id topology.NodeID) bool { return id == relayID })
		}
	}
	if len(voters) == 0 {
		return c.readStream(ctx, &c.replicaReader, request, maxAttachedBytes)
	}
	type answer struct {
		page   Page
		result streamResult
	}
	first, _ := hedge.Run(ctx, &c.demandHedges, 1+min(len(voters), maxHedgeCount), 0, func(ctx context.Context, index int) (answer, error) {
		if index == 0 {
			// The frames of a relay that lags would otherwise cancel each hedge.
			request := request
			request.minThrough = request.Demand.MinVersion
			page, result := c.readStream(ctx, &c.replicaReader, request, maxAttachedBytes)
			return answer{page, result}, ctx.Err()
		}
		fetched, err := c.fetcher.askVoter(ctx, voters[index-1], request, request.Demand.MinVersion)
		if fetched.err != nil {
			return answer{result: resultGap}, nil
		}
		return answer{c.finishPage(fetched.page, request), resultPage}, err
	})
	return first.page, first.result
}

func (c *Client) hasFrameAbove(version keyspace.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.subscription.through > version
}

// finishPage verifies the contents of page, and removes the commits that a forced recovery has discarded.
func (c *Client) finishPage(page Page, request Request) Page {
	openContents(page.Commits, request.Ranges)
	if clusterMap := c.env.View.GetState().Map.ClusterMap; request.After < topology.GetLastRetainedVersion(clusterMap) {
		// A node with an older map cannot fetch the bundles of these commits, and reads again.
		page.Commits = slices.DeleteFunc(page.Commits, func(commit Commit) bool { return topology.IsCommitDiscarded(clusterMap, commit.Version) })
	}
	return page
}

// readStream returns the buffered frames above request.After, or else waits for one frame.
func (c *Client) readStream(ctx context.Context, own *reader, request Request, maxBytes int) (Page, streamResult) {
	state := c.env.View.GetState()
	source := streamSource{relayID: c.fetcher.chooseRelay(state), historyID: state.Map.GetIndexDropID()}
	c.mutex.Lock()
	c.updateSubscription(own, request, source)
	stream := &c.subscription
	isReceiving := stream.through > request.After || c.waitForFrame(ctx, own, request)
	for startTime := time.Now(); isReceiving && stream.through < request.minThrough && stream.isConfirmed && !stream.hasGap(&own.cursor) && time.Since(startTime) < awaitedTimeout; {
		isReceiving = c.waitForFrame(ctx, own, request)
	}
	selection, hasGap := stream.selectFrames(&own.cursor, maxBytes), stream.hasGap(&own.cursor)
	isRelayBehind := stream.isConfirmed && stream.through <= request.After && request.After < state.Watermarks.Version
	c.mutex.Unlock()

	page, err := selection.decodePage()
	switch {
	case !isReceiving || isRelayBehind || err != nil:
		return Page{}, resultFailure
	case hasGap:
		return Page{}, resultGap
	default:
		return c.finishPage(page, request), resultPage
	}
}

// updateSubscription requires the mutex, which keeps the requests in order. A lost request ends in a timeout.
func (c *Client) updateSubscription(own *reader, read Request, source streamSource) {
	if source != c.subscription.source {
		// The silence of the previous relay says nothing about this one.
		c.announceFrame()
	}
	if request := c.subscription.moveCursor(&own.cursor, read, source, time.Now()); request != nil {
		_ = subscribeMethod.Send(c.env.Peers.GetPeer(source.relayID), request)
	}
}

// waitForFrame releases the mutex while it waits. It returns false if the relay is silent or ctx has ended.
func (c *Client) waitForFrame(ctx context.Context, own *reader, request Request) bool {
	if c.frameArrived == nil {
		c.frameArrived = make(chan struct{})
	}
	// An idle relay that stops looks the same as one that runs, until a heartbeat reports a newer version.
	state, stream := c.env.View.GetState(), &c.subscription
	var viewChanged <-chan struct{}
	if stream.isIdle = stream.isIdle && state.Watermarks.GetVersion() <= stream.through; stream.isIdle {
		viewChanged = state.Superseded
	}
	timeout := c.getFrameTimeout(own, request)
	if !c.isSilent {
		timeout = max(timeout, time.Until(own.nextTimeoutTime))
	}
	// A repeated wait for the same frame must not postpone its deadline.
	if deadline := time.Now().Add(timeout); own.awaitedFrame != c.frameArrived || deadline.Before(own.frameDeadline) {
		own.awaitedFrame, own.frameDeadline = c.frameArrived, deadline
	}
	timer := time.NewTimer(time.Until(own.frameDeadline))
	defer timer.Stop()
	c.mutex.Unlock()
	hasViewChanged := false
	select {
	case <-own.awaitedFrame:
	case <-timer.C:
	case <-ctx.Done():
	case <-viewChanged:
		hasViewChanged = true
	}
	c.mutex.Lock()
	if hasViewChanged && own.awaitedFrame == c.frameArrived {
		return c.waitForFrame(ctx, own, request)
	}
	if own.awaitedFrame == c.frameArrived && !time.Now().Before(own.frameDeadline) {
		if !c.isSilent {
			own.recordTimeout(time.Now())
		}
		c.isSilent, own.awaitedFrame = true, nil
		return false
	}
	return ctx.Err() == nil
}

func (c *Client) getFrameTimeout(own *reader, request Request) time.Duration {
	switch {
	case c.isSilent && request.isAwaiting():
		// The fetch waits for that version, so it needs no pause.
		return 0
	case c.isSilent && own.isDeferred:
		return progressInterval
	case request.isAwaiting():
		return awaitedTimeout
	case c.subscription.isIdle:
		return keepaliveInterval + overdueTimeout
	default:
		return progressInterval + overdueTimeout
	}
}
