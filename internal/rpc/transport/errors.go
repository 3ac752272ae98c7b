package transport

import (
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

var (
	// ErrNotSent reports that no handler ran, so the request had no effect. The error's code is
	// Unavailable unless the request was refused for a specific cause, such as Overloaded.
	ErrNotSent = errors.New("request not sent")
	// ErrNoReply reports that the handler may have run or may still run. The code is Unavailable.
	ErrNoReply = errors.New("no reply")
)

var (
	errConnectionClosed = errors.New("connection closed")
	errPoolClosed       = errors.New("connection pool closed")
	errServerClosed     = errors.New("server closed")
	errNoAddress        = errors.New("target has no address")
)

// deliveryError is a failure of the transport, as opposed to an error returned by a handler.
type deliveryError struct {
	// wrapped holds an *errcode.Error, then ErrNotSent or ErrNoReply, then any context error.
	wrapped []error
}

func (e *deliveryError) Error() string   { return e.wrapped[0].Error() }
func (e *deliveryError) Unwrap() []error { return e.wrapped }

// newNotSentError keeps the code of cause, if it has one. It does not wrap cause, so that a dial
// timeout is not mistaken for the end of the caller's context.
func newNotSentError(method string, target Target, cause error) *deliveryError {
	reason, isCoded := errors.AsType[*errcode.Error](cause)
	if !isCoded {
		reason = errcode.New(errcode.Unavailable, "%v", cause)
	}
	coded := errcode.New(reason.Code, "%s to %s not delivered: %s", method, target, reason.Message).CopyOutage(reason)
	return &deliveryError{wrapped: []error{coded, ErrNotSent}}
}

// newNoReplyError discards the code of cause, because most codes promise that nothing happened.
func newNoReplyError(method string, target Target, cause error) *deliveryError {
	coded := errcode.New(errcode.Unavailable, "no reply to %s from %s: %v", method, target, cause)
	return &deliveryError{wrapped: []error{coded, ErrNoReply}}
}

// withContextError also wraps contextErr, unless it is nil.
func (e *deliveryError) withContextError(contextErr error) *deliveryError {
	if contextErr != nil {
		e.wrapped = append(e.wrapped, contextErr)
	}
	return e
}

func newTooLargeError(description string, size int) *errcode.Error {
	return errcode.New(errcode.TooLarge, "%s has %d bytes; the limit is %d", description, size, MaxMessageBytes)
}

// String returns the address, with the node id if there is one.
func (t Target) String() string {
	if t.NodeID == 0 {
		return t.Address
	}
	return fmt.Sprintf("node %d (%s)", t.NodeID, t.Address)
}
