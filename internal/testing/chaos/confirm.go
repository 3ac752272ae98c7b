package chaos

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/history"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// confirmRead sends ConfirmSnapshot for a successful read to the node at address. A confirmation states that a fresh read
// would have the same answers, so it is recorded as one.
func (l *Load) confirmRead(ctx context.Context, address string, read *history.Operation) {
	ctx, cancel := context.WithTimeout(ctx, l.options.Config.Timeout)
	defer cancel()
	request := &quirev1.ConfirmSnapshotRequest{Snapshot: read.Snapshot}
	for _, answer := range read.Reads {
		request.Keys = append(request.Keys, answer.Key)
	}
	operation := &history.Operation{Kind: history.KindRead, Client: "confirm@" + address, Start: l.recorder.GetTime(), IsFresh: true, Reads: read.Reads}
	response, err := api.ConfirmSnapshot.Call(ctx, l.pool.GetPeer(transport.Target{Address: address}), request)
	if operation.Snapshot = response.GetSnapshot(); err == nil && operation.Snapshot != 0 {
		l.recorder.recordOperation(operation, nil)
	}
}

// runConfirmations reads at a fresh snapshot, and confirms that read through any node after other workers have committed.
func (w *worker) runConfirmations(ctx, stopCtx context.Context) {
	endpoints := w.load.options.Config.Endpoints
	for lifetime.Sleep(stopCtx, w.drawDuration(2*w.load.options.ThinkTime)) {
		if read := w.client.Read(ctx, w.chooseQueries()...); read.Error == "" {
			w.delayCommit(ctx)
			w.load.confirmRead(ctx, endpoints[w.IntN(len(endpoints))], read)
		}
	}
}
