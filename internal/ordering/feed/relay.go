package feed

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// See journal/feed-stream.md for the measurements behind the intervals.
const (
	// A frame follows the previous one after commitInterval if it has a commit that is not deferred, after
	// progressInterval if either of them advances the version, and otherwise after keepaliveInterval.
	commitInterval    = 20 * time.Millisecond
	progressInterval  = 50 * time.Millisecond
	keepaliveInterval = time.Second
	// A frame leaves up to timerSlack early, so that frames share wakeups.
	timerSlack = 2 * time.Millisecond
	// A frame is due at once with fullFrameCommitCount commits that are not deferred, or with fullFrameBytes.
	fullFrameCommitCount = 32
	fullFrameBytes       = 256 << 10
	// A subscription ends after subscriptionTimeout or maxUnrenewedBytes without a renewal.
	subscriptionTimeout = 4 * time.Second
	maxUnrenewedBytes   = 8 << 20
)

// decidedEntry is the input of a relay: the commits of one log entry.
type decidedEntry struct {
	// commits is not empty. Their Content is not verified.
	commits  []Commit
	getSpans func() entrySpans
}

// outgoingFrame is the output of a relay.
type outgoingFrame struct {
	nodeID topology.NodeID
	frame  *feedpb.Frame
}

// relay routes commits to subscribers, and decides when their frames are due. It is a state machine without
// I/O, clock or goroutine. It keeps no history: a subscription begins at the relay's version, and no frame is sent twice.
type relay struct {
	version     keyspace.Version
	subscribers map[topology.NodeID]*subscriber
	// index is nil after a change of subscribers.
	index      *rangeIndex
	rejections []outgoingFrame
}

// subscriber is a relay's state of one subscription.
type subscriber struct {
	routes       []*route
	needsBundles bool
	// hasAllKeys is set if a filter that is not deferred covers all keys. Every read of such a node needs every commit.
	hasAllKeys bool

	// pending is the next frame. It is complete through relay.version.
	pending                          *feedpb.Frame
	pendingBytes, pendingCommitCount int
	// lastCommitVersion is that of the last commit in pending, or 0.
	lastCommitVersion keyspace.Version
	// pendingSpans cover the writes of pending into filters that are not deferred. isPrompted is set if one overlaps promptRanges.
	pendingSpans []keyspace.Range
	isPrompted   bool

	frameTime, renewalTime time.Time
	// wasAdvancing is set if the last frame advanced the version.
	wasAdvancing   bool
	promptRanges   keyspace.RangeSet
	awaitedVersion keyspace.Version
	unrenewedBytes int
}

func newRelay() *relay { return &relay{subscribers: map[topology.NodeID]*subscriber{}} }

// handleRequest creates, renews or cancels a subscription.
func (r *relay) handleRequest(request *feedpb.SubscribeRequest, now time.Time) {
	own := r.subscribers[request.NodeId]
	switch {
	case request.SubscriptionId == 0:
		r.removeSubscriber(request.NodeId)
		return
	case own != nil && own.pending.SubscriptionId == request.SubscriptionId:
	case len(request.Filters) == 0:
		r.rejections = append(r.rejections, outgoingFrame{request.NodeId, &feedpb.Frame{SubscriptionId: request.SubscriptionId, IsRejected: true}})
		return
	default:
		own = newSubscriber(request, r.version)
		r.subscribers[request.NodeId], r.index = own, nil
	}
	own.renewalTime, own.unrenewedBytes, own.awaitedVersion = now, 0, request.AwaitedVersion
	own.promptRanges = topology.DecodeRangeSet(request.PromptRanges)
	own.isPrompted = slices.ContainsFunc(own.pendingSpans, own.promptRanges.Overlaps)
}

func newSubscriber(request *feedpb.SubscribeRequest, version keyspace.Version) *subscriber {
	s := &subscriber{needsBundles: request.NeedsBundles, pending: &feedpb.Frame{SubscriptionId: request.SubscriptionId, After: version}}
	for index, filter := range request.Filters {
		ranges := topology.DecodeRangeSet(filter.Ranges)
		s.routes = append(s.routes, &route{subscriber: s, ranges: ranges, filterMask: getFilterMask(index), isDeferred: filter.IsDeferred})
		s.hasAllKeys = s.hasAllKeys || !filter.IsDeferred && ranges.Covers(keyspace.FullRange)
	}
	return s
}

func (r *relay) removeSubscriber(id topology.NodeID) {
	delete(r.subscribers, id)
	r.index = nil
}

func (r *relay) needsBundles() bool {
	for _, s := range r.subscribers {
		if s.needsBundles {
			return true
		}
	}
	return false
}

// routeEntry adds the commits of entry to the pending frames. No commit lies between r.version and them.
func (r *relay) routeEntry(entry decidedEntry) {
	if r.index == nil {
		var routes []*route
		for _, s := range r.subscribers {
			routes = append(routes, s.routes...)
		}
		r.index = newRangeIndex(routes)
	}
	for position, commit := range entry.commits {
		r.version = commit.Version
		deliverCommit(commit, keyspace.FullRange, r.index.fullRoutes)
		if len(r.index.segments) == 0 {
			continue
		}
		spans := entry.getSpans()
		for spanIndex := spans.firstSpans[position]; spanIndex < spans.firstSpans[position+1]; spanIndex++ {
			span := spans.getSpan(int(spanIndex))
			for _, routes := range r.index.findSegments(span) {
				deliverCommit(commit, span, routes)
			}
		}
	}
}

// deliverCommit adds commit, which may write into span, to the frames of routes.
func deliverCommit(commit Commit, span keyspace.Range, routes []*route) {
	for _, route := range routes {
		s := route.subscriber
		if s.lastCommitVersion != commit.Version {
			s.appendCommit(commit)
		}
		mask := &s.pending.FilterMasks[len(s.pending.FilterMasks)-1]
		if *mask&route.filterMask == 0 && !route.isDeferred {
			s.pendingCommitCount++
		}
		if *mask |= route.filterMask; !route.isDeferred {
			s.pendingSpans, s.isPrompted = append(s.pendingSpans, span), s.isPrompted || s.promptRanges.Overlaps(span)
		}
	}
}

func (s *subscriber) appendCommit(commit Commit) {
	frame := s.pending
	frame.Commits, frame.FilterMasks = appendCommit(frame.Commits, commit), append(frame.FilterMasks, 0)
	s.lastCommitVersion, s.pendingBytes = commit.Version, s.pendingBytes+minCommitBytes
	if s.needsBundles {
		if s.pendingBytes+len(commit.Content) > maxAttachedBytes {
			commit.Content = nil
		}
		frame.Bundles, s.pendingBytes = append(frame.Bundles, commit.Content), s.pendingBytes+len(commit.Content)
	}
}

// advanceTo records that no commit lies in (r.version, version].
func (r *relay) advanceTo(version keyspace.Version) { r.version = version }

// skipTo continues at version without the commits before it. Each subscriber sees a gap.
func (r *relay) skipTo(version keyspace.Version) {
	r.version = version
	for _, s := range r.subscribers {
		s.beginFrame(version)
	}
}

func (s *subscriber) beginFrame(after keyspace.Version) {
	s.pending = &feedpb.Frame{SubscriptionId: s.pending.SubscriptionId, After: after}
	s.pendingBytes, s.pendingCommitCount, s.lastCommitVersion, s.pendingSpans, s.isPrompted = 0, 0, 0, nil, false
}

// getFrameInterval returns the time from the last frame to the pending one, which ends at version.
func (s *subscriber) getFrameInterval(version keyspace.Version) time.Duration {
	isAdvancing := version > s.pending.After
	switch {
	case isAdvancing && s.awaitedVersion > s.pending.After,
		s.isPrompted || s.pendingCommitCount > 0 && s.hasAllKeys,
		s.pendingCommitCount >= fullFrameCommitCount || s.pendingBytes >= fullFrameBytes:
		return 0
	case s.pendingCommitCount > 0:
		return commitInterval
	case isAdvancing || s.wasAdvancing:
		return progressInterval
	default:
		return keepaliveInterval
	}
}

// takeFrames returns the frames that are due, and the delay until the next one. It removes expired subscribers.
func (r *relay) takeFrames(now time.Time) (frames []outgoingFrame, nextDelay time.Duration) {
	frames, r.rejections, nextDelay = r.rejections, nil, keepaliveInterval
	for id, s := range r.subscribers {
		if now.Sub(s.renewalTime) > subscriptionTimeout || s.unrenewedBytes > maxUnrenewedBytes {
			r.removeSubscriber(id)
			continue
		}
		if now.Sub(s.frameTime) >= s.getFrameInterval(r.version)-timerSlack {
			frames = append(frames, outgoingFrame{id, s.finishFrame(r.version, now)})
		}
		nextDelay = min(nextDelay, s.getFrameInterval(r.version)-now.Sub(s.frameTime))
	}
	return frames, nextDelay
}

func (s *subscriber) finishFrame(through keyspace.Version, now time.Time) *feedpb.Frame {
	frame := s.pending
	frame.Through = through
	s.frameTime, s.wasAdvancing, s.unrenewedBytes = now, through > frame.After, s.unrenewedBytes+s.pendingBytes
	s.beginFrame(through)
	return frame
}
