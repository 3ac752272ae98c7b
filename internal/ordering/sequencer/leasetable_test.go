package sequencer

import (
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestAppendsObeyLeasesWithoutWaitingForAScan(t *testing.T) {
	runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
		ranges := topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.NewPrefixRange("a/")))
		table.addRequest(&sequencerpb.LeaseRequest{Id: 1, Protected: ranges, Writes: ranges, TermMs: 1000})
		next := table.addRequest(&sequencerpb.LeaseRequest{Id: 2, Protected: ranges, Writes: ranges, TermMs: 1000})
		own := newProposal(make([]chain, 4))
		for index, key := range []string{"a/other", "b/other", "a/holder", "a/later"} {
			own.chains[index].run.Records = [][]byte{certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: []string{key}})}
		}
		own.chains[2].rangeLeaseID = 1

		table.queueMutex.Lock()
		closed := table.closeEntry([]*proposal{own}, &sequencerpb.LeaderTime{})
		table.queueMutex.Unlock()
		if own.chains[0].status != certifier.StatusBlocked || len(closed.chains) != 3 {
			t.Errorf("the first record has status %v and %d are admitted, expected only the one before the holder's to be blocked", own.chains[0].status, len(closed.chains))
		}

		<-next.done
		versions := make(chan keyspace.Version, 1)
		go func() { versions <- next.waitForVersion() }()
		if synctest.Wait(); len(versions) > 0 {
			t.Error("the next holder got its version before the earlier append had ended")
		}
		table.endEntry(closed, nil)
		<-versions
		table.endLease(2)
	})
}
