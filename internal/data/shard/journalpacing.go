package shard

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// maxUnpacedVersions bounds the commits that a read of the journal scans as foreground work, in about 0.1 ms.
const maxUnpacedVersions = 2048

// isCurrentReader reports whether a read of the changes above after needs no pacing.
func (r *Replica) isCurrentReader(after keyspace.Version) bool {
	return r.progress.getApplied() <= after+maxUnpacedVersions && r.journal.IsInMemory(after)
}

// beginPacedRead waits for a slot and for the budget of a read of old changes. The caller calls endRead afterward, which charges
// the time. A byte rate would not bound the work: such a read scans the commits of all ranges, however few it returns.
func (r *Replica) beginPacedRead(ctx context.Context, ranges keyspace.RangeSet) (endRead func(), err error) {
	// Tenants take turns. So do the watches of one tenant and its index builders, whose ranges are seldom prefixes.
	envelope, class := ranges.GetEnvelope(), "range"
	if envelope == keyspace.NewPrefixRange(envelope.Start) {
		class = "prefix"
	}
	ticket, err := r.journalSlots.WaitForAdmission(ctx, admission.NewFlow(class, envelope.Start), admission.SlotCost)
	share := r.env.Background.JournalReads
	if err == nil {
		if delay := share.ChargeBytes(0); delay > 0 && !lifetime.Sleep(ctx, delay) {
			r.journalSlots.Release(ticket)
			err = ctx.Err()
		}
	}
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "the request ended while node %d was serving other readers of old changes: %v", r.env.NodeID, err)
	}
	startTime := time.Now()
	return func() {
		share.ChargeBytes(throttle.ConvertProcessorTime(time.Since(startTime)))
		r.journalSlots.Release(ticket)
	}, nil
}
