package publicapi

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// peerPrincipalName is no name of a token. The reads of all other nodes have its share of the memory.
const peerPrincipalName = "\x00peers"

// peerCall accounts for a read that this node performs for another one. A small one reserves nothing.
type peerCall struct{ admittedCall }

// AdmitPeerCall charges the results of a call of another node to the memory for requests.
func (s *Server) AdmitPeerCall(ctx context.Context, methodName string) transport.AdmittedCall {
	call := &peerCall{admittedCall{Reservation: admission.Reservation{Context: ctx, Queue: s.memory, ResponseFactor: framedResponseFactor}}}
	call.OpenEmpty(admission.NewClassFlow(peerPrincipalName, methodName))
	return call
}

// AdmitDecoding reserves nothing, because the calling node has bounded the request.
func (*peerCall) AdmitDecoding([]byte) error { return nil }

// AdmitResponse refuses with TooLarge. After Overloaded, the calling node would withhold its small reads too.
func (c *peerCall) AdmitResponse(byteCount int) error {
	if err := c.admittedCall.AdmitResponse(byteCount); err != nil {
		return errcode.New(errcode.TooLarge, "no memory is free for a response of %d bytes: %s", byteCount, errcode.From(err).Message)
	}
	return nil
}
