package shard

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	differenceFileName      = "difference"
	differenceFormatVersion = 1
)

// DifferenceRecord is the result of the collector's comparisons of replicas. Every node stores one,
// because the leader and the only correct replica may stop together.
type DifferenceRecord struct {
	// DifferingRanges had unequal replicas, and no comparison of all their replicas has found them equal since.
	DifferingRanges keyspace.RangeSet
	// LackingRanges are those in which this replica had fewer keys than another. It is no source for them, or for the retentions.
	LackingRanges keyspace.RangeSet
	// SourcelessRanges are the LackingRanges in which every other replica lacks keys too, or has left the cluster. Only those are served to readers.
	SourcelessRanges keyspace.RangeSet
}

// IsEmpty reports whether the record has no range.
func (d DifferenceRecord) IsEmpty() bool {
	return len(d.DifferingRanges) == 0 && len(d.LackingRanges) == 0
}

type differenceStore struct {
	current atomic.Pointer[DifferenceRecord]
	// writeMutex serializes the changes of current and of the file.
	writeMutex sync.Mutex
}

// loadDifferenceRecord treats an unreadable file as a difference in all ranges, which the next complete comparison clears.
func (r *Replica) loadDifferenceRecord() {
	var stored shardpb.DifferenceRecord
	payload, err := durable.ReadFile(r.env.FS, r.getPath(differenceFileName), differenceFormatVersion)
	if err == nil {
		err = stored.UnmarshalVT(payload)
	}
	record := DifferenceRecord{topology.DecodeRangeSet(stored.DifferingRanges), topology.DecodeRangeSet(stored.LackingRanges), topology.DecodeRangeSet(stored.SourcelessRanges)}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.env.Logger.Warn("the record of replica differences is unreadable; no chunk is swept until all replicas have been compared", "error", err)
		record = DifferenceRecord{DifferingRanges: allKeys}
	}
	r.difference.current.Store(&record)
}

// GetDifferenceRecord returns the current record, which is immutable.
func (r *Replica) GetDifferenceRecord() DifferenceRecord { return *r.difference.current.Load() }

// UpdateDifferenceRecord applies change to the record. The result takes effect even if the write of its file fails,
// as on a full disk. Each collection writes a non-empty record again.
func (r *Replica) UpdateDifferenceRecord(change func(next *DifferenceRecord)) {
	r.difference.writeMutex.Lock()
	defer r.difference.writeMutex.Unlock()
	next := r.GetDifferenceRecord()
	wasEmpty := next.IsEmpty()
	if change(&next); wasEmpty && next.IsEmpty() {
		return
	}
	r.difference.current.Store(&next)
	if err := r.writeDifferenceRecord(r.directory); err != nil {
		r.env.Logger.Warn("the write of the record of replica differences failed", "error", err)
	}
}

// writeDifferenceRecord stores the current record for the replica in directory.
func (r *Replica) writeDifferenceRecord(directory string) error {
	record := r.GetDifferenceRecord()
	stored := &shardpb.DifferenceRecord{
		DifferingRanges: topology.EncodeRangeSet(record.DifferingRanges), LackingRanges: topology.EncodeRangeSet(record.LackingRanges),
		SourcelessRanges: topology.EncodeRangeSet(record.SourcelessRanges),
	}
	payload, err := stored.MarshalVT()
	if err != nil {
		return err
	}
	return durable.WriteFile(r.env.FS, r.env.FS.PathJoin(directory, differenceFileName), differenceFormatVersion, payload)
}

// getRefusedRanges returns the ranges that readers must get from another replica, since this one lacks keys there.
func (r *Replica) getRefusedRanges() keyspace.RangeSet {
	record := r.difference.current.Load()
	if len(record.SourcelessRanges) == 0 {
		return record.LackingRanges
	}
	return record.LackingRanges.Subtract(record.SourcelessRanges)
}

// selectSourceRanges returns the part of held that the sender of request may copy, or count as an intact copy.
func (r *Replica) selectSourceRanges(held keyspace.RangeSet, request *shardpb.ProbeRequest) keyspace.RangeSet {
	lacking := r.GetDifferenceRecord().LackingRanges
	if len(lacking) == 0 {
		return held
	} else if request.NeedsRetentions {
		return nil
	}
	return held.Subtract(lacking)
}

// reportUnreadableRanges sets report.UnreadableRanges and UnreadableVersion. held and report.DurableVersion are results of getDurableState.
func (r *Replica) reportUnreadableRanges(report *topologypb.NodeReport, held keyspace.RangeSet) {
	record := r.GetDifferenceRecord()
	if record.IsEmpty() {
		return
	}
	unreadable, version := held.Intersect(r.getDamagedRanges()), report.DurableVersion
	if r.incompleteRecovery.Load() != nil {
		// The next start may recover any assigned range, at a version that this one cannot read.
		unreadable, version = r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID), 0
	}
	report.UnreadableRanges, report.UnreadableVersion = topology.EncodeRangeSet(unreadable.Intersect(record.DifferingRanges).Subtract(record.LackingRanges)), version
}
