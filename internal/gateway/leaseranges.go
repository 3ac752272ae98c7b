package gateway

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// sealedLeaseFormat is the first byte of a sealed lease. No tokenFormatVersion has this value.
const sealedLeaseFormat = 0x80

// A lease on unleasedRanges would let one tenant delay another. All tokens share the epoch tombstones. Erasure keys are
// ordered by version, so their summary spans tenants, and each comes with a conflict key that the lease has.
var unleasedRanges = keyspace.NewRangeSet(keyspace.NewPrefixRange(keyspace.EpochTombstonePrefix), keyspace.ErasureKeyRange)

func newKeyRange(key string) keyspace.Range {
	return keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}
}

func buildRangeSet(keys []string, ranges []keyspace.Range) keyspace.RangeSet {
	ranges = slices.Grow(slices.Clip(ranges), len(keys))
	for _, key := range keys {
		ranges = append(ranges, newKeyRange(key))
	}
	return keyspace.NewRangeSet(ranges...)
}

// newLeaseRequest returns a request of bounded size whose ranges cover protected and writes.
func newLeaseRequest(protected, writes keyspace.RangeSet) *sequencerpb.LeaseRequest {
	return &sequencerpb.LeaseRequest{
		Protected: topology.EncodeRangeSet(lease.SummarizeLeaseRanges(protected.Subtract(unleasedRanges))),
		Writes:    topology.EncodeRangeSet(lease.SummarizeLeaseRanges(writes.Subtract(unleasedRanges))),
	}
}

// sealLease returns CommitResponse.Lease: the lease under which attempt would have committed, with the
// widening of heldLease. The signature shows that the principal may access those ranges.
func (g *Gateway) sealLease(ctx context.Context, attempt *commitAttempt, heldLease []byte) ([]byte, error) {
	record := &attempt.record
	writes := buildRangeSet(record.WriteKeys, nil)
	protected, missCount := buildRangeSet(slices.Concat(record.ReadKeys, attempt.reads.witnesses), record.ReadRanges).Union(writes), uint32(0)
	// heldLease is empty for most attempts, and has an invalid signature after a key rotation.
	if held, err := g.openLease(ctx, heldLease); err == nil {
		var widened keyspace.RangeSet
		widened, missCount = widenLease(held, &attempt.outcome, getTokenPrefix(ctx))
		protected = protected.Union(widened)
	}
	request := newLeaseRequest(protected, writes)
	request.Principal, request.MissCount = getTokenPrefix(ctx), missCount
	message, err := request.MarshalVT()
	return g.signMessage(ctx, sealedLeaseFormat, message), err
}

// getTokenPrefix separates a token from a narrower one that has replaced it under the same principal.
func getTokenPrefix(ctx context.Context) string {
	principal, _ := auth.GetPrincipal(ctx)
	return principal.Prefix
}

func (g *Gateway) openLease(ctx context.Context, sealed []byte) (*sequencerpb.LeaseRequest, error) {
	request := &sequencerpb.LeaseRequest{}
	if message, isSigned := g.verifyMessage(ctx, sealedLeaseFormat, sealed); !isSigned || request.UnmarshalVT(message) != nil || request.Principal != getTokenPrefix(ctx) {
		return nil, errcode.New(errcode.InvalidArgument, "lease was not issued by this cluster to this principal, or was altered")
	}
	return request, nil
}
