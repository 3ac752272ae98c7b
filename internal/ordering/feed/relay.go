package feed

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// See journal/feed-stream.md for the measurements behind the intervals.
const (
	// A frame follows the previous one after commitInterval if it has a commit that is not deferred, after
	// progressInterval if either of them advances the version or a read waits, and otherwise after keepaliveInterval.
	commitInterval    = 20 * time.Millisecond
	progressInterval  = 50 * time.Millisecond
	keepaliveInterval = time.Second
	// commitInterval grows to subscriberInterval for each subscriber, up to progressInterval, which bounds a voter's packets.
	subscriberInterval = 2 * time.Millisecond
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

// outgoingFrame is the output of a relay. Its entries await compressEntries.
type outgoingFrame struct {
	nodeID topology.NodeID
	frame  *feedpb.Frame
}

// relay routes commits to subscribers, and decides when their frames are due. It is a state machine without
// I/O, clock or goroutine. It keeps no history: a subscription begins at the relay's version, and no frame is sent twice.
type relay struct {
	version     keyspace.Version
	subscribers map[topology.NodeID]*subscriber
	// totalCount counts the subscribers of all partitions of the voter.
	totalCount *atomic.Int64
	index      rangeIndex
	// finished has the frames that requests have caused.
	finished []outgoingFrame
	// slicer has the bundle of the commit that is being routed, and recipients has its subscribers.
	slicer     object.Slicer
	recipients []*subscriber
}

// subscriber is a relay's state of one subscription.
type subscriber struct {
	id, generation uint64
	routes         []*route
	needsBundles   bool

	// The pending frame has the uncompressed pendingEntries, and is complete from after through relay.version.
	after              keyspace.Version
	pendingEntries     []byte
	pendingCommitCount int
	// filterMask and sliceMask are 0 except while a commit is routed to this subscriber.
	filterMask uint64
	sliceMask  object.SliceMask

	frameTime, renewalTime time.Time
	// wasAdvancing is set if the last frame advanced the version.
	wasAdvancing   bool
	isEager        bool
	demand         Demand
	unrenewedBytes int
}

func newRelay(totalCount *atomic.Int64) *relay {
	return &relay{subscribers: map[topology.NodeID]*subscriber{}, totalCount: totalCount}
}

// handleRequest creates, changes or renews a subscription.
func (r *relay) handleRequest(request *feedpb.SubscribeRequest, now time.Time) {
	own := r.subscribers[request.NodeId]
	switch {
	case own != nil && own.id == request.SubscriptionId:
	case request.Generation == 0:
		r.finished = append(r.finished, outgoingFrame{request.NodeId, &feedpb.Frame{SubscriptionId: request.SubscriptionId, IsRejected: true}})
		return
	default:
		r.removeSubscriber(request.NodeId)
		own = &subscriber{id: request.SubscriptionId, after: r.version}
		r.subscribers[request.NodeId] = own
		r.totalCount.Add(1)
	}
	if request.Generation > own.generation {
		if own.after < r.version {
			r.finished = append(r.finished, outgoingFrame{request.NodeId, own.finishFrame(r.version, now)})
		}
		r.replaceFilters(own, request)
	}
	own.renewalTime, own.unrenewedBytes, own.demand = now, 0, Demand{request.MinAwaitedVersion, request.AwaitedVersion}
	own.isEager = request.IsEager || len(request.PromptRanges) > 0
}

// replaceFilters requires that the pending frame of s is empty. It makes that frame due, as a confirmation.
func (r *relay) replaceFilters(s *subscriber, request *feedpb.SubscribeRequest) {
	*s = subscriber{id: s.id, generation: request.Generation, routes: s.routes, needsBundles: request.NeedsBundles, after: s.after}
	for index := len(s.routes); index < len(request.Filters); index++ {
		s.routes = append(s.routes, &route{subscriber: s, filterMask: getFilterMask(index)})
	}
	for index, route := range s.routes {
		var filter *feedpb.Filter
		if index < len(request.Filters) {
			filter = request.Filters[index]
		}
		route.isDeferred = filter.GetIsDeferred()
		r.index.setRanges(route, topology.DecodeRangeSet(filter.GetRanges()))
	}
}

func (r *relay) removeSubscriber(id topology.NodeID) {
	if s := r.subscribers[id]; s != nil {
		for _, route := range s.routes {
			r.index.setRanges(route, nil)
		}
		delete(r.subscribers, id)
		r.totalCount.Add(-1)
	}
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
	for position, commit := range entry.commits {
		r.version = commit.Version
		r.addRecipients(r.index.fullRoutes, keyspace.FullRange, commit.Content)
		if r.index.rangeCount > 0 {
			spans := entry.getSpans()
			for spanIndex := spans.firstSpans[position]; spanIndex < spans.firstSpans[position+1]; spanIndex++ {
				span := spans.getSpan(int(spanIndex))
				for _, routes := range r.index.findSegments(span) {
					r.addRecipients(routes, span, commit.Content)
				}
			}
		}
		for _, s := range r.recipients {
			s.appendCommit(commit, &r.slicer)
		}
		r.recipients = slices.Delete(r.recipients, 0, len(r.recipients))
	}
	r.slicer.SetBundle(nil)
}

// addRecipients routes the current commit, whose bundle may write into span, to routes.
func (r *relay) addRecipients(routes []*route, span keyspace.Range, bundle []byte) {
	if len(routes) == 0 {
		return
	}
	if len(r.recipients) == 0 {
		r.slicer.SetBundle(bundle)
	}
	sliceMask := r.slicer.FindSlices(keyspace.RangeSet{span})
	for _, route := range routes {
		s := route.subscriber
		if s.filterMask == 0 {
			r.recipients = append(r.recipients, s)
		}
		if !route.isDeferred && s.filterMask&route.filterMask == 0 {
			s.pendingCommitCount++
		}
		s.filterMask, s.sliceMask = s.filterMask|route.filterMask, s.sliceMask|sliceMask
	}
}

// appendCommit adds commit, whose bundle slicer has, to the pending frame.
func (s *subscriber) appendCommit(commit Commit, slicer *object.Slicer) {
	if commit.Content = nil; s.needsBundles {
		if content := slicer.SelectSlices(s.sliceMask); len(s.pendingEntries)+len(content) <= maxAttachedBytes {
			commit.Content = content
		}
	}
	if s.pendingEntries == nil {
		s.pendingEntries = acquireEntryBuffer()
	}
	s.pendingEntries, s.filterMask, s.sliceMask = appendFrameEntry(s.pendingEntries, commit, s.filterMask), 0, 0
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
	s.after, s.pendingEntries, s.pendingCommitCount = after, nil, 0
}

// getFrameInterval returns the time from the last frame to the pending one of s.
func (r *relay) getFrameInterval(s *subscriber) time.Duration {
	isAdvancing, isAwaited := r.version > s.after, s.demand.MaxVersion > s.after
	switch {
	case isAdvancing && isAwaited && r.version >= s.demand.MinVersion,
		s.pendingCommitCount > 0 && s.isEager,
		s.pendingCommitCount >= fullFrameCommitCount || len(s.pendingEntries) >= fullFrameBytes:
		return 0
	case s.pendingCommitCount > 0:
		return min(max(commitInterval, time.Duration(r.totalCount.Load())*subscriberInterval), progressInterval)
	case isAdvancing || s.wasAdvancing || isAwaited:
		return progressInterval
	default:
		return keepaliveInterval
	}
}

// takeFrames returns the frames that are due, and the delay until the next one. It removes expired subscribers.
func (r *relay) takeFrames(now time.Time) (frames []outgoingFrame, nextDelay time.Duration) {
	frames, r.finished, nextDelay = r.finished, nil, keepaliveInterval
	for id, s := range r.subscribers {
		if now.Sub(s.renewalTime) > subscriptionTimeout || s.unrenewedBytes > maxUnrenewedBytes {
			r.removeSubscriber(id)
			continue
		}
		if now.Sub(s.frameTime) >= r.getFrameInterval(s)-timerSlack {
			frames = append(frames, outgoingFrame{id, s.finishFrame(r.version, now)})
		}
		nextDelay = min(nextDelay, r.getFrameInterval(s)-now.Sub(s.frameTime))
	}
	return frames, nextDelay
}

func (s *subscriber) finishFrame(through keyspace.Version, now time.Time) *feedpb.Frame {
	frame := &feedpb.Frame{SubscriptionId: s.id, Generation: s.generation, After: s.after, Through: through, Entries: s.pendingEntries}
	s.frameTime, s.wasAdvancing, s.unrenewedBytes = now, through > frame.After, s.unrenewedBytes+len(s.pendingEntries)
	s.beginFrame(through)
	return frame
}
