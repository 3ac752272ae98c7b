package sequencer_test

import (
	"errors"
	"path"
	"slices"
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
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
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
			outcomes, version, err := client.Certify(t.Context(), certifier.EncodeRuns(run), appendDeadline, nil)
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
				outcomes, version, err := gateway.Certify(t.Context(), certifier.EncodeRuns(certifier.Run{Records: [][]byte{certifier.AppendRecord(nil, &record)}}), time.Time{}, nil)
				if err != nil || outcomes[0].Version != version {
					t.Errorf("proposal %d got outcomes %+v and error %v, expected the last version of its entry, %d", number, outcomes, err, version)
				}
			})
		}
		callers.Wait()
	})
}

func TestProposalFollowsItsPredecessors(t *testing.T) {
	const timeout = 50 * time.Millisecond
	type proposal struct {
		sendDelay    time.Duration
		predecessors []uint64
	}
	// Proposal i has ticket i+1.
	for name, test := range map[string]struct {
		proposals        []proposal
		expectedVersions []uint64
		isTimedOut       bool
	}{
		"earlier predecessor": {[]proposal{{0, nil}, {10 * time.Millisecond, []uint64{1}}}, []uint64{2, 3}, false},
		"later predecessors":  {[]proposal{{0, []uint64{2, 3}}, {20 * time.Millisecond, nil}, {10 * time.Millisecond, nil}}, []uint64{4, 3, 2}, false},
		"chain":               {[]proposal{{0, []uint64{2}}, {time.Millisecond, []uint64{3}}, {10 * time.Millisecond, nil}}, []uint64{4, 3, 2}, false},
		"cycle":               {[]proposal{{0, []uint64{2}}, {10 * time.Millisecond, []uint64{1}}}, []uint64{3, 2}, false},
		"absent predecessor":  {[]proposal{{0, []uint64{9}}, {10 * time.Millisecond, nil}}, []uint64{3, 2}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, _ := startSoleVoter(t)
			gateway := sequencer.NewClient(cluster.Environments[2])
			t.Cleanup(gateway.Close)
			if _, err := gateway.ReadVersion(t.Context()); err != nil {
				t.Fatal(err)
			}
			var callers sync.WaitGroup
			versions, startTime := make([]uint64, len(test.proposals)), time.Now()
			for index, next := range test.proposals {
				callers.Go(func() {
					time.Sleep(next.sendDelay)
					record := certifier.Record{Snapshot: 1, WriteKeys: []string{"key"}}
					record.ID.Hash[0] = byte(index)
					order := &sequencerpb.Order{Tickets: []uint64{uint64(index + 1)}, Predecessors: next.predecessors, TimeoutUs: uint32(timeout.Microseconds())}
					outcomes, _, err := gateway.Certify(t.Context(), certifier.EncodeRuns(certifier.Run{Records: [][]byte{certifier.AppendRecord(nil, &record)}}), time.Time{}, order)
					if err == nil {
						versions[index] = outcomes[0].Version
					}
				})
			}
			callers.Wait()
			if elapsed := time.Since(startTime); !slices.Equal(versions, test.expectedVersions) || (elapsed >= timeout) != test.isTimedOut {
				t.Errorf("%s: got versions %v after %v, expected %v with isTimedOut %v", name, versions, elapsed, test.expectedVersions, test.isTimedOut)
			}
		})
	}
}
