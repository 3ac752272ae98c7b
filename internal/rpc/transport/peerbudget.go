package transport

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// The requests of each lane hold at most the node's memory divided by peerMemoryDivisor, or minPeerBudgetBytes.
	peerMemoryDivisor  = 8
	minPeerBudgetBytes = 64 << 20
	// A request of up to maxUnchargedPeerBytes, such as a heartbeat, is never refused for its size.
	maxUnchargedPeerBytes = 64 << 10
	// Requests above maxOrdinaryPeerBytes form a separate flow, so that they leave capacity for chunks and small batches.
	maxOrdinaryPeerBytes = 8 << 20
)

// SetPeerMemory bounds the requests of trusted callers, from before they are read until their handlers return, and the
// unwritten responses of repeatable methods, for a node with memoryBytes. It must be called before the server serves.
//
// LaneConsensus is exempt, so that no load delays Raft: only voters use it, and each connection has one message in memory.
func (s *Server) SetPeerMemory(memoryBytes int64) {
	for lane := range laneCount {
		if lane != LaneConsensus {
			s.peerBudgets[lane] = &admission.Queue{Name: "request bytes of other nodes", Capacity: max(minPeerBudgetBytes, memoryBytes/peerMemoryDivisor)}
			s.responseBudgets[lane] = newByteBudget(s.peerBudgets[lane].Capacity)
		}
	}
}

// selectAdmission returns the function that must admit a request of payloadBytes, or nil.
func (c *serverConnection) selectAdmission(payloadBytes int) AdmitFunc {
	if c.peerBudget != nil && payloadBytes > maxUnchargedPeerBytes {
		return c.admitPeerRequest
	}
	return c.server.admit
}

// admitPeerRequest does not wait, since that would delay the connection's other calls. Requests of over half of the
// budget run one at a time.
func (c *serverConnection) admitPeerRequest(ctx context.Context, _ string, payloadBytes int) (AdmittedCall, error) {
	var flow admission.Flow
	if payloadBytes > maxOrdinaryPeerBytes {
		flow = admission.NewClassFlow("large", "")
	}
	ticket, err := c.peerBudget.TryAdmit(flow, min(int64(payloadBytes), c.peerBudget.Capacity/2))
	if err != nil {
		return nil, err
	}
	return &peerCall{Context: ctx, budget: c.peerBudget, ticket: ticket}, nil
}

// peerCall is an AdmittedCall that accounts only for its payload.
type peerCall struct {
	context.Context
	budget *admission.Queue
	ticket admission.Ticket
}

func (*peerCall) AdmitDecoding([]byte) error { return nil }

func (*peerCall) AdmitResponse(int) error { return nil }

func (*peerCall) GetOwner() string { return "" }

func (c *peerCall) Release() { c.budget.Release(c.ticket) }
