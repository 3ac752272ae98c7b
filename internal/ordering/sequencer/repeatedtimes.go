package sequencer

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var repeatedTimesMethod = transport.NewMethod[quirev1.ListRepeatedTimesRequest, quirev1.ListRepeatedTimesResponse]("sequencer.ListRepeatedTimes", transport.LaneRead)

// ListRepeatedTimes returns the leader's record of backward clock steps, through a fresh version.
func (c *Client) ListRepeatedTimes(ctx context.Context, request *quirev1.ListRepeatedTimesRequest) (*quirev1.ListRepeatedTimesResponse, error) {
	return CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*quirev1.ListRepeatedTimesResponse, error) {
		return repeatedTimesMethod.Call(ctx, peer, request)
	})
}

func (s *Server) listRepeatedTimes(ctx context.Context, _ *quirev1.ListRepeatedTimesRequest) (*quirev1.ListRepeatedTimesResponse, error) {
	if err := s.log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	return s.machine.ListRepeatedTimes(), nil
}
