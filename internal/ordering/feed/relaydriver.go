package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// maxQueuedRequestCount bounds the subscription requests that await the driver. Further ones are dropped.
const maxQueuedRequestCount = 4096

// maxLoadedEntryCount bounds the entries of a backlog that are loaded in parallel.
const maxLoadedEntryCount = 4

// relayDriver connects a relay to the network and the clock. Only routeBatches knows that its source is a voter.
type relayDriver struct {
	tasks       *lifetime.Group
	sender      *frameSender
	relay       *relay
	source      *Server
	log         Log
	findBundles BundleCache
	requests    chan *feedpb.SubscribeRequest
}

// StartRelay pushes the commits of s to the nodes that subscribe, until stop is called.
func (s *Server) StartRelay(env environment.Environment, log Log, findBundles BundleCache) (stop func()) {
	tasks := lifetime.NewGroup()
	driver := &relayDriver{
		tasks: tasks, sender: startFrameSender(env, tasks), relay: newRelay(), source: s, log: log, findBundles: findBundles,
		requests: make(chan *feedpb.SubscribeRequest, maxQueuedRequestCount),
	}
	requests := driver.requests
	subscribeMethod.HandleInOrder(env.Server, func(request *feedpb.SubscribeRequest) {
		select {
		case requests <- request:
		default:
		}
	})
	tasks.Start(driver.runRelay)
	return tasks.Stop
}

func (d *relayDriver) runRelay(ctx context.Context) {
	timer := time.NewTimer(keepaliveInterval)
	defer timer.Stop()
	var advanced <-chan struct{}
	for {
		var request *feedpb.SubscribeRequest
		select {
		case request = <-d.requests:
		case <-advanced:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		advanced = d.routeBatches(ctx)
		if request != nil {
			now := time.Now()
			d.relay.handleRequest(request, now)
			for range len(d.requests) {
				d.relay.handleRequest(<-d.requests, now)
			}
		}
		timer.Reset(d.sendFrames(ctx))
		if len(d.relay.subscribers) == 0 {
			advanced = nil
		}
	}
}

// routeBatches brings the relay to the version of the source, and returns a channel that is closed when that changes.
func (d *relayDriver) routeBatches(ctx context.Context) <-chan struct{} {
	batches, floor, version, advanced := d.source.watchBatches()
	if d.relay.version < floor || d.relay.version > version || len(d.relay.subscribers) == 0 {
		d.relay.skipTo(version)
	}
	routedBytes := 0
	for chunk := range slices.Chunk(batches[findFirstAbove(batches, d.relay.version):], maxLoadedEntryCount) {
		for index, getEntry := range d.startLoads(chunk) {
			entry, byteCount := getEntry()
			if entry.commits == nil {
				d.relay.skipTo(chunk[index].getLastVersion())
				continue
			}
			d.relay.routeEntry(entry)
			// A backlog would otherwise become one frame, with bundles for only its first commits.
			if routedBytes += byteCount; routedBytes >= fullFrameBytes {
				routedBytes = 0
				d.sendFrames(ctx)
			}
		}
	}
	d.relay.advanceTo(version)
	return advanced
}

// startLoads returns, for each of batches, a function that waits for loadEntry. The first load runs in its caller.
func (d *relayDriver) startLoads(batches []*decidedBatch) []func() (decidedEntry, int) {
	loads := make([]func() (decidedEntry, int), len(batches))
	needsBundles, needsSpans := d.relay.needsBundles(), d.relay.index.rangeCount > 0
	for index, batch := range batches {
		load := sync.OnceValues(func() (decidedEntry, int) { return d.loadEntry(batch, needsBundles, needsSpans) })
		if loads[index] = load; index > 0 && needsSpans {
			d.tasks.Start(func(context.Context) { load() })
		}
	}
	return loads
}

// loadEntry returns an entry without commits if batch was evicted.
func (d *relayDriver) loadEntry(batch *decidedBatch, needsBundles, needsSpans bool) (entry decidedEntry, byteCount int) {
	entry, isCached := batch.getDecidedEntry()
	if isCached && needsSpans {
		entry.getSpans()
	}
	if isCached && needsBundles {
		for index, bundle := range d.findBundles(listBundleRefs(entry.commits)) {
			entry.commits[index].Content, byteCount = bundle, byteCount+len(bundle)
		}
	}
	return entry, byteCount + len(entry.commits)*minCommitBytes
}

// sendFrames sends the frames that are due.
func (d *relayDriver) sendFrames(ctx context.Context) (nextDelay time.Duration) {
	frames, nextDelay := d.relay.takeFrames(time.Now())
	if len(frames) > 0 {
		term, logIndex := d.log.GetCommitPosition()
		for _, outgoing := range frames {
			outgoing.frame.Term, outgoing.frame.LogIndex = term, logIndex
			d.sender.enqueueFrame(ctx, outgoing)
		}
	}
	return nextDelay
}
