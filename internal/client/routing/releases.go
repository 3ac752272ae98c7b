package routing

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
)

// CheckReleases returns an error if two connected nodes run releases that cannot serve together. Their own
// accounts of an outage are then misleading, because an earlier release takes the later one for a stopped node.
func (r *Router) CheckReleases() error {
	gateways := r.list.Load().all
	var newest release.Support
	for _, gateway := range gateways {
		if support := gateway.peer.GetSupport(); support.Min > newest.Min {
			newest = support
		}
	}
	for _, gateway := range gateways {
		if support := gateway.peer.GetSupport(); support.Max != 0 && support.Max < newest.Min {
			return newest.CheckPeer("the node at "+gateway.address, support)
		}
	}
	return nil
}

// describeReleaseMismatch returns the mismatch that the client or a node has found during a failed call, or "".
func (r *Router) describeReleaseMismatch(records []attemptRecord) string {
	if slices.ContainsFunc(records, func(record attemptRecord) bool { return errcode.Has(record.err, errcode.Overloaded) }) {
		return ""
	}
	if mismatch := r.CheckReleases(); mismatch != nil {
		return mismatch.Error()
	}
	for _, record := range records {
		if isReply(record.err) && strings.Contains(record.err.Error(), release.MismatchAdvice) {
			return errcode.From(record.err).Message + " (reported by " + record.gateway.address + ")"
		}
	}
	return ""
}
