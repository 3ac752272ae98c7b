package gateway

import (
	"context"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ListRepeatedTimes returns the change times that backward steps of the voters' clocks have repeated.
func (g *Gateway) ListRepeatedTimes(ctx context.Context, request *quirev1.ListRepeatedTimesRequest) (*quirev1.ListRepeatedTimesResponse, error) {
	return g.config.Sequencer.ListRepeatedTimes(ctx, request)
}
