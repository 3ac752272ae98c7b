package feed

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// maxQueuedRequestCount bounds the subscription requests that await the driver. Further ones are dropped.
const maxQueuedRequestCount = 4096

// relayDriver connects a relay to the network and the clock. Only routeBatches knows that its source is a voter.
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
	driver := &relayDriver{
		env: env, relay: newRelay(), source: s, log: log, findBundles: findBundles, requests: make(chan *feedpb.SubscribeRequest, maxQueuedRequestCount),
	}
	requests := driver.requests
	subscribeMethod.HandleInOrder(env.Server, func(request *feedpb.SubscribeRequest) {
		select {
		case requests <- request:
		default:
		}
	})
	tasks := lifetime.NewGroup()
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
	routedBytes := 0
	for _, batch := range batches[findFirstAbove(batches, d.relay.version):] {
		entry, isCached := batch.getDecidedEntry()
		if !isCached {
			d.relay.skipTo(batch.getLastVersion())
			continue
		}
		if d.relay.needsBundles() {
			routedBytes += d.setContents(entry.commits)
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

func (d *relayDriver) setContents(commits []Commit) (byteCount int) {
	for index, bundle := range d.findBundles(listBundleRefs(commits)) {
		commits[index].Content = bundle
		byteCount += len(bundle)
	}
	return byteCount
}

// sendFrames sends the frames that are due. A subscriber detects a dropped one by a gap or a timeout.
func (d *relayDriver) sendFrames() (nextDelay time.Duration) {
	frames, nextDelay := d.relay.takeFrames(time.Now())
	if len(frames) > 0 {
		term, logIndex := d.log.GetCommitPosition()
		for _, outgoing := range frames {
			outgoing.frame.Term, outgoing.frame.LogIndex = term, logIndex
			_ = frameMethod.Send(d.env.Peers.GetPeer(outgoing.nodeID), outgoing.frame)
		}
	}
	return nextDelay
}
