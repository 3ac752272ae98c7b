package heartbeat

import (
	"context"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxBaseMapCount bounds the maps from which a difference is served. They share most of their elements.
const maxBaseMapCount = 16

type mapMethod = transport.Method[heartbeatpb.GetMapRequest, heartbeatpb.GetMapResponse, *heartbeatpb.GetMapRequest, *heartbeatpb.GetMapResponse]

// mapServer sends a node the difference from the map that it has, or else the whole map.
type mapServer struct {
	getMap func() *topologypb.ClusterMap

	mutex sync.Mutex
	// recent is in ascending order of epoch, and ends with the current map.
	recent []*topologypb.ClusterMap
	// differences lead to the current map, by the epoch of their base.
	differences map[uint64]func() *heartbeatpb.GetMapResponse
}

func serveMaps(server *transport.Server, method mapMethod, getMap func() *topologypb.ClusterMap, getPosition func() topology.CommitPosition) *mapServer {
	s := &mapServer{getMap: getMap}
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
		s.recent = slices.Delete(s.recent, 0, max(0, len(s.recent)-maxBaseMapCount))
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
	}
	return &heartbeatpb.GetMapResponse{Map: current}
}
