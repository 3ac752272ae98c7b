package builder

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
)

// A successor on the node of its predecessor shares the pages of that one's bindings, so that a split neither
// decodes nor stores a second copy of the keys.

// retainHandoverBindings keeps set for the successors on this node, if it is the state in the final manifest.
func (l *lineage) retainHandoverBindings(set *bindings.Set) {
	hasLocalSuccessor := slices.ContainsFunc(l.host.config.View.GetState().Map.IndexPartitions, func(entry *topologypb.IndexPartition) bool {
		return entry.Builder == l.host.config.NodeID &&
			slices.ContainsFunc(entry.Predecessors, func(predecessor *topologypb.IndexPartition) bool { return predecessor.Id == l.partition.id })
	})
	if set == nil || !hasLocalSuccessor {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, through := set.GetInterval(); through == l.manifest.GetThrough() {
		l.handoverBindings = set
	}
}

// getHandoverBindings returns the retained Set or nil, and the lineage's manifest. l may be nil.
func (l *lineage) getHandoverBindings() (*bindings.Set, *builderpb.Manifest) {
	if l == nil {
		return nil, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.handoverBindings, l.manifest
}

// shareBindings returns the lineage's part of the bindings in manifest, or nil unless a local predecessor has retained them.
func (l *lineage) shareBindings(manifest *builderpb.Manifest) *bindings.Set {
	for _, predecessor := range l.host.listPartitions() {
		if set, final := predecessor.getCurrent().getHandoverBindings(); set != nil && proto.Equal(final, manifest) {
			return set.Clip(l.keyRange)
		}
	}
	return nil
}
