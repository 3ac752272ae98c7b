package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
)

const (
	// supportHeader carries a node's release.Support in both directions of a handshake, also in a refusal.
	// A later release may append values.
	supportHeader = "Quire-Support"
	supportLayout = "%d %d %q"
	// legacyRefusalPrefix starts the answer of release.Legacy at PeerPath.
	legacyRefusalPrefix = "this node serves peers at "
)

func formatSupport(support release.Support) string {
	return fmt.Sprintf(supportLayout, support.Min, support.Max, support.Release)
}

// parseSupport returns nil if header states no Support, as that of a client does.
func parseSupport(header http.Header) *release.Support {
	var support release.Support
	if _, err := fmt.Sscanf(header.Get(supportHeader), supportLayout, &support.Min, &support.Max, &support.Release); err != nil {
		return nil
	}
	return &support
}

// isProtocolOffered reports whether protocolToken is one of the frame formats in an Upgrade header.
func isProtocolOffered(offer string) bool {
	for token := range strings.SplitSeq(offer, ",") {
		if strings.TrimSpace(token) == protocolToken {
			return true
		}
	}
	return false
}

// SetSupport makes the server refuse nodes with which it has no cluster version in common. It must precede ServeHTTP.
func (s *Server) SetSupport(getSupport func() release.Support) { s.getSupport = getSupport }

// negotiateSupport adds the server's Support to responseHeader, and returns an error if the caller's excludes it.
func (s *Server) negotiateSupport(requestHeader, responseHeader http.Header) error {
	if s.getSupport == nil {
		return nil
	}
	own := s.getSupport()
	responseHeader.Set(supportHeader, formatSupport(own))
	if caller := parseSupport(requestHeader); caller != nil {
		if err := own.CheckPeer("the caller", *caller); err != nil {
			return errcode.New(errcode.Unavailable, "%v", err)
		}
	}
	return nil
}

// recordSupport stores the Support of the server that answered a handshake with header and refusal, which may be
// nil. It returns a *release.MismatchError, or else refusal.
func (p *Peer) recordSupport(header http.Header, refusal error) error {
	support, config := parseSupport(header), &p.pool.config
	isLegacy := refusal == nil && config.Path == ClientPath || refusal != nil && strings.HasPrefix(errcode.From(refusal).Message, legacyRefusalPrefix)
	if support == nil && isLegacy {
		support = &release.Legacy
	}
	if p.support.Store(support); support == nil || config.GetSupport == nil {
		return refusal
	}
	mismatch := config.GetSupport().CheckPeer(p.target.String(), *support)
	if mismatch == nil {
		return refusal
	}
	if config.OnMismatch != nil {
		config.OnMismatch(mismatch)
	}
	return mismatch
}

// checkCall applies PoolConfig.CheckCall after the handshake. Behind a load balancer, a peer's connections may reach different releases.
func (c *clientConnection) checkCall(method methodInfo) error {
	if check := c.peer.pool.config.CheckCall; check != nil {
		return check(method.name, *cmp.Or(c.serverSupport.Load(), &release.Legacy))
	}
	return nil
}

// GetSupport returns what the node stated in its latest handshake, or the zero value unless that succeeded.
func (p *Peer) GetSupport() release.Support {
	if p.local != nil && p.local.getSupport != nil {
		return p.local.getSupport()
	}
	if support := p.support.Load(); support != nil && p.dialFailure.Load() == nil {
		return *support
	}
	return release.Support{}
}

// CheckRelease returns the *release.MismatchError with which the latest dial failed, or nil. It does no I/O.
func (p *Peer) CheckRelease() error {
	if failure := p.dialFailure.Load(); failure != nil {
		if mismatch, isMismatch := errors.AsType[*release.MismatchError](failure.err); isMismatch {
			return mismatch
		}
	}
	return nil
}
