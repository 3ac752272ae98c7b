package feed

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const (
	// A read renews the subscription after renewalInterval, or after frames of renewalBytes. So a node that
	// stops reading stops receiving.
	renewalInterval = 900 * time.Millisecond
	renewalBytes    = maxUnrenewedBytes / 8
	// frameOverheadBytes is charged for each buffered frame besides its entries.
	frameOverheadBytes = 40
)

// cursor is the position of one reader of a subscription.
type cursor struct {
	isDeferred bool
	ranges     keyspace.RangeSet
	after      keyspace.Version
	readTime   time.Time
	// Its filter covers ranges from generation on, and so in the frames above start.
	generation uint64
	start      keyspace.Version
	// These are the demand of the last read.
	demand  Demand
	isEager bool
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

	// id changes with source, and generation with cursors and their ranges.
	id, generation uint64
	source         streamSource
	// cursors[i] is nil, or has the filter with index i.
	cursors []*cursor
	// confirmedGeneration is that of the last frame.
	confirmedGeneration uint64

	// While isConfirmed, frames cover (start, through] without a gap, and each ends above the previous one.
	isConfirmed    bool
	frames         []bufferedFrame
	start, through keyspace.Version
	windowBytes    int

	// filterInterval is the time after which unconfirmed filters are sent again. It grows, since they are large.
	filterInterval time.Duration
	// isIdle is set if the next frame may take keepaliveInterval.
	isIdle bool

	// These describe what the relay was last told.
	requestTime, filterTime time.Time
	isEager                 bool
	demand                  Demand
	unrenewedBytes          int
}

type bufferedFrame struct {
	through keyspace.Version
	// entries are uncompressed.
	entries []byte
}

func (f bufferedFrame) getByteCount() int { return frameOverheadBytes + len(f.entries) }

// restartStream discards the window, and takes an id that excludes the frames in transit.
func (s *subscription) restartStream() {
	*s = subscription{nodeID: s.nodeID, maxWindowBytes: s.maxWindowBytes, id: s.id + 1, generation: s.generation, source: s.source, cursors: s.cursors}
	for reader := range s.iterateCursors {
		reader.start = 0
	}
}

func (s *subscription) iterateCursors(yield func(*cursor) bool) {
	for _, reader := range s.cursors {
		if reader != nil && !yield(reader) {
			return
		}
	}
}

// updateFilters gives own the filter ranges, and removes the expired cursors. The window stays valid for all but the added keys.
func (s *subscription) updateFilters(own *cursor, ranges keyspace.RangeSet, now time.Time) {
	isChanged := false
	for index, other := range s.cursors {
		if other != nil && now.Sub(other.readTime) > subscriptionTimeout {
			s.cursors[index], isChanged = nil, true
		}
	}
	isNew := !slices.Contains(s.cursors, own)
	if freeIndex := slices.Index(s.cursors, nil); isNew && freeIndex >= 0 {
		s.cursors[freeIndex] = own
	} else if isNew {
		s.cursors = append(s.cursors, own)
	}
	if isChanged || isNew || !own.ranges.IsEqual(ranges) {
		s.generation, s.filterInterval = s.generation+1, 0
		if isNew || len(ranges.Subtract(own.ranges)) > 0 {
			own.generation, own.start = s.generation, s.through
		}
	}
	own.ranges = ranges
}

// moveCursor records a read, and returns the request to send to the relay of source, or nil.
func (s *subscription) moveCursor(own *cursor, read Request, source streamSource, now time.Time) *feedpb.SubscribeRequest {
	if source != s.source {
		s.source = source
		s.restartStream()
	}
	own.after, own.readTime, own.demand, own.isEager = read.After, now, read.Demand, read.IsEager
	s.updateFilters(own, read.Ranges, now)
	s.trimWindow()

	needsFilters := s.confirmedGeneration != s.generation && now.Sub(s.filterTime) >= s.filterInterval
	// The relay sends every version of the last demand at once.
	hasNewDemand := read.Demand.MaxVersion > max(s.through, read.After) && read.Demand.Merge(s.demand) != s.demand
	if !needsFilters && !hasNewDemand && now.Sub(s.requestTime) < renewalInterval && s.unrenewedBytes < renewalBytes && (s.isEager || !read.IsEager) {
		return nil
	}
	s.requestTime, s.unrenewedBytes, s.demand, s.isEager = now, 0, Demand{}, false
	for reader := range s.iterateCursors {
		s.demand, s.isEager = s.demand.Merge(reader.demand), s.isEager || reader.isEager
	}
	request := &feedpb.SubscribeRequest{NodeId: s.nodeID, SubscriptionId: s.id, MinAwaitedVersion: s.demand.MinVersion, AwaitedVersion: s.demand.MaxVersion, IsEager: s.isEager}
	if needsFilters {
		s.filterTime, s.filterInterval = now, min(max(progressInterval, 4*s.filterInterval), renewalInterval)
		s.setFilters(request)
	}
	return request
}

func (s *subscription) setFilters(request *feedpb.SubscribeRequest) {
	request.Generation = s.generation
	for _, reader := range s.cursors {
		filter := &feedpb.Filter{}
		if request.Filters = append(request.Filters, filter); reader != nil {
			filter.Ranges, filter.IsDeferred = topology.EncodeRangeSet(reader.ranges), reader.isDeferred
			// A replica reads the bundle cache of its own node directly.
			request.NeedsBundles = request.NeedsBundles || reader.isDeferred || s.source.relayID != s.nodeID
		}
	}
}

// receiveFrame reports whether frame is intact and belongs to the subscription. After a gap, the window begins at frame.
func (s *subscription) receiveFrame(frame *feedpb.Frame) bool {
	if frame.SubscriptionId != s.id {
		return false
	}
	if frame.IsRejected {
		s.restartStream()
		return true
	}
	entries, err := decompressEntries(frame.Entries)
	if err != nil {
		return false
	}
	if !s.isConfirmed || frame.After > s.through {
		s.frames, s.windowBytes, s.start, s.through = nil, 0, frame.After, frame.After
	}
	s.isConfirmed, s.confirmedGeneration, s.isIdle = true, frame.Generation, frame.Through == frame.After
	if frame.Through > s.through {
		added := bufferedFrame{frame.Through, entries}
		s.frames, s.through = append(s.frames, added), frame.Through
		s.windowBytes, s.unrenewedBytes = s.windowBytes+added.getByteCount(), s.unrenewedBytes+added.getByteCount()
		for reader := range s.iterateCursors {
			if frame.Generation < reader.generation {
				reader.start = frame.Through
			}
		}
		s.trimWindow()
	}
	return true
}

// trimWindow drops the frames that every reader has passed, and the oldest ones above maxWindowBytes.
func (s *subscription) trimWindow() {
	passedVersion := s.through
	for reader := range s.iterateCursors {
		passedVersion = min(passedVersion, reader.after)
	}
	for len(s.frames) > 0 && (s.frames[0].through <= passedVersion || s.windowBytes > s.maxWindowBytes) {
		s.start, s.windowBytes = s.frames[0].through, s.windowBytes-s.frames[0].getByteCount()
		s.frames[0], s.frames = bufferedFrame{}, s.frames[1:]
	}
}

// hasGap reports whether the stream will never deliver some commits that own needs.
func (s *subscription) hasGap(own *cursor) bool {
	return own.after < max(s.start, own.start) || !slices.Contains(s.cursors, own)
}

// selectFrames returns the frames that continue from own, through the one that reaches maxBytes.
func (s *subscription) selectFrames(own *cursor, maxBytes int) frameSelection {
	if s.hasGap(own) {
		return frameSelection{after: own.after}
	}
	selection := frameSelection{after: own.after, filterMask: getFilterMask(slices.Index(s.cursors, own))}
	first := sort.Search(len(s.frames), func(index int) bool { return s.frames[index].through > own.after })
	for _, frame := range s.frames[first:] {
		selection.frames = append(selection.frames, frame)
		if maxBytes -= frame.getByteCount(); maxBytes <= 0 {
			break
		}
	}
	return selection
}

// frameSelection is an encoded page. It is immutable, so a reader decodes it without a lock.
type frameSelection struct {
	frames     []bufferedFrame
	after      keyspace.Version
	filterMask uint64
}

// decodePage does not verify Content.
func (f frameSelection) decodePage() (Page, error) {
	var buffer [fullFrameCommitCount]Commit
	commits, through := buffer[:0], f.after
	for _, frame := range f.frames {
		reader := codec.NewReader(frame.entries)
		for len(reader.GetRemaining()) > 0 {
			if commit, filterMask := readFrameEntry(&reader); commit.Version > through && filterMask&f.filterMask != 0 {
				commits = append(commits, commit)
			}
		}
		if err := reader.Err(); err != nil {
			return Page{}, fmt.Errorf("feed frame through version %d: %w", frame.through, err)
		}
		through = frame.through
	}
	return Page{Commits: append([]Commit(nil), commits...), Through: through}, nil
}
