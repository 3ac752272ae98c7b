package sequencer_test

import (
	"bytes"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestWriterDoesNotOvertakeTheSlowEntryOfALeaseHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaseID, encodingDuration = 7, 200 * time.Millisecond
		clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2, IsCommitGateway: true}}}
		cluster := environmenttest.NewCluster(t, clusterMap)
		// Computation takes no simulated time, so the clock that stamps an entry delays it.
		var delaysNextEntry atomic.Bool
		voterEnvironment := cluster.Environments[1]
		voterEnvironment.Clock = func() time.Time {
			if delaysNextEntry.Load() && bytes.Contains(debug.Stack(), []byte("appendRecords")) && delaysNextEntry.Swap(false) {
				time.Sleep(encodingDuration)
			}
			return time.Now()
		}
		startVoter(t, voterEnvironment, vfs.NewMem(), clusterMap)
		client := sequencer.NewClient(cluster.Environments[2])
		t.Cleanup(client.Close)
		grant, err := client.RequestLease(t.Context(), &sequencerpb.LeaseRequest{
			Id: leaseID, Kind: uint32(lease.KindShort), TermMs: 1000, Protected: topology.EncodeRangeSet(keyspace.RangeSet{keyspace.NewPrefixRange("source/")}),
		}, time.Second)
		if err != nil {
			t.Fatal(err)
		}
		requireCommit := func(record certifier.Record, id lease.ID) {
			record.Snapshot = grant.Position.Version
			copy(record.ID.Hash[:], record.WriteKeys[0])
			item := newItem(&record)
			item.RangeLeaseID = id
			if decision := certifyItem(t, client, item, time.Time{}); decision.Err != nil || decision.Outcomes[0].Status != certifier.StatusCommitted {
				t.Errorf("the record that writes %q got %+v, expected a commit", record.WriteKeys, decision)
			}
		}
		delaysNextEntry.Store(true)
		var holder sync.WaitGroup
		holder.Go(func() {
			requireCommit(certifier.Record{ReadKeys: []string{"source/key"}, WriteKeys: []string{"target/key"}}, leaseID)
		})
		time.Sleep(encodingDuration / 2)
		if delaysNextEntry.Load() {
			t.Error("the entry of the holder was not delayed")
		}
		requireCommit(certifier.Record{WriteKeys: []string{"source/key"}}, 0)
		holder.Wait()
	})
}
