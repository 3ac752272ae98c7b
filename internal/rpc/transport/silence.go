package transport

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// HasReceivedWithin reports whether the peer has answered anything within duration. A local peer always has.
func (p *Peer) HasReceivedWithin(duration time.Duration) bool {
	for lane := range p.connections {
		if c := p.connections[lane].Load(); c != nil && c.isEstablished.Load() && time.Since(c.creationTime)-time.Duration(c.lastReceiveTime.Load()) < duration {
			return true
		}
	}
	return p.local != nil
}

// WithSilenceTimeout returns a context that ends once the peer has answered no call for maxSilence, or
// after timeout. Doing the work of a peer that is merely busy elsewhere would add to an overload.
func (p *Peer) WithSilenceTimeout(parent context.Context, maxSilence, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	startTime := time.Now()
	timer := time.AfterFunc(maxSilence, func() {
		defer cancel()
		for time.Since(startTime) < timeout && p.HasReceivedWithin(maxSilence) {
			if !lifetime.Sleep(ctx, maxSilence/8) {
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
