package slicerelay

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/slicerelay/slicerelaypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	forwardMethod = transport.NewMethod[slicerelaypb.Slices, slicerelaypb.Empty]("slicerelay.Forward", transport.LaneBundle)
	deliverMethod = transport.NewMethod[slicerelaypb.Slices, slicerelaypb.Empty]("slicerelay.Deliver", transport.LaneBundle)
)

// Service is the sender, the relay and the cache of one node. A nil Service sends and finds nothing.
type Service struct {
	env          environment.Environment
	tasks        *lifetime.Group
	foundBundles prometheus.Counter

	policyMutex sync.Mutex
	policy      policy

	relayMutex sync.Mutex
	relay      relay
	// relayTimer fires at relay.dueTime.
	relayTimer *time.Timer

	cacheMutex sync.Mutex
	cache      cache
	// delivered is closed by the next message. It is nil while no reader waits.
	delivered chan struct{}
}

// Start registers the RPCs. If maxVoterBytesPerSecond is 0, it is DefaultMaxVoterBytesPerSecond.
func Start(env environment.Environment, maxVoterBytesPerSecond int) *Service {
	s := &Service{
		env: env, tasks: lifetime.NewGroup(), relayTimer: time.NewTimer(0), cache: cache{maxBytes: heapsize.LimitCacheBytes(maxCacheBytes)},
		policy:       policy{maxVoterBytesPerSecond: float64(cmp.Or(maxVoterBytesPerSecond, DefaultMaxVoterBytesPerSecond))},
		foundBundles: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: "quire_slicerelay_bundles_total", Help: "Bundles that reached this node through a gateway's relay."}),
	}
	forwardMethod.HandleInOrder(env.Server, s.handleForward)
	deliverMethod.HandleInOrder(env.Server, s.handleDeliver)
	s.tasks.Start(s.runRelay)
	return s
}

// Close stops the relay.
func (s *Service) Close() { s.tasks.Stop() }

// TrySendBatch sends the slices of bundles toward their readers, unless the caller should push them to the voters.
// roundTrip is the usual time to store a batch.
func (s *Service) TrySendBatch(batchID uint64, bundles [][]byte, recipients [][]object.Recipient, roundTrip time.Duration) (isSent bool) {
	byteCount := 0
	for _, bundle := range bundles {
		byteCount += len(bundle)
	}
	if s == nil || byteCount > maxBatchBytes {
		return false
	}
	s.policyMutex.Lock()
	relayIDs := s.policy.recordBatch(s.env.View.GetState(), len(bundles), byteCount)
	s.policyMutex.Unlock()
	findRelay := assignRelays(relayIDs, s.env.Peers.IsPreferred)
	if findRelay != nil {
		// The write of the batch must not wait for a system call for each relay.
		buffers := splitBatch(batchID, bundles, recipients, findRelay)
		s.tasks.Start(func(context.Context) { s.sendBuffers(forwardMethod.Send, buffers, roundTrip) })
	}
	return findRelay != nil
}

// sendBuffers ignores errors, since a reader fetches what it lacks.
func (s *Service) sendBuffers(send func(*transport.Peer, *slicerelaypb.Slices) error, buffers buffersByNode, roundTrip time.Duration) {
	for id, buffer := range buffers {
		_ = send(s.env.Peers.GetPeer(id), encodeMessage(*buffer, roundTrip))
		releaseBuffer(buffer)
	}
}

func (s *Service) handleForward(message *slicerelaypb.Slices) {
	entries, roundTrip := decodeMessage(message)
	s.relayMutex.Lock()
	defer s.relayMutex.Unlock()
	if s.relay.addEntries(entries, roundTrip, time.Now()) {
		s.relayTimer.Reset(time.Until(s.relay.dueTime))
	}
}

func (s *Service) runRelay(ctx context.Context) {
	for {
		select {
		case <-s.relayTimer.C:
		case <-ctx.Done():
			return
		}
		s.relayMutex.Lock()
		due := s.relay
		s.relay = relay{}
		s.relayMutex.Unlock()
		s.sendBuffers(deliverMethod.Send, due.buffers, due.roundTrip)
	}
}

func (s *Service) handleDeliver(message *slicerelaypb.Slices) {
	entries, roundTrip := decodeMessage(message)
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	if s.cache.addMessage(cachedMessage{entries, roundTrip, time.Now()}); s.delivered != nil {
		close(s.delivered)
		s.delivered = nil
	}
}

// FindBundles sets the elements of bundles whose refs it has, as object.OpenBundle does for ranges, until it has
// found maxBytes. It waits briefly for those in transit. isComplete is false if it lacks one that it looked for.
func (s *Service) FindBundles(refs []object.BundleRef, ranges keyspace.RangeSet, bundles [][]byte, maxBytes int) (byteCount int, isComplete bool) {
	if s == nil {
		return 0, false
	}
	now := time.Now()
	s.cacheMutex.Lock()
	s.cache.evictMessages(now)
	deadline := now.Add(s.cache.getArrivalTimeout(now))
	s.cacheMutex.Unlock()
	isComplete = true
	for index := 0; index < len(refs) && (index == 0 || byteCount < maxBytes); index++ {
		content := s.waitForContent(bundleID{refs[index].Batch.BatchID, refs[index].Index}, deadline)
		if bundles[index] = object.OpenBundleCopy(content, refs[index].Hash, ranges); bundles[index] != nil {
			s.foundBundles.Inc()
		}
		byteCount, isComplete = byteCount+len(bundles[index]), isComplete && bundles[index] != nil
	}
	return byteCount, isComplete
}

// waitForContent returns nil if the entry of id has not arrived by deadline.
func (s *Service) waitForContent(id bundleID, deadline time.Time) []byte {
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	for s.cache.contents[id] == nil && time.Now().Before(deadline) {
		if s.delivered == nil {
			s.delivered = make(chan struct{})
		}
		delivered := s.delivered
		s.cacheMutex.Unlock()
		select {
		case <-delivered:
		case <-time.After(time.Until(deadline)):
		}
		s.cacheMutex.Lock()
	}
	return s.cache.contents[id]
}
