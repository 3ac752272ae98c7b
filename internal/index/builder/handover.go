package builder

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// handoverTimeout bounds the wait for a predecessor's persist. After it, older files are used.
	handoverTimeout      = 30 * time.Second
	handoverPollInterval = 20 * time.Millisecond
	// retireDelay is how long a predecessor still answers coordinators that have an older map.
	retireDelay = 3 * time.Second
	// A node's first documents take seconds, to start the extractor. If a predecessor has indexed one within warmupTimeout,
	// it keeps answering until its successor keeps up with them too, for at most warmupTimeout.
	warmupTimeout = 15 * time.Second
)

var handoverMethod = transport.NewMethod[builderpb.PollGenerationRequest, builderpb.PollGenerationResponse]("index.PrepareHandover", transport.LaneRead)

// handoverState only advances, since a predecessor never becomes a regular partition again.
type handoverState uint8

const (
	handoverNone handoverState = iota
	// handoverRequested means that a successor waits for one more persist.
	handoverRequested
	// handoverReady means that the manifest is final, so that successors can copy its files.
	handoverReady
)

func (l *lineage) getHandoverState() handoverState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.handover
}

func (l *lineage) advanceHandover(state handoverState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handover = max(l.handover, state)
}

// prepareHandover makes one attempt at the final persist. If it fails, the previous manifest is final.
func (l *lineage) prepareHandover(ctx context.Context) error {
	defer l.advanceHandover(handoverReady)
	fallbackRanges := l.appendFallbackRanges(nil)
	if set := l.getCheckpoint().Bindings; !l.hasUnpersistedState() {
		l.retainHandoverBindings(set)
	} else if err := l.persistGeneration(ctx, l.host.config.Background.Maintenance, false); err != nil {
		return err
	}
	// A queue may begin or end during the persist.
	return l.writeFallbacks(ctx, l.appendFallbackRanges(fallbackRanges))
}

// handleHandover returns the final generation of a predecessor, or none if it is not running.
func (h *Host) handleHandover(ctx context.Context, request *builderpb.PollGenerationRequest) (*builderpb.PollGenerationResponse, error) {
	for {
		current := h.findPartition(request.PartitionId).getCurrent()
		if current == nil || current.getHandoverState() == handoverReady {
			return &builderpb.PollGenerationResponse{
				Generation: current.describeStoredGeneration(), IsExtracting: current.isExtracting(), Fallbacks: current.getStoredFallbacks(),
			}, nil
		}
		current.advanceHandover(handoverRequested)
		if current.diskSignal.Send(); !lifetime.Sleep(ctx, handoverPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// isExtracting returns false if l is nil.
func (l *lineage) isExtracting() bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.deferred.queues) > 0 || time.Since(l.deferred.lastBatchTime) < warmupTimeout
}

// recordDeferredBatchLocked ends the partition's warm-up if the text is recent, or lacks only failed documents.
func (l *lineage) recordDeferredBatchLocked() {
	l.deferred.lastBatchTime = time.Now()
	if l.deferred.documents.GetCardinality() == l.deferred.failed.GetCardinality() ||
		l.host.timeline.getLag(l.published[generation.KindText].through, l.deferred.lastBatchTime) <= maxCurrentLag {
		l.partition.warmupDeadline.Store(nil)
	}
}

func (p *partition) isWarmingUp() bool {
	deadline := p.warmupDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// requestHandovers returns the final generations of the predecessors that supply one.
func (p *partition) requestHandovers(ctx context.Context, predecessors []*topologypb.IndexPartition) []generationstore.Source {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	var sources []generationstore.Source
	for _, predecessor := range predecessors {
		request := &builderpb.PollGenerationRequest{PartitionId: predecessor.Id}
		response, err := handoverMethod.Call(ctx, p.host.config.Peers.GetPeer(predecessor.Builder), request)
		if source := decodeSource(predecessor.Builder, response); source.Manifest != nil && source.Location.DropID == p.dropID {
			if sources = append(sources, source); response.IsExtracting {
				p.warmupDeadline.Store(new(time.Now().Add(warmupTimeout)))
			}
		} else {
			p.logger.Debug("a predecessor handed over no generation", "predecessor", predecessor.Id, "error", err)
		}
	}
	return sources
}

// listPredecessors returns the predecessors that this node builds in clusterMap, which may be nil.
func (h *Host) listPredecessors(clusterMap *topology.Map) []assignment {
	if clusterMap == nil {
		return nil
	}
	var assignments []assignment
	for _, entry := range clusterMap.IndexPartitions {
		for _, predecessor := range entry.Predecessors {
			if assigned := newAssignment(clusterMap, predecessor); assigned.builder == h.config.NodeID && !slices.Contains(assignments, assigned) {
				assignments = append(assignments, assigned)
			}
		}
	}
	return assignments
}

// retirePredecessors stops those whose time has come. The result fires when the next one is due, and
// is nil if none remains.
func (h *Host) retirePredecessors() <-chan time.Time {
	var nextTime time.Time
	for retiring, retireTime := range h.retireTimes {
		if time.Until(retireTime) <= 0 {
			delete(h.retireTimes, retiring)
			h.stopWorkers(func(running assignment) bool { return running == retiring }, retiring.dropID)
		} else if nextTime.IsZero() || retireTime.Before(nextTime) {
			nextTime = retireTime
		}
	}
	if nextTime.IsZero() {
		return nil
	}
	return time.After(time.Until(nextTime))
}
