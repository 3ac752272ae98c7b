package transport

import "context"

// bulkRequestBudgetBytes bounds the encoded requests of LaneBulk that await their write to one node. It holds two full chunks.
const bulkRequestBudgetBytes = 8<<20 + maxUnchargedPeerBytes

// requestReservation is the part of a connection's requestBudget that one request holds.
type requestReservation struct {
	budget    byteBudget
	byteCount int64
}

func (r requestReservation) Release() { r.budget.Release(r.byteCount) }

// startCallWithinBudget is startCall that first waits for the connection's requestBudget, if it has one, and then for a
// short queue if the shared budget is exceeded. A larger request waits for all of requestBudget. Closing the connection ends both waits.
func (c *clientConnection) startCallWithinBudget(ctx context.Context, method methodInfo, request encoder, requestBytes int) (call *outgoingCall, err error) {
	if byteCount := min(int64(requestBytes), c.requestBudget.capacity); byteCount > maxUnchargedPeerBytes {
		c.addWaitingCalls(1)
		defer c.addWaitingCalls(-1)
		if err := c.requestBudget.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
		defer c.queue.releaseWhenWritten(requestReservation{c.requestBudget, byteCount})
	}
	if !c.queue.sharedBudget.isExceeded() {
		return c.startCall(method, request, requestBytes)
	}
	c.addWaitingCalls(1)
	defer c.addWaitingCalls(-1)
	err = c.queue.runWhenShort(ctx, func() (err error) {
		call, err = c.startCall(method, request, requestBytes)
		return err
	})
	return call, err
}
