package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// minFailedCancelLatency separates a caller's timeout from the cancellation of the slower of two hedged calls.
const minFailedCancelLatency = time.Second

const maxCreditedWriteCount = 4

// RecordLoad adds a commit, a read or a search that began at startTime to the statistics, under its first key.
// A commit also counts under both keys of each move among its first maxCreditedWriteCount writes.
func (g *Gateway) RecordLoad(ctx context.Context, startTime time.Time, request, response any, err error) {
	kind, key, latency := statistics.KindRead, "", time.Since(startTime)
	hasFailed := err != nil && isServiceFailure(ctx, err, latency)
	movedKeys := make([]string, 0, 2*maxCreditedWriteCount)
	switch request := request.(type) {
	case *quirev1.CommitRequest:
		kind, key = statistics.KindCommit, GetFirstWrittenKey(request)
		for _, write := range request.Writes[:min(len(request.Writes), maxCreditedWriteCount)] {
			if move := write.GetMove(); move != nil {
				movedKeys = append(movedKeys, move.From, move.To)
			}
		}
	case *quirev1.ReadRequest:
		key = api.GetFirstKey(request)
	case *quirev1.ReadBodyRequest:
		key = request.Key
	case *quirev1.SearchRequest:
		key = cmp.Or(request.Scope, request.GetPrefix())
	}
	if read, _ := response.(*quirev1.ReadResponse); read.GetTurnPending() {
		kind = statistics.KindTurnPoll
	} else if read.GetTurnRefusal() != "" {
		hasFailed = true
	}
	g.Statistics.RecordRequest(kind, key, latency, hasFailed, movedKeys...)
}

// isServiceFailure is false for an error that is the correct answer to the request, such as not_found.
func isServiceFailure(ctx context.Context, err error, latency time.Duration) bool {
	if ctx.Err() != nil {
		return latency >= minFailedCancelLatency
	}
	switch errcode.From(err).Code {
	case errcode.Unavailable, errcode.IndexUnavailable, errcode.Overloaded, errcode.NoSpace, errcode.OutcomeUnknown, errcode.Internal:
		return true
	default:
		return false
	}
}
