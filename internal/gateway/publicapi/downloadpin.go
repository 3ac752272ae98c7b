package publicapi

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/gateway"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const unpinTimeout = time.Second

// holdPin keeps key readable at snapshot until release is called. Unless isUrgent, it creates the pin only
// after a third of the read window, so a short download costs no log entry.
func (o *objectServer) holdPin(ctx context.Context, key string, snapshot, historySnapshot uint64, isUrgent bool) (release func(), err error) {
	backend, err := o.getBackend()
	if err != nil {
		return nil, err
	}
	// A request that was canceled could reach the log after the removal.
	pinContext := gateway.MarkDownload(context.WithoutCancel(ctx))
	request := &quirev1.PinSnapshotRequest{PinId: rand.Text(), Snapshot: snapshot, HistorySnapshot: historySnapshot, Prefix: key}
	delay, mayExist := getRenewalDelay(backend.View.GetState().Map.Settings.ReadWindowMs), isUrgent
	if isUrgent {
		response, err := callWithRetry(gateway.MarkDownload(ctx), o.pinSnapshot, request)
		if err != nil {
			return nil, err
		}
		delay = getRenewalDelay(response.LeaseMs)
	}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		renewLease(renewalContext, delay, func() (uint64, error) {
			mayExist = true
			response, err := o.pinSnapshot(pinContext, request)
			if err != nil {
				return 0, err
			}
			return response.LeaseMs, nil
		})
	})
	return func() {
		stopRenewals()
		if renewals.Wait(); mayExist {
			ctx, cancel := context.WithTimeout(pinContext, unpinTimeout)
			defer cancel()
			// A pin that is not removed expires.
			_, _ = o.unpinSnapshot(ctx, &quirev1.UnpinSnapshotRequest{PinId: request.PinId})
		}
	}, nil
}
