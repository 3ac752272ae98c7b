package sequencer_test

import (
	"errors"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

// startSoleVoter starts node 1 with slow syncs. Nodes 2 and 3 are for gateways.
func startSoleVoter(t *testing.T) (*environmenttest.Cluster, *certifier.Machine) {
	clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{
		{Id: 1, IsVoter: true}, {Id: 2, IsCommitGateway: true}, {Id: 3, IsCommitGateway: true},
	}}
	cluster := environmenttest.NewCluster(t, clusterMap)
	delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if extension := path.Ext(operation.Path); operation.Kind == errorfs.OpFileSyncData && (extension == ".wal" || extension == ".spare") {
			time.Sleep(2 * time.Millisecond)
		}
		return nil
	})
	return cluster, startVoter(t, cluster.Environments[1], errorfs.Wrap(vfs.NewMem(), delaySync), clusterMap)
}

func newItem(record *certifier.Record) sequencer.Item {
	return sequencer.Item{Run: certifier.Run{Records: [][]byte{certifier.AppendRecord(nil, record)}}}
}

// certifyItem returns the final decision of item.
func certifyItem(t *testing.T, client *sequencer.Client, item sequencer.Item, appendDeadline time.Time) sequencer.Decision {
	decision := client.Certify(t.Context(), []sequencer.Item{item}, appendDeadline)[0]
	if decision.IsHeld() {
		return client.AwaitHeld(t.Context(), item, appendDeadline, decision)
	}
	return decision
}

func TestProposalsShareEntriesAndKeepTheirOwnResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proposalCount, lateGatewayID, lateDelay = 300, 3, 20 * time.Millisecond
		cluster, machine := startSoleVoter(t)
		gateway, lateGateway := sequencer.NewClient(cluster.Environments[2]), sequencer.NewClient(cluster.Environments[lateGatewayID])
		for _, client := range []*sequencer.Client{gateway, lateGateway} {
			t.Cleanup(client.Close)
			if _, err := client.ReadVersion(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		cluster.Network.SetSendDelay(environmenttest.GetAddress(lateGatewayID), lateDelay)
		// certifyRecords proposes two records, whose digests identify them.
		certifyRecords := func(client *sequencer.Client, number int, appendDeadline time.Time) error {
			var run certifier.Run
			for index := range byte(2) {
				record := certifier.Record{Snapshot: 1, WriteKeys: []string{"key"}, WritesDigest: [8]byte{byte(number), byte(number >> 8), index}}
				copy(record.ID.Hash[:], record.WritesDigest[:])
				run.Records = append(run.Records, certifier.AppendRecord(nil, &record))
			}
			decision := certifyItem(t, client, sequencer.Item{Run: run}, appendDeadline)
			outcomes, version, err := decision.Outcomes, decision.Version, decision.Err
			for index, outcome := range outcomes {
				if outcome.Status != certifier.StatusCommitted || outcome.Version > version || outcome.WritesDigest != [8]byte{byte(number), byte(number >> 8), byte(index)} {
					t.Errorf("record %d of proposal %d got outcome %+v in an entry that ends at version %d", index, number, outcome, version)
				}
			}
			return err
		}
		firstIndex := machine.GetWatermarks().LogIndex
		var callers sync.WaitGroup
		for number := range proposalCount {
			time.Sleep(200 * time.Microsecond)
			callers.Go(func() {
				if err := certifyRecords(gateway, 2*number, time.Now().Add(time.Second)); err != nil {
					t.Errorf("proposal %d failed: %v", 2*number, err)
				}
			})
			callers.Go(func() {
				if err := certifyRecords(lateGateway, 2*number+1, time.Now().Add(lateDelay/2)); !errors.Is(err, sequencer.ErrAppendRefused) {
					t.Errorf("late proposal %d returned %v, expected a refusal", 2*number+1, err)
				}
			})
		}
		callers.Wait()
		if marks := machine.GetWatermarks(); marks.Version != 1+2*proposalCount || marks.LogIndex-firstIndex > proposalCount/3 {
			t.Errorf("%d entries reached version %d, expected at most %d entries and version %d", marks.LogIndex-firstIndex, marks.Version, proposalCount/3, 1+2*proposalCount)
		}
	})
}

func TestLargeProposalsShareNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startSoleVoter(t)
		gateway := sequencer.NewClient(cluster.Environments[2])
		t.Cleanup(gateway.Close)
		var callers sync.WaitGroup
		for number := range byte(6) {
			callers.Go(func() {
				record := certifier.Record{Snapshot: 1, WriteKeys: []string{"key"}, Fields: codec.AppendField(nil, 2, make([]byte, 200<<10))}
				record.ID.Hash[0] = number
				if decision := certifyItem(t, gateway, newItem(&record), time.Time{}); decision.Err != nil || decision.Outcomes[0].Version != decision.Version {
					t.Errorf("proposal %d got %+v, expected the last version of its entry", number, decision)
				}
			})
		}
		callers.Wait()
	})
}
