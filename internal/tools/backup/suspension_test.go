package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// copyCluster restores a new backup of source to destination.
func copyCluster(t *testing.T, source, destination *quire.Client) error {
	options := newOptions(vfs.NewMem())
	_, err := Create(t.Context(), source, options)
	requireNoError(t, err)
	_, err = Restore(t.Context(), destination, options)
	return err
}

// restoreWithoutOutcomes restores a backup in the format of release 0.2.0, and returns its version.
func restoreWithoutOutcomes(t *testing.T, destination *quire.Client) quire.Version {
	_, files, version := createSmallBackup(t)
	removeClusterID(t, files)
	_, err := Restore(t.Context(), destination, newOptions(files.fs))
	requireNoError(t, err)
	return version
}

func TestAnotherTokenCannotEndAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		_, err := cluster.Connect().BeginRestore(t.Context(), 1, true)
		requireNoError(t, err)
		service, _ := connectWithTokenOptions(t, cluster, quire.TokenOptions{})
		requireError(t, service.FinishOutcomeImport(t.Context()), quire.ErrPermissionDenied)
	})
}

func TestRestoreWithoutOutcomesAllowsNoImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := connectWithTokenOptions(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}), quire.TokenOptions{})
		restoreWithoutOutcomes(t, service)
		other := startEmptyCluster(t, 1)
		requireNoError(t, putWithID(t, other, "id"))
		var importErr error
		for page, err := range other.ExportOutcomes(t.Context(), putNotes(t, other, "note", 1).Version) {
			requireNoError(t, err)
			importErr = service.ImportOutcomes(t.Context(), page)
		}
		requireError(t, importErr, quire.ErrInvalidArgument)
	})
}

func TestSuspendedIDGetsNoFinalRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startEmptyCluster(t, 1)
		_, err := client.BeginRestore(t.Context(), 1, true)
		requireNoError(t, err)
		tx := client.Begin(quire.WithID("move"))
		tx.Move("absent", "destination")
		_, err = tx.Commit(t.Context())
		requireError(t, err, quire.ErrUnavailable)
		_, err = client.Move(t.Context(), "absent", "destination")
		requireError(t, err, quire.ErrNotFound)
	})
}

func TestBackupKeepsTheSuspensionOfChosenIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 3 * time.Minute
		first, third := startEmptyCluster(t, 1), startEmptyCluster(t, 1)
		second := testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{OutcomeRetention: retention}}).Connect()
		restoreWithoutOutcomes(t, first)
		requireNoError(t, copyCluster(t, first, second))
		requireError(t, putWithID(t, second, "id"), quire.ErrUnavailable)
		time.Sleep(2 * retention)
		requireError(t, putWithID(t, second, "id"), quire.ErrUnavailable)
		if status, err := second.GetClusterStatus(t.Context()); err != nil || !strings.Contains(strings.Join(status.Notices, ""), "--accept-lost") {
			t.Fatalf("the status is %+v with error %v, expected a notice of the refusal", status, err)
		}
		requireNoError(t, second.FinishOutcomeImport(t.Context()))
		requireNoError(t, putWithID(t, second, "id"))
		requireNoError(t, copyCluster(t, second, third))
		requireNoError(t, putWithID(t, third, "other-id"))
	})
}

func TestIDWithALostOutcomeIsNeverReportedAsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := startEmptyCluster(t, 1), startEmptyCluster(t, 1)
		foreignVersion := restoreWithoutOutcomes(t, first)
		requireNoError(t, first.FinishOutcomeImport(t.Context()))
		for _, client := range []*quire.Client{first, testcluster.Start(t, testcluster.Options{NodeCount: 1, HasInitialGap: true}).Connect()} {
			_, err := client.ResolveOutcome(t.Context(), "id", foreignVersion)
			requireError(t, err, quire.ErrOutcomeExpired)
		}
		requireNoError(t, copyCluster(t, first, second))
		requireError(t, putWithID(t, second, "id"), quire.ErrOutcomeExpired)
	})
}
