package builder

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
)

// A tenant with queued documents is answered by a superseded text generation, which expires unless it is held.

func (l *lineage) getTextSelector() generation.Selector {
	return generation.Selector{PartitionID: l.partition.id, Kind: generation.KindText}
}

// holdGeneration keeps g, which may be nil, in the catalog in place of the previous ones of holder.
func (l *lineage) holdGeneration(holder any, g *generation.Generation) {
	l.host.config.Catalog.Hold(l.getTextSelector(), g, holder)
}

// advanceQueueHoldLocked records that partial answers for queue, or the complete generation if partial is nil.
// It keeps the previous hold if a sweep has removed a document that partial binds for the tenant.
func (l *lineage) advanceQueueHoldLocked(queue *tenantQueue, partial *generation.Generation) {
	if partial != nil && partial.HasRemovedDocuments && queue.prefix != "" {
		probe := bindings.Probe{Range: keyspace.NewPrefixRange(queue.prefix).Intersect(l.keyRange)}
		if _, isFound := probe.FindUnboundVersion(partial.Bindings, partial.Pending); !isFound {
			return
		}
	}
	if queue.publishedThrough = l.published[generation.KindText].through; partial != nil {
		l.holdGeneration(queue, partial)
		queue.publishedThrough = partial.Through
	}
	l.releaseInheritedGenerationsLocked()
}

// inheritGenerations holds the text generations of the stopped lineage that l replaces, which has reached version through.
func (l *lineage) inheritGenerations(through uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inheritedThrough = through
	l.host.config.Catalog.HoldActiveGenerations(l.getTextSelector(), l)
}

// releaseInheritedGenerationsLocked ends those holds if l has published inheritedThrough for every tenant.
func (l *lineage) releaseInheritedGenerationsLocked() {
	if l.inheritedThrough == 0 || l.settledThrough < l.inheritedThrough {
		return
	}
	for _, queue := range l.deferred.queues {
		if queue.publishedThrough < l.inheritedThrough {
			return
		}
	}
	l.inheritedThrough = 0
	l.holdGeneration(l, nil)
}
