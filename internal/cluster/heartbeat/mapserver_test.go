package heartbeat

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestRecentEpochsGetADifference(t *testing.T) {
	history := []*topologypb.ClusterMap{{}}
	server := &mapServer{getMap: func() *topologypb.ClusterMap { return history[len(history)-1] }}
	const lastEpoch = 2 * maxBaseMapCount
	for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
		next := server.refreshMap().CloneVT()
		next.Epoch, next.Nodes = epoch, append(next.Nodes, &topologypb.Node{Id: epoch})
		history = append(history, next)
	}
	for _, known := range history[:lastEpoch] {
		response := server.buildResponse(known.Epoch)
		if isRecent := known.Epoch >= lastEpoch-maxBaseMapCount; isRecent != (response.Edits != nil) {
			t.Errorf("epoch %d got edits %v, expected some: %v", known.Epoch, response.Edits, isRecent)
		}
		if restored, err := topology.ApplyMapEdits(known, response.Map, response.Edits); err != nil || !proto.Equal(restored, history[lastEpoch]) {
			t.Errorf("epoch %d got map %v and error %v, expected the last map", known.Epoch, restored, err)
		}
	}
	if response := server.buildResponse(lastEpoch); response.Map != nil {
		t.Errorf("the current epoch got map %v, expected none", response.Map)
	}
}
