package feed

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/ordering/recency"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxCachedEntryBytes bounds the log entries kept in memory, with their spans and summaries. Older ones are read from the log.
	maxCachedEntryBytes = 64 << 20
	// parsedEntryBytes is a parsedEntry with its closures.
	parsedEntryBytes = 512
	maxPageBytes     = 2048 * minCommitBytes
	// maxPageReloads bounds the work of one poll, which is lost if the poll is abandoned.
	maxPageReloads = 256
	// A page covers about maxScannedCommitCount commits at most. A scan of over backlogStepCommitCount needs a slot, and lets
	// other goroutines run after each such step. The slots take the voter's processors divided by backlogProcessorDivisor.
	maxScannedCommitCount   = 32 << 10
	backlogStepCommitCount  = 4 << 10
	backlogProcessorDivisor = 4
	maxSummarizedBatches    = 256
	maxSummarizedEntryBytes = 1 << 20
	maxSummaryBytes         = 64 << 10
	// fetchTimeout bounds the wait for FetchRequest.AwaitedVersion.
	fetchTimeout = time.Second
)

// EntryReader reads applied entries from the log.
type EntryReader interface {
	ReadEntry(index uint64) ([]byte, error)
}

// Log is the voter's consensus.Node.
type Log interface {
	EntryReader
	GetCommitPosition() (term, index uint64)
}

// Server is a voter's side of the feed. It implements certifier.Listener.
type Server struct {
	// SummarySeed is the constant seed of the results of SummarizeWrites.
	SummarySeed recency.Seed

	mutex sync.Mutex
	// batches holds exactly the commits in (floor, version], in order. Elements are never
	// overwritten, so a poll scans a copy of the slice without the mutex.
	batches        []*decidedBatch
	floor, version keyspace.Version
	// batches[firstCached:] have their entries in memory, cachedBytes in all.
	firstCached, cachedBytes int
	// advanced is closed when version changes. It is nil while no poll waits.
	advanced chan struct{}

	reloaded reloadCache
	// backlogSlots keeps the replicas of a returning zone, which all fetch at once, from starving consensus.
	backlogSlots chan struct{}
}

// NewServer returns a Server that has no commits yet.
func NewServer() *Server {
	return &Server{
		SummarySeed: recency.Seed(rand.Uint64()), reloaded: reloadCache{slots: make(chan struct{}, maxParallelReloads)},
		backlogSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/backlogProcessorDivisor)),
	}
}

// Reset discards all commits. The next published one is version + 1.
func (s *Server) Reset(version keyspace.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.firstCached < len(s.batches) {
		s.evictOldest()
	}
	s.batches, s.firstCached = nil, 0
	s.floor = version
	s.advanceTo(version)
}

// Publish appends the commits of one log entry.
func (s *Server) Publish(decision certifier.Decision, entry []byte) {
	batch := &decidedBatch{Decision: decision, entryBytes: len(entry), summarySeed: s.SummarySeed, memoryBytes: parsedEntryBytes + len(entry)}
	batch.cached.Store(batch.parseEntry(entry, func(byteCount int) { s.chargeBytes(batch, byteCount) }))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(batch.Committed) > 0 {
		s.batches = append(s.batches, batch)
		s.addCachedBytes(batch.memoryBytes)
	}
	s.advanceTo(batch.getLastVersion())
}

// chargeBytes counts byteCount more for batch, unless it has been evicted.
func (s *Server) chargeBytes(batch *decidedBatch, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if batch.memoryBytes > 0 {
		batch.memoryBytes += byteCount
		s.addCachedBytes(byteCount)
	}
}

func (s *Server) addCachedBytes(byteCount int) {
	for s.cachedBytes += byteCount; s.cachedBytes > heapsize.LimitCacheBytes(maxCachedEntryBytes); {
		s.evictOldest()
	}
}

// Trim drops the batches whose commits are all at or below floor.
func (s *Server) Trim(floor keyspace.Version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dropCount := findFirstAbove(s.batches, floor)
	if dropCount == 0 {
		return
	}
	for s.firstCached < dropCount {
		s.evictOldest()
	}
	s.floor = s.batches[dropCount-1].getLastVersion()
	s.batches = s.batches[dropCount:]
	s.firstCached -= dropCount
	s.reloaded.evictThrough(s.floor)
}

func (s *Server) evictOldest() {
	batch := s.batches[s.firstCached]
	batch.cached.Store(nil)
	s.cachedBytes, batch.memoryBytes = s.cachedBytes-batch.memoryBytes, 0
	s.firstCached++
}

func (s *Server) advanceTo(version keyspace.Version) {
	s.version = version
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

func findFirstAbove(batches []*decidedBatch, version keyspace.Version) int {
	return sort.Search(len(batches), func(index int) bool { return batches[index].getLastVersion() > version })
}

// SummarizeWrites returns a summary, for package recency, of the commits in (summarizedAfter,
// through]. summarizedAfter is after, or higher if the earlier commits are too many or too large.
func (s *Server) SummarizeWrites(after, through keyspace.Version) (summary []byte, summarizedAfter keyspace.Version) {
	s.mutex.Lock()
	batches, version := s.batches[s.firstCached:], s.version
	s.mutex.Unlock()
	end := findFirstAbove(batches, through)
	if through > version || end == 0 || batches[end-1].getLastVersion() != through {
		return nil, through
	}
	summarizedAfter = through
	var buffer [maxSummarizedBatches][]byte
	parts, byteCount := buffer[:0], 0
	for _, batch := range slices.Backward(batches[max(0, end-maxSummarizedBatches):end]) {
		parsed := batch.cached.Load()
		if summarizedAfter <= after || parsed == nil || batch.entryBytes > maxSummarizedEntryBytes || byteCount >= maxSummaryBytes || parsed.getSummary() == nil {
			break
		}
		parts, summarizedAfter = append(parts, parsed.getSummary()), batch.FirstVersion-1
		byteCount += len(parsed.getSummary())
	}
	return slices.Concat(parts...), summarizedAfter
}

// Serve answers fetches on server, and reads entries that have left memory from log.
func (s *Server) Serve(server *transport.Server, log Log, findBundles BundleCache) {
	var registry rangeRegistry
	fetchMethod.Handle(server, func(ctx context.Context, request *feedpb.FetchRequest) (*feedpb.FetchResponse, error) {
		ranges, isKnown := registry.resolveRanges(request)
		if !isKnown {
			return &feedpb.FetchResponse{NeedsRanges: true}, nil
		}
		response, err := s.poll(ctx, request, ranges, log)
		// A voter that is behind the caller repeats the caller's version, of which it knows nothing.
		if err == nil && response.Through > request.After {
			response.Term, response.LogIndex = log.GetCommitPosition()
		}
		if err == nil && request.NeedsBundles {
			err = attachBundles(ctx, response, ranges, findBundles)
		}
		return response, err
	})
}

func (s *Server) poll(ctx context.Context, request *feedpb.FetchRequest, ranges keyspace.RangeSet, log EntryReader) (*feedpb.FetchResponse, error) {
	response := &feedpb.FetchResponse{Through: request.After}
	timeout := time.After(fetchTimeout)
	for {
		advanced, err := s.scan(ctx, response, ranges, log)
		if err != nil {
			return nil, err
		}
		if advanced == nil || response.IsTruncated || response.Through >= request.AwaitedVersion {
			return response, nil
		}
		select {
		case <-advanced:
		case <-timeout:
			return response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// watchBatches returns the batches of the commits in (floor, version], and a channel that is closed when version changes.
func (s *Server) watchBatches() (batches []*decidedBatch, floor, version keyspace.Version, advanced <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.advanced == nil {
		s.advanced = make(chan struct{})
	}
	return s.batches, s.floor, s.version, s.advanced
}

// scan extends response past response.Through. The channel is closed once there is more to scan,
// and is nil if the page is full.
func (s *Server) scan(ctx context.Context, response *feedpb.FetchResponse, ranges keyspace.RangeSet, log EntryReader) (<-chan struct{}, error) {
	batches, floor, version, advanced := s.watchBatches()
	if response.Through < floor {
		response.IsTruncated, response.Through = true, version
		return advanced, nil
	}
	if len(ranges) == 0 {
		response.Through = max(response.Through, version)
		return advanced, nil
	}
	if version > response.Through+backlogStepCommitCount {
		select {
		case s.backlogSlots <- struct{}{}:
			defer func() { <-s.backlogSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	reloadCount, scannedCount, yieldedCount := 0, 0, 0
	for _, batch := range batches[findFirstAbove(batches, response.Through):] {
		if scannedCount-yieldedCount >= backlogStepCommitCount {
			yieldedCount = scannedCount
			processor.Yield()
		}
		scannedCount += len(batch.Committed)
		parsed, err := batch.cached.Load(), ctx.Err()
		if parsed == nil && err == nil {
			reloadCount++
			parsed, err = s.reloaded.loadEntry(ctx, batch, log)
		}
		if err == nil {
			response.Commits, err = batch.appendMatches(response.Commits, ranges, response.Through, parsed)
		}
		if err != nil {
			return nil, err
		}
		response.Through = batch.getLastVersion()
		if len(response.Commits) >= maxPageBytes || reloadCount >= maxPageReloads || scannedCount >= maxScannedCommitCount {
			return nil, nil
		}
	}
	// A version gap may follow the last batch.
	response.Through = max(response.Through, version)
	return advanced, nil
}
