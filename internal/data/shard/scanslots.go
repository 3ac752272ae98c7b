package shard

import (
	"context"
	"runtime"
	"strings"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// newScanSlots returns the queue that keeps history queries and sums to half of the processors. It refuses nothing, since
// a router avoids a replica that has refused, for every tenant. The gateways' reservations bound the waiters.
func newScanSlots() *admission.Queue {
	return &admission.Queue{Name: "scan slots", Capacity: admission.ComputeSlotCapacity(int64(max(1, runtime.GOMAXPROCS(0)/2)))}
}

// acquireScanSlot waits in the flow of the top-level prefix of key. The caller releases the ticket to r.scanSlots.
func (r *Replica) acquireScanSlot(ctx context.Context, key string) (admission.Ticket, error) {
	tenant, _, _ := strings.Cut(key, "/")
	return r.scanSlots.WaitForAdmission(ctx, admission.NewClassFlow(tenant, ""), admission.SlotCost)
}
