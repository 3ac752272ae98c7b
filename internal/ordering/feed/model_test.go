package feed

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const modelRelayCount, modelNodeCount, modelReaderCount = 2, 2, 3

type modelReader struct {
	stream *subscription
	cursor cursor
	ranges keyspace.RangeSet
	after  keyspace.Version
	// filter and readTime are those of the last read. The filter has gained no key since widenedGeneration.
	filter            keyspace.RangeSet
	readTime          time.Time
	widenedGeneration uint64
	// maxGapEnd is the last version that frames may have covered without some key of filter.
	maxGapEnd keyspace.Version
}

// streamModel connects relays and subscriptions by a network that loses, repeats and reorders messages.
type streamModel struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Time

	server    *Server
	log       testLog
	writeKeys map[keyspace.Version][]string
	bundles   map[keyspace.Version][]byte
	relays    [modelRelayCount]*relay
	streams   [modelNodeCount]*subscription
	sources   [modelNodeCount]streamSource
	readers   []*modelReader
	// deliveries are the messages in transit.
	deliveries []func()
	// streamedCommitCount counts the commits that readers took from frames, and partialCount the usable ones without some slice.
	streamedCommitCount, partialCount int
}

func newStreamModel(t *testing.T, seed uint64) *streamModel {
	m := &streamModel{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0),
		server: NewServer(), log: testLog{}, writeKeys: map[keyspace.Version][]string{}, bundles: map[keyspace.Version][]byte{},
	}
	for index := range m.relays {
		m.relays[index] = newRelay(new(atomic.Int64))
	}
	for id := range m.streams {
		m.streams[id] = &subscription{nodeID: topology.NodeID(id), id: 1, maxWindowBytes: 100 << m.random.IntN(9)}
		for index := range modelReaderCount {
			m.readers = append(m.readers, &modelReader{stream: m.streams[id], cursor: cursor{isDeferred: index > 0}, ranges: m.drawRanges()})
		}
	}
	return m
}

func (m *streamModel) drawKey() string {
	key := make([]byte, 1+m.random.IntN(3))
	for index := range key {
		key[index] = "ab/"[m.random.IntN(3)]
	}
	return string(key)
}

func (m *streamModel) drawRanges() keyspace.RangeSet {
	if m.random.IntN(8) == 0 {
		return keyspace.NewRangeSet(keyspace.FullRange)
	}
	return keyspace.NewRangeSet(keyspace.NewPrefixRange(m.drawKey()), keyspace.Range{Start: m.drawKey(), End: m.drawKey()})
}

func (m *streamModel) publishCommit() {
	keys, version := []string{m.drawKey(), m.drawKey()}, m.server.version+1
	if m.random.IntN(20) == 0 {
		version += 5
	}
	slices.Sort(keys)
	m.writeKeys[version] = slices.Compact(keys)
	// The two slices meet anywhere between their keys, as with the map of any gateway.
	var bundleSlices []object.Slice
	boundary := min(max(m.drawKey(), keys[0]+"\x00"), slices.Max(keys))
	for index, key := range m.writeKeys[version] {
		bundleSlices = append(bundleSlices, object.Slice{Limits: keyspace.Range{Start: key, End: key + "\x00"}, Mutations: []object.Mutation{{Key: key, Descriptor: []byte{byte(version)}}}})
		if index == 1 && m.random.IntN(4) == 0 {
			bundleSlices[0].Limits.End, bundleSlices[1].Limits.Start = boundary, boundary
		}
	}
	m.bundles[version] = object.AppendSlicedBundle(nil, bundleSlices, nil)
	m.log.publishBundle(m.server, version, object.HashBundle(m.bundles[version]), m.writeKeys[version])
}

// checkContent requires that a commit with Content has each of its writes in ranges.
func (m *streamModel) checkContent(commit Commit, ranges keyspace.RangeSet) {
	if commit.Bundle.Batch.BatchID != commit.Version {
		m.t.Fatalf("seed %d: commit %+v names the bundle of another version", m.seed, commit)
	}
	if commit.Content == nil {
		return
	}
	mutations, _, err := object.DecodeBundle(nil, commit.Content)
	for _, key := range m.writeKeys[commit.Version] {
		if slices.ContainsFunc(mutations, func(mutation object.Mutation) bool {
			return mutation.Key == key && mutation.Descriptor[0] == byte(commit.Version)
		}) {
			continue
		}
		if m.partialCount++; err != nil || ranges.Contains(key) {
			m.t.Fatalf("seed %d: commit %d for %v has %v and error %v, expected key %q", m.seed, commit.Version, ranges, mutations, err, key)
		}
	}
}

// advanceRelay routes or skips one entry, and reports whether there was one.
func (m *streamModel) advanceRelay(r *relay, isSkipped bool) bool {
	batches := m.server.batches[findFirstAbove(m.server.batches, r.version):]
	if len(batches) == 0 {
		return false
	}
	if entry, _ := batches[0].getDecidedEntry(); isSkipped {
		r.skipTo(batches[0].getLastVersion())
	} else {
		// The push may have lacked any slice.
		var slicer object.Slicer
		slicer.SetBundle(m.bundles[entry.commits[0].Version])
		entry.commits[0].Content = slicer.SelectSlices(object.SliceMask(min(m.random.IntN(12), 3)))
		r.routeEntry(entry)
	}
	return true
}

func (m *streamModel) sendFrames(r *relay) {
	frames, nextDelay := r.takeFrames(m.now)
	if nextDelay <= 0 {
		m.t.Fatalf("seed %d: nextDelay is %v, expected a positive value", m.seed, nextDelay)
	}
	for _, outgoing := range frames {
		compressEntries(outgoing.frame)
		m.deliveries = append(m.deliveries, func() { m.deliverFrame(m.streams[outgoing.nodeID], outgoing.frame) })
	}
}

func (m *streamModel) deliverFrame(stream *subscription, frame *feedpb.Frame) {
	if !stream.receiveFrame(frame) {
		return
	}
	for _, reader := range m.readers {
		if reader.stream == stream && frame.Generation < reader.widenedGeneration {
			reader.maxGapEnd = max(reader.maxGapEnd, frame.Through)
		}
	}
}

// recordFilter follows moveCursor. Only a new, expired or wider filter may miss commits of the window.
func (m *streamModel) recordFilter(reader *modelReader, wasRegistered bool) {
	if !wasRegistered && m.now.Sub(reader.readTime) <= subscriptionTimeout {
		m.t.Fatalf("seed %d: a cursor was removed %v after its read", m.seed, m.now.Sub(reader.readTime))
	}
	if !wasRegistered || !reader.filter.CoversSet(reader.ranges) {
		reader.widenedGeneration, reader.maxGapEnd = reader.stream.generation, reader.stream.through
	}
	reader.filter, reader.readTime = reader.ranges, m.now
	if reader.cursor.start > reader.maxGapEnd {
		m.t.Fatalf("seed %d: a cursor has a gap through version %d, expected at most %d", m.seed, reader.cursor.start, reader.maxGapEnd)
	}
}

func (m *streamModel) sendRequest(relayID topology.NodeID, request *feedpb.SubscribeRequest) {
	m.deliveries = append(m.deliveries, func() { m.relays[relayID].handleRequest(request, m.now) })
}

// readPage checks one page against the log. Other steps run between the two halves of a read, as while a Client waits.
func (m *streamModel) readPage(reader *modelReader, stepCount int) {
	read, source := Request{Ranges: reader.ranges, After: reader.after}, m.sources[reader.stream.nodeID]
	if !reader.cursor.isDeferred {
		read.Demand = newDemand((m.server.version + m.random.Uint64N(3)) * m.random.Uint64N(2))
	}
	wasRegistered := slices.Contains(reader.stream.cursors, &reader.cursor)
	if request := reader.stream.moveCursor(&reader.cursor, read, source, m.now); request != nil {
		m.sendRequest(source.relayID, request)
	}
	m.recordFilter(reader, wasRegistered)
	for range stepCount {
		m.runStep(reader)
	}
	page, err := reader.stream.selectFrames(&reader.cursor, m.random.IntN(300<<(m.seed%2))).decodePage()
	if err != nil || page.Through < read.After || page.Through > m.server.version {
		m.t.Fatalf("seed %d: the page after %d ends at %d with error %v", m.seed, read.After, page.Through, err)
	}
	commits := page.Commits
	openContents(commits, read.Ranges)
	for version := read.After + 1; version <= page.Through; version++ {
		if len(commits) > 0 && commits[0].Version == version {
			m.checkContent(commits[0], read.Ranges)
			commits = commits[1:]
		} else if slices.ContainsFunc(m.writeKeys[version], read.Ranges.Contains) {
			m.t.Fatalf("seed %d: page (%d, %d] of %v lacks commit %d", m.seed, read.After, page.Through, read.Ranges, version)
		}
	}
	if len(commits) > 0 {
		m.t.Fatalf("seed %d: page (%d, %d] has repeated, unordered or excess commits %v", m.seed, read.After, page.Through, commits)
	}
	reader.after, m.streamedCommitCount = page.Through, m.streamedCommitCount+len(page.Commits)
}

// runStep runs one random action that does not involve waitingReader.
func (m *streamModel) runStep(waitingReader *modelReader) {
	relayIndex, reader := m.random.IntN(modelRelayCount), m.readers[m.random.IntN(len(m.readers))]
	switch action := m.random.IntN(100); {
	case action < 8:
		m.publishCommit()
	case action < 30:
		m.advanceRelay(m.relays[relayIndex], m.random.IntN(30) == 0)
	case action < 42:
		m.now = m.now.Add(time.Duration(m.random.Int64N(int64(progressInterval))))
		m.sendFrames(m.relays[relayIndex])
	case action < 78:
		m.deliverMessage(m.random.IntN(20))
	case reader == waitingReader:
	case action < 94 && waitingReader == nil:
		m.readPage(reader, m.random.IntN(4))
	case action < 94:
		m.readPage(reader, 0)
	case action < 98:
		// Another source fills a gap.
		reader.after = max(reader.after, reader.stream.start, reader.cursor.start)
	default:
		m.injectFault(relayIndex, reader)
	}
}

// deliverMessage loses the next message if fault is 0, repeats it if fault is 1, and delays it if fault is 2.
func (m *streamModel) deliverMessage(fault int) {
	if len(m.deliveries) == 0 {
		return
	}
	deliver := m.deliveries[0]
	if m.deliveries = m.deliveries[1:]; fault == 1 || fault == 2 {
		m.deliveries = append(m.deliveries, deliver)
	}
	if fault != 0 && fault != 2 {
		deliver()
	}
}

func (m *streamModel) injectFault(relayIndex int, reader *modelReader) {
	switch m.random.IntN(5) {
	case 0:
		reader.ranges = m.drawRanges()
	case 1:
		reader.after = m.random.Uint64N(m.server.version + 1)
	case 2:
		m.sources[reader.stream.nodeID].relayID = topology.NodeID(relayIndex)
	case 3:
		m.relays[relayIndex] = newRelay(new(atomic.Int64))
		m.relays[relayIndex].skipTo(m.server.version - m.random.Uint64N(min(m.server.version, 4)+1))
	default:
		m.now = m.now.Add(subscriptionTimeout)
	}
}

// checkConvergence ends all faults, and requires that the stream alone then keeps every reader current.
func (m *streamModel) checkConvergence() {
	const healingRoundCount, roundCount = 6, 9
	for _, stream := range m.streams {
		// The stream alone suffices only if one frame fits in the window.
		stream.maxWindowBytes = max(stream.maxWindowBytes, 200)
	}
	for round := range roundCount {
		m.now = m.now.Add(keepaliveInterval)
		m.publishCommit()
		for _, r := range m.relays {
			for m.advanceRelay(r, false) {
			}
			m.sendFrames(r)
		}
		for _, reader := range m.readers {
			for len(m.deliveries) > 0 {
				m.deliverMessage(-1)
			}
			if round < healingRoundCount {
				reader.after = m.server.version
			}
			if m.readPage(reader, 0); reader.after != m.server.version {
				m.t.Fatalf("seed %d: in round %d a reader is at version %d, expected %d", m.seed, round, reader.after, m.server.version)
			}
		}
	}
}

func TestStreamOmitsNoCommitAndConvergesAfterFaults(t *testing.T) {
	const seedCount, stepCount = 500, 1000
	streamedCommitCount, partialCount := 0, 0
	for seed := range uint64(seedCount) {
		m := newStreamModel(t, seed)
		for range stepCount {
			m.runStep(nil)
		}
		streamedCommitCount, partialCount = streamedCommitCount+m.streamedCommitCount, partialCount+m.partialCount
		m.checkConvergence()
	}
	if expected := streamedCommitCount / 4; partialCount < expected {
		t.Errorf("%d commits were usable without some slice, expected at least %d", partialCount, expected)
	}
	if expected := 20 * seedCount; streamedCommitCount < expected {
		t.Errorf("frames delivered %d commits during faults, expected at least %d", streamedCommitCount, expected)
	}
}
