package feed

import (
	"slices"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const (
	// A read renews the subscription after renewalInterval, or after frames of renewalBytes. So a node that
	// stops reading stops receiving.
	renewalInterval = 900 * time.Millisecond
	renewalBytes    = maxUnrenewedBytes / 8
)

// cursor is the position of one reader of a subscription.
type cursor struct {
	isDeferred bool
	ranges     keyspace.RangeSet
	after      keyspace.Version
	readTime   time.Time
	// These are the demand of the last read.
	awaitedVersion keyspace.Version
	promptRanges   keyspace.RangeSet
}

// streamSource identifies where frames come from. Frames of different sources never share a window.
type streamSource struct {
	relayID topology.NodeID
	// historyID changes with each forced recovery.
	historyID uint64
}

// subscription is a node's side of the stream: its readers, and a window of received frames. It is a state
// machine without I/O, clock or goroutine.
type subscription struct {
	nodeID         topology.NodeID
	maxWindowBytes int

	// id changes with source, with cursors and with their ranges. The filter of cursors[i] has index i.
	id      uint64
	source  streamSource
	cursors []*cursor

	// While isConfirmed, frames cover (start, through] without a gap, and each ends above the previous one.
	isConfirmed    bool
	frames         []bufferedFrame
	start, through keyspace.Version
	windowBytes    int

	// isIdle is set if the next frame may take keepaliveInterval.
	isIdle bool

	// These describe what the relay was last told.
	requestTime    time.Time
	awaitedVersion keyspace.Version
	promptRanges   keyspace.RangeSet
	unrenewedBytes int
}

type bufferedFrame struct {
	*feedpb.Frame
	byteCount int
}

// restartStream discards the window, and takes an id that excludes the frames in transit.
func (s *subscription) restartStream() {
	*s = subscription{nodeID: s.nodeID, maxWindowBytes: s.maxWindowBytes, id: s.id + 1, source: s.source, cursors: s.cursors}
}

// moveCursor records a read, and returns the request to send to the relay of source, or nil.
func (s *subscription) moveCursor(own *cursor, read Request, source streamSource, now time.Time) *feedpb.SubscribeRequest {
	isChanged := source != s.source || !slices.Equal(own.ranges, read.Ranges)
	s.source, own.ranges, own.after, own.readTime = source, read.Ranges, read.After, now
	own.awaitedVersion, own.promptRanges = read.AwaitedVersion, read.PromptRanges
	if !slices.Contains(s.cursors, own) {
		s.cursors, isChanged = append(s.cursors, own), true
	}
	cursorCount := len(s.cursors)
	s.cursors = slices.DeleteFunc(s.cursors, func(other *cursor) bool { return now.Sub(other.readTime) > subscriptionTimeout })
	if isChanged || len(s.cursors) < cursorCount {
		s.restartStream()
	}
	s.trimWindow()

	interval := renewalInterval
	if !s.isConfirmed {
		interval = progressInterval
	}
	isDue := now.Sub(s.requestTime) >= interval || s.unrenewedBytes >= renewalBytes ||
		read.AwaitedVersion > max(s.through, read.After, s.awaitedVersion) || len(read.PromptRanges.Subtract(s.promptRanges)) > 0
	if !isDue {
		return nil
	}
	s.requestTime, s.unrenewedBytes, s.awaitedVersion, s.promptRanges = now, 0, 0, nil
	for _, reader := range s.cursors {
		s.awaitedVersion, s.promptRanges = max(s.awaitedVersion, reader.awaitedVersion), s.promptRanges.Union(reader.promptRanges)
	}
	return s.buildRequest()
}

func (s *subscription) buildRequest() *feedpb.SubscribeRequest {
	request := &feedpb.SubscribeRequest{NodeId: s.nodeID, SubscriptionId: s.id, AwaitedVersion: s.awaitedVersion, PromptRanges: topology.EncodeRangeSet(s.promptRanges)}
	if s.isConfirmed {
		return request
	}
	for _, reader := range s.cursors {
		request.Filters = append(request.Filters, &feedpb.Filter{Ranges: topology.EncodeRangeSet(reader.ranges), IsDeferred: reader.isDeferred})
		// A replica reads the bundle cache of its own node directly.
		request.NeedsBundles = request.NeedsBundles || reader.isDeferred || s.source.relayID != s.nodeID
	}
	return request
}

// receiveFrame reports whether frame belongs to the subscription. After a gap, the window begins at frame.
func (s *subscription) receiveFrame(frame *feedpb.Frame) bool {
	if frame.SubscriptionId != s.id {
		return false
	}
	if frame.IsRejected {
		s.restartStream()
		return true
	}
	if !s.isConfirmed || frame.After > s.through {
		s.frames, s.windowBytes, s.start, s.through = nil, 0, frame.After, frame.After
	}
	s.isConfirmed, s.isIdle = true, frame.Through == frame.After
	if frame.Through > s.through {
		byteCount := frame.SizeVT()
		s.frames, s.through = append(s.frames, bufferedFrame{frame, byteCount}), frame.Through
		s.windowBytes, s.unrenewedBytes = s.windowBytes+byteCount, s.unrenewedBytes+byteCount
		s.trimWindow()
	}
	return true
}

// trimWindow drops the frames that every reader has passed, and the oldest ones above maxWindowBytes.
func (s *subscription) trimWindow() {
	passedVersion := s.through
	for _, reader := range s.cursors {
		passedVersion = min(passedVersion, reader.after)
	}
	for len(s.frames) > 0 && (s.frames[0].Through <= passedVersion || s.windowBytes > s.maxWindowBytes) {
		s.start, s.windowBytes = s.frames[0].Through, s.windowBytes-s.frames[0].byteCount
		s.frames[0], s.frames = bufferedFrame{}, s.frames[1:]
	}
}

// hasGap reports whether the stream will never deliver some commits that own needs.
func (s *subscription) hasGap(own *cursor) bool {
	return own.after < s.start || !slices.Contains(s.cursors, own)
}

// selectFrames returns the frames that continue from own, through the one that reaches maxBytes.
func (s *subscription) selectFrames(own *cursor, maxBytes int) frameSelection {
	if s.hasGap(own) {
		return frameSelection{after: own.after}
	}
	selection := frameSelection{after: own.after, filterMask: getFilterMask(slices.Index(s.cursors, own))}
	first := sort.Search(len(s.frames), func(index int) bool { return s.frames[index].Through > own.after })
	for _, frame := range s.frames[first:] {
		selection.frames = append(selection.frames, frame.Frame)
		if maxBytes -= frame.byteCount; maxBytes <= 0 {
			break
		}
	}
	return selection
}

// frameSelection is an encoded page. It is immutable, so a reader decodes it without a lock.
type frameSelection struct {
	frames     []*feedpb.Frame
	after      keyspace.Version
	filterMask uint64
}

// decodePage does not verify Content.
func (f frameSelection) decodePage() (Page, error) {
	page := Page{Through: f.after}
	for _, frame := range f.frames {
		commits, err := decodeCommits(frame.Commits, frame.Bundles)
		if err != nil {
			return Page{}, err
		}
		matches := commits[:0]
		for index, commit := range commits {
			if commit.Version > page.Through && (index >= len(frame.FilterMasks) || frame.FilterMasks[index]&f.filterMask != 0) {
				matches = append(matches, commit)
			}
		}
		if page.Through = frame.Through; len(page.Commits) == 0 {
			page.Commits = matches
		} else {
			page.Commits = append(page.Commits, matches...)
		}
	}
	return page, nil
}
