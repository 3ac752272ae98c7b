package sequencer

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var exportMethod = transport.NewMethod[quirev1.ExportOutcomesRequest, quirev1.ExportOutcomesResponse]("sequencer.ExportOutcomes", transport.LaneBulk)

// ExportOutcomes returns a page of the leader's decisions of chosen ids.
func (c *Client) ExportOutcomes(ctx context.Context, request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	return CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*quirev1.ExportOutcomesResponse, error) {
		return exportMethod.Call(ctx, peer, request)
	})
}

func (s *Server) exportOutcomes(ctx context.Context, request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	if err := s.log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	return s.machine.ExportOutcomes(request)
}
