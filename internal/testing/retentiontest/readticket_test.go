package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// A stated history snapshot without a ticket is what a client of release 0.6.0 sends. The first reads fill the caches and leases.
func TestEveryNodeRefusesAPurgedObjectAtOnce(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		f.setRetention("retained/", time.Hour)
		var clients []*quire.Client
		for index := range 5 {
			config := f.cluster.GetClientConfig(index)
			config.DisableDiscovery = true
			clients = append(clients, requireValue(quire.Connect(f.Context(), config)))
			defer clients[index].Close()
		}
		for _, prefix := range []string{"live/", "retained/"} {
			version := f.putText(prefix+"a", "purged")
			f.putText(prefix+"a", "new")
			if prefix == "retained/" {
				f.passReadWindow()
			}
			ctx := api.WithHistorySnapshot(f.Context(), f.putText("clock", ""))
			if prefix == "live/" {
				ctx = api.WithHistorySnapshot(f.Context(), version)
			}
			readAll := func() (errs []error) {
				for _, client := range clients {
					errs = append(errs, getError(client.ReadAt(ctx, version, quire.Reads{Gets: []string{prefix + "a"}})),
						getError(client.Begin(quire.AtSnapshot(version)).List(ctx, prefix)),
						getError(client.Begin(quire.AtSnapshot(version)).Get(f.Context(), prefix+"a")))
				}
				return errs
			}
			for _, err := range readAll() {
				requireValue(0, err)
			}
			requireValue(f.client.Purge(f.Context(), prefix))
			for _, err := range readAll() {
				f.requireError(err, quire.ErrSnapshotTooOld, "precedes the purge")
			}
		}
	})
}

func TestOpenTransactionOutlastsAPurgeAndReadsWithoutALeader(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		ctx, version := f.Context(), f.putText("t/a", "old")
		snapshot := requireValue(f.client.Snapshot(ctx))
		defer snapshot.Close()
		fresh, stated := f.client.Begin(), f.client.Begin(quire.AtSnapshot(version))
		for _, tx := range []*quire.Tx{fresh, stated} {
			requireValue(tx.List(ctx, "other/"))
		}
		f.putText("t/a", "new")
		requireValue(f.client.Purge(ctx, "t/"))
		f.cluster.Partition([]int{0}, []int{1}, []int{2})
		time.Sleep(2 * time.Second)
		for index, tx := range []*quire.Tx{fresh, stated, f.client.Begin(quire.AtSnapshot(version))} {
			if index == 2 {
				ctx = snapshot.ShareWith(ctx)
			}
			if object, err := tx.Get(ctx, "t/a"); err != nil || string(object.Body) != "old" {
				f.Fatalf("transaction %d reads %+v with error %v, expected the purged object", index, object, err)
			}
		}
	})
}

func TestTicketBelowTheReadFloorExemptsNoLaterSnapshot(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		closed := requireValue(f.client.Snapshot(f.Context()))
		requireValue(0, closed.Close())
		f.passReadWindow()
		version := f.putText("t/a", "purged")
		f.putText("t/a", "new")
		requireValue(f.client.Purge(f.Context(), "t/"))
		f.requireError(getError(f.client.ReadAt(closed.ShareWith(f.Context()), version, quire.Reads{Gets: []string{"t/a"}})), quire.ErrSnapshotTooOld, "precedes the purge")
	})
}

// No node issues a ticket, since one of release 0.6.0 would refuse the field.
func TestOpenSnapshotOutlastsAPurgeBeforeTheUpgradeIsFinalized(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.ClusterVersion6, func(f *fixture) {
		version := f.putText("t/a", "old")
		snapshot := requireValue(f.client.Snapshot(f.Context()))
		defer snapshot.Close()
		f.putText("t/a", "new")
		requireValue(f.client.Purge(f.Context(), "t/"))
		requireValue(snapshot.Get(f.Context(), "t/a"))
		if ticket := api.GetReadTicket(snapshot.ShareWith(f.Context())); ticket != nil {
			f.Errorf("the snapshot has the ticket %x, expected none", ticket)
		}
		f.requireError(getError(f.client.Begin(quire.AtSnapshot(version)).Get(f.Context(), "t/a")), quire.ErrSnapshotTooOld, "precedes the purge")
	})
}

func TestTransactionAtAStatedSnapshotRefusesAnErasedObject(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		erased := f.putText("b/a", "erased")
		f.replaceVersion(erased, "new")
		f.requireError(getError(f.client.Begin(quire.AtSnapshot(erased)).Get(f.Context(), "b/a")), quire.ErrSnapshotTooOld, "was erased")
	})
}

func TestScanOfVersionsFailsIfALaterPurgeOverlapsItsRemainder(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("b/", time.Hour)
		f.putText("b/z/kept", "kept")
		snapshot := f.putText("b/d/deleted", "purged")
		requireValue(f.client.Delete(f.Context(), "b/d/deleted"))
		requireValue(f.client.Purge(f.Context(), "b/d/"))
		// The second scans follow the sweep of the rows.
		for range 2 {
			var scanErr error
			for _, err := range f.client.ScanVersions(f.Context(), quire.VersionScan{Prefix: "b/", Snapshot: snapshot}) {
				scanErr = err
			}
			f.requireError(scanErr, quire.ErrSnapshotTooOld, "precedes the purge")
			f.requireScan(quire.VersionScan{Prefix: "b/", Snapshot: snapshot, Start: "b/e"}, "b/z/kept=4")
			f.passReadWindow()
			time.Sleep(10 * time.Minute)
		}
	})
}
