package routing

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// RefuseMisreadCall is the transport.PoolConfig.CheckCall of a client. A node before release 0.6.0 would ignore a field that
// changes the meaning of a request, such as the filter of a search, so it gets only the calls that describe it.
func RefuseMisreadCall(methodName string, support release.Support) error {
	if support.Max >= release.ClusterVersion6 || methodName == api.GetEndpoints.GetName() || methodName == api.GetClusterStatus.GetName() {
		return nil
	}
	refusal := errcode.New(errcode.Unavailable, "the node runs release %s, which ignores fields of this client's requests; upgrade the cluster, or use a client of its release", support.Release)
	refusal.IsLasting = true
	return refusal
}

// CheckReleases returns an error if two connected nodes run releases that cannot serve together. Their own
// accounts of an outage are then misleading, because an earlier release takes the later one for a stopped node.
func (r *Router) CheckReleases() error {
	gateways := r.list.Load().all
	var newest release.Support
	for _, gateway := range gateways {
		if support := gateway.peer.GetSupport(); cmp.Or(cmp.Compare(support.Max, newest.Max), cmp.Compare(support.Min, newest.Min)) > 0 {
			newest = support
		}
	}
	for _, gateway := range gateways {
		if support := gateway.peer.GetSupport(); support.Max != 0 {
			if mismatch := newest.CheckPeer("the node at "+gateway.address, support); mismatch != nil {
				return mismatch
			}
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
