package heartbeat

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestAbsentMemberGetsADifferenceOrAPacedWholeMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const absentEpoch, mapBytes = 3, 1 << 20
		current := &topologypb.ClusterMap{ClusterId: strings.Repeat("x", mapBytes)}
		server := &mapServer{getMap: func() *topologypb.ClusterMap { return current }, listReportedEpochs: func() map[uint64]bool { return map[uint64]bool{absentEpoch: true} }}
		for range 10 * maxBaseMapCount {
			current = &topologypb.ClusterMap{ClusterId: current.ClusterId, Epoch: server.refreshMap().Epoch + 1}
		}
		if server.buildResponse(absentEpoch).Edits == nil || len(server.recent) > maxBaseMapCount+2 {
			t.Errorf("the reported epoch got no difference, or the server keeps %d maps", len(server.recent))
		}
		sentBytes := 0
		for range 1000 {
			sentBytes += server.buildResponse(absentEpoch + 1).Map.SizeVT()
			time.Sleep(time.Millisecond)
		}
		if sentBytes < maxWholeMapBytesPerSecond || sentBytes > maxWholeMapBytesPerSecond*3/2 {
			t.Errorf("%d bytes of whole maps left in 1 s, expected %d and one burst", sentBytes, maxWholeMapBytesPerSecond)
		}
	})
}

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
