package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/cluster/controller"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ListRepeatedTimes returns the change times that backward steps of the voters' clocks have repeated, the skipped times and the version gaps.
func (g *Gateway) ListRepeatedTimes(ctx context.Context, request *quirev1.ListRepeatedTimesRequest) (*quirev1.ListRepeatedTimesResponse, error) {
	response, err := g.config.Sequencer.ListRepeatedTimes(ctx, request)
	if err == nil {
		response.VersionGaps = controller.DescribeVersionGaps(g.config.View.GetState().Map.ClusterMap)
		for _, jump := range g.config.View.GetState().Watermarks.TimeJumps {
			if jump.IsReversed {
				response.SkippedTimes = append(response.SkippedTimes, &quirev1.SkippedTime{AfterMs: jump.EndMs - jump.LengthMs, BeforeMs: jump.EndMs})
			}
		}
	}
	return response, err
}
