package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxBaseMapCount bounds the latest maps from which a difference is served, and also the older ones that absent members
	// have. They share most of their elements.
	maxBaseMapCount = 16
	// Whole maps leave at maxWholeMapBytesPerSecond, in bursts of maxWholeMapBurst. A refused node asks again after its next heartbeat.
	maxWholeMapBytesPerSecond = 32 << 20
	maxWholeMapBurst          = 250 * time.Millisecond
)

type mapMethod = transport.Method[heartbeatpb.GetMapRequest, heartbeatpb.GetMapResponse, *heartbeatpb.GetMapRequest, *heartbeatpb.GetMapResponse]

// mapServer sends a node the difference from the map that it has, or else the whole map.
type mapServer struct {
	getMap func() *topologypb.ClusterMap
	// listReportedEpochs may be nil.
	listReportedEpochs func() map[uint64]bool

	mutex sync.Mutex
	// wholeMapsEndTime is when the whole maps that were sent will have left at maxWholeMapBytesPerSecond.
	wholeMapsEndTime time.Time
	// recent is in ascending order of epoch, and ends with the current map.
	recent []*topologypb.ClusterMap
	// differences lead to the current map, by the epoch of their base.
	differences map[uint64]func() *heartbeatpb.GetMapResponse
}

func serveMaps(server *transport.Server, method mapMethod, getMap func() *topologypb.ClusterMap, getPosition func() topology.CommitPosition, listReportedEpochs func() map[uint64]bool) *mapServer {
	s := &mapServer{getMap: getMap, listReportedEpochs: listReportedEpochs}
	method.Handle(server, func(_ context.Context, request *heartbeatpb.GetMapRequest) (*heartbeatpb.GetMapResponse, error) {
		shared := s.buildResponse(request.KnownEpoch)
		return &heartbeatpb.GetMapResponse{Map: shared.Map, Edits: shared.Edits, Position: getPosition().Encode()}, nil
	})
	return s
}

// refreshMap returns the current map, and keeps it as a base.
func (s *mapServer) refreshMap() *topologypb.ClusterMap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.refreshMapLocked()
}

func (s *mapServer) refreshMapLocked() *topologypb.ClusterMap {
	if current := s.getMap(); len(s.recent) == 0 || current.Epoch > s.recent[len(s.recent)-1].Epoch {
		s.dropOldBases()
		s.differences = map[uint64]func() *heartbeatpb.GetMapResponse{}
		for _, base := range s.recent {
			s.differences[base.Epoch] = sync.OnceValue(func() *heartbeatpb.GetMapResponse {
				difference, edits := topology.DiffMaps(base, current)
				return &heartbeatpb.GetMapResponse{Map: difference, Edits: edits}
			})
		}
		s.recent = append(s.recent, current)
	}
	return s.recent[len(s.recent)-1]
}

// dropOldBases keeps the maps of absent members, so that a zone returns to differences.
func (s *mapServer) dropOldBases() {
	oldCount := len(s.recent) - maxBaseMapCount
	if oldCount <= 0 {
		return
	}
	var isReported map[uint64]bool
	if s.listReportedEpochs != nil {
		isReported = s.listReportedEpochs()
	}
	kept := slices.DeleteFunc(slices.Clone(s.recent[:oldCount]), func(base *topologypb.ClusterMap) bool { return !isReported[base.Epoch] })
	s.recent = slices.Concat(kept[max(0, len(kept)-maxBaseMapCount):], s.recent[oldCount:])
}

// admitWholeMap reports whether current may be sent now.
func (s *mapServer) admitWholeMap(current *topologypb.ClusterMap) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := max(0, time.Until(s.wholeMapsEndTime))
	if backlog <= maxWholeMapBurst {
		s.wholeMapsEndTime = time.Now().Add(backlog + time.Duration(current.SizeVT())*time.Second/maxWholeMapBytesPerSecond)
	}
	return backlog <= maxWholeMapBurst
}

func (s *mapServer) buildResponse(knownEpoch uint64) *heartbeatpb.GetMapResponse {
	s.mutex.Lock()
	current := s.refreshMapLocked()
	getDifference := s.differences[knownEpoch]
	s.mutex.Unlock()
	switch {
	case current.Epoch <= knownEpoch:
		return &heartbeatpb.GetMapResponse{}
	case getDifference != nil:
		return getDifference()
	case !s.admitWholeMap(current):
		return &heartbeatpb.GetMapResponse{}
	}
	return &heartbeatpb.GetMapResponse{Map: current}
}
