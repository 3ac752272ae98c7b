package sequencer

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestAppendsObeyLeasesWithoutWaitingForAScan(t *testing.T) {
	runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
		ranges := topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.NewPrefixRange("a/")))
		table.addRequest(&sequencerpb.LeaseRequest{Id: 1, Protected: ranges, Writes: ranges, TermMs: 1000})
		next := table.addRequest(&sequencerpb.LeaseRequest{Id: 2, Protected: ranges, Writes: ranges, TermMs: 1000})
		var records [][]byte
		for _, key := range []string{"a/other", "b/other", "a/holder", "a/later"} {
			records = append(records, certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: []string{key}}))
		}
		body := certifier.EncodeRuns(certifier.Run{Ref: object.BatchRef{GroupID: 1, BatchID: 1}, Records: records})
		part := &entryPart{body: body, recordCount: len(records), order: &sequencerpb.Order{LeaseIds: map[uint32]uint64{2: 1}}}

		table.queueMutex.Lock()
		_, endAppend := table.beginAppend([]*entryPart{part})
		table.queueMutex.Unlock()
		if !slices.Equal(part.blockedIndexes, []int{0}) {
			t.Errorf("records %v are blocked, expected only the one before the holder's", part.blockedIndexes)
		}

		<-next.done
		versions := make(chan keyspace.Version, 1)
		go func() { versions <- next.waitForVersion() }()
		if synctest.Wait(); len(versions) > 0 {
			t.Error("the next holder got its version before the earlier append had ended")
		}
		endAppend()
		<-versions
		table.endLease(2)
	})
}
