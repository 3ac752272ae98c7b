package feed

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const (
	// maxQueuedRequestCount bounds the subscription requests that await a driver. Further ones are dropped.
	maxQueuedRequestCount = 4096
	// A voter has a partition for every second processor, up to maxPartitionCount. The others remain for consensus.
	maxPartitionCount = 8
	// Runs of partitionIDCount node ids share a partition. Each partition searches for every write, so a small cluster uses one.
	partitionIDCount = 32
)

// relayDriver connects the relay of one partition of a voter's subscribers to the network and the clock.
// Partitions share only the parsed entries, so each routes, compresses and sends at its own pace.
type relayDriver struct {
	env         environment.Environment
	relay       *relay
	source      *Server
	log         Log
	findBundles BundleCache
	requests    chan *feedpb.SubscribeRequest
}

// StartRelay pushes the commits of s to the nodes that subscribe, until stop is called.
func (s *Server) StartRelay(env environment.Environment, log Log, findBundles BundleCache) (stop func()) {
	tasks, subscriberCount := lifetime.NewGroup(), new(atomic.Int64)
	drivers := make([]*relayDriver, min(max(1, runtime.GOMAXPROCS(0)/2), maxPartitionCount))
	for index := range drivers {
		drivers[index] = &relayDriver{
			env: env, relay: newRelay(subscriberCount), source: s, log: log, findBundles: findBundles, requests: make(chan *feedpb.SubscribeRequest, maxQueuedRequestCount),
		}
		tasks.Start(drivers[index].runRelay)
	}
	subscribeMethod.HandleInOrder(env.Server, func(request *feedpb.SubscribeRequest) {
		select {
		case drivers[request.NodeId/partitionIDCount%uint64(len(drivers))].requests <- request:
		default:
		}
	})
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
		advanced = d.routeBatches()
		if request != nil {
			now := time.Now()
			d.relay.handleRequest(request, now)
			for range len(d.requests) {
				d.relay.handleRequest(<-d.requests, now)
			}
		}
		timer.Reset(d.sendFrames())
		if len(d.relay.subscribers) == 0 {
			advanced = nil
		}
	}
}

// routeBatches brings the relay to the version of the source, and returns a channel that is closed when that changes.
func (d *relayDriver) routeBatches() <-chan struct{} {
	batches, floor, version, advanced := d.source.watchBatches()
	if d.relay.version < floor || d.relay.version > version || len(d.relay.subscribers) == 0 {
		d.relay.skipTo(version)
	}
	routedBytes, needsBundles := 0, d.relay.needsBundles()
	for _, batch := range batches[findFirstAbove(batches, d.relay.version):] {
		entry, isCached := batch.getDecidedEntry()
		if !isCached {
			d.relay.skipTo(batch.getLastVersion())
			continue
		}
		if needsBundles {
			for index, bundle := range d.findBundles(listBundleRefs(entry.commits)) {
				entry.commits[index].Content, routedBytes = bundle, routedBytes+len(bundle)
			}
		}
		d.relay.routeEntry(entry)
		// A backlog would otherwise become one frame, with bundles for only its first commits.
		if routedBytes += len(entry.commits) * minCommitBytes; routedBytes >= fullFrameBytes {
			routedBytes = 0
			d.sendFrames()
		}
	}
	d.relay.advanceTo(version)
	return advanced
}

// sendFrames sends the frames that are due. It ignores errors: a subscriber detects a dropped frame by a gap or a timeout.
func (d *relayDriver) sendFrames() (nextDelay time.Duration) {
	frames, nextDelay := d.relay.takeFrames(time.Now())
	for _, outgoing := range frames {
		outgoing.frame.Term, outgoing.frame.LogIndex = d.log.GetCommitPosition()
		compressEntries(outgoing.frame)
		_ = frameMethod.Send(d.env.Peers.GetPeer(outgoing.nodeID), outgoing.frame)
	}
	return nextDelay
}
