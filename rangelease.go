package quire

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A lease is renewed for renewalFactor times the duration of the previous attempt. So a function that
// hangs, or that waits for a write into its own lease, delays the other writers no longer.
const renewalFactor = 4

// takeLease queues the next attempt behind the other writers of what the last one read and wrote, and
// reports whether it got a lease. Leases are advisory, so a failure is no error.
func (t *transactCall) takeLease(ctx context.Context) bool {
	response, gateway, err := t.client.waitForLease(ctx, t.gateway, t.retries.Lease)
	if err == nil {
		t.gateway, t.turnTicket, t.nextSnapshot = gateway, response.Ticket, response.Snapshot
	}
	return err == nil
}

// waitForLease repeats request until its turn has begun, and also returns the gateway that answered.
func (c *Client) waitForLease(ctx context.Context, gateway *routing.Gateway, request *quirev1.TakeTurnRequest) (*quirev1.TakeTurnResponse, *routing.Gateway, error) {
	request.TurnId = rand.Uint32() | 1
	options := routing.Options{Gateway: c.router.PickCommitGateway(gateway, routing.KindCommit), ServerWait: api.MaxTurnWait, HedgeDelay: routing.TransferHedgeDelay}
	for {
		if response, err := sendRequest(ctx, c, &options, api.TakeTurn.Call, request); !response.GetIsPending() {
			return response, options.Gateway, err
		}
	}
}

// startLeaseRenewals renews the lease of ticket for at most duration, or until stop is called. With
// the request that took it, which may be nil, a renewal also registers it at a new leader.
func (c *Client) startLeaseRenewals(ctx context.Context, gateway *routing.Gateway, ticket uint64, request *quirev1.TakeTurnRequest, duration time.Duration) (stop func()) {
	if ticket == 0 {
		return func() {}
	}
	renewalRequest := &quirev1.TakeTurnRequest{RenewedTicket: ticket, Lease: request.GetLease(), HoldMs: request.GetHoldMs()}
	ctx, cancel := context.WithTimeout(ctx, duration)
	tasks := lifetime.NewGroup()
	tasks.Start(func(context.Context) {
		for options := (routing.Options{Gateway: gateway}); lifetime.Sleep(ctx, lease.RenewalInterval); {
			_, _ = sendRequest(ctx, c, &options, api.TakeTurn.Call, renewalRequest)
		}
	})
	return func() {
		cancel()
		tasks.Stop()
	}
}

func (t *Tx) listRecursiveSources() (prefixes []string) {
	for index := range t.writes {
		if t.writes[index].isRecursive {
			prefixes = append(prefixes, t.writes[index].key)
		}
	}
	return prefixes
}

// leaseRecursiveSources takes the snapshot under a lease, if t has none yet and will not be retried.
func (t *Tx) leaseRecursiveSources(ctx context.Context) error {
	prefixes, s := t.listRecursiveSources(), &t.session
	if t.canRetry || s.version != 0 || len(prefixes) == 0 {
		return nil
	}
	response, gateway, err := s.client.waitForLease(ctx, s.gateway, &quirev1.TakeTurnRequest{Prefixes: prefixes, HoldMs: uint32(lease.DefaultTerm.Milliseconds())})
	if err == nil {
		s.gateway, s.turn.ticket, s.version, s.isVerified = gateway, response.Ticket, response.Snapshot, response.Snapshot != 0
	}
	return err
}
