package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const ledgerKey = "acme/ledger"

// appendOnce appends name to the ledger under the idempotency key name. Its first attempt aborts.
func appendOnce(t *testing.T, client *quire.Client, name string) quire.Result {
	t.Helper()
	isFirstAttempt := true
	result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
		ledger, err := tx.Get(t.Context(), ledgerKey)
		if err == nil && isFirstAttempt {
			_, err = client.Put(t.Context(), ledgerKey, ledger.Body)
		}
		if isFirstAttempt = false; err == nil {
			tx.Put(ledgerKey, []byte(string(ledger.Body)+name))
		}
		return err
	}, quire.WithIdempotencyKey(name))
	requireNoError(t, err)
	return result
}

func connectWithToken(t *testing.T, cluster *testcluster.Cluster, replacedID string) (client *quire.Client, accessKeyID string) {
	return connectWithTokenOptions(t, cluster, quire.TokenOptions{Prefix: "acme/", Replaces: replacedID})
}

func connectWithTokenOptions(t *testing.T, cluster *testcluster.Cluster, options quire.TokenOptions) (client *quire.Client, accessKeyID string) {
	token, err := cluster.Connect().CreateToken(t.Context(), options)
	requireNoError(t, err)
	config := cluster.GetClientConfig()
	config.Token = token.Secret
	client, err = quire.Connect(api.WithHiddenWrites(t.Context()), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client, token.AccessKeyID
}

func TestIdempotencyKeyCommitsOnceAcrossARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := testcluster.Start(t, testcluster.Options{NodeCount: 1}), testcluster.Start(t, testcluster.Options{NodeCount: 3})
		service, accessKeyID := connectWithToken(t, source, "")
		_, err := service.Put(t.Context(), ledgerKey, nil)
		requireNoError(t, err)
		appendOnce(t, source.Connect(), "root;")
		saved := appendOnce(t, service, "saved;")
		appendOnce(t, service, "lost;")

		// The backup resumes at a version that lacks the last commit.
		options := newOptions(vfs.NewMem())
		requireNoError(t, options.FS.MkdirAll(testDirectory, 0o700))
		requireNoError(t, newTestStore(options.FS).writeCheckpoint(checkpoint{saved.Version, service.GetClusterID(), time.Now()}))
		_, err = Create(t.Context(), source.Connect(), options)
		requireNoError(t, err)
		_, err = Restore(t.Context(), destination.Connect(), options)
		requireNoError(t, err)

		service, _ = connectWithToken(t, destination, accessKeyID)
		appendOnce(t, destination.Connect(), "root;")
		resent, err := service.SnapshotAt(t.Context(), appendOnce(t, service, "saved;").Version)
		requireNoError(t, err)
		defer resent.Close()
		appendOnce(t, service, "lost;")
		for reader, expected := range map[quire.Reader]string{resent: "root;saved;", service: "root;saved;lost;"} {
			ledger, err := reader.Get(t.Context(), ledgerKey)
			if requireNoError(t, err); string(ledger.Body) != expected {
				t.Errorf("the ledger is %q, expected %q", ledger.Body, expected)
			}
		}
	})
}

func TestChosenIDsOfSeveralPagesSurviveARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idCount = 9000
		source, destination, options := startEmptyCluster(t, 1), startEmptyCluster(t, 1), newOptions(vfs.NewMem())
		commitPut := func(client *quire.Client, id int, body string) error {
			tx := client.Begin(quire.WithID(fmt.Sprint("id-", id)))
			tx.Put("key", []byte(body))
			_, err := tx.Commit(t.Context())
			return err
		}
		commitAll := func(client *quire.Client) {
			var commits errgroup.Group
			commits.SetLimit(100)
			for id := range idCount {
				commits.Go(func() error { return commitPut(client, id, "body") })
			}
			requireNoError(t, commits.Wait())
		}
		commitAll(source)
		first, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		// An update must retain the pages of the earlier version.
		requireNoError(t, commitPut(source, idCount, "body"))
		options.CanReplace = true
		_, err = Create(t.Context(), source, options)
		requireNoError(t, err)
		options.Version = first.Version
		restored, err := Restore(t.Context(), destination, options)
		requireNoError(t, err)

		commitAll(destination)
		requireError(t, commitPut(destination, 0, "other body"), quire.ErrIDReused)
		if info, err := destination.Stat(t.Context(), "key"); err != nil || info.Version > restored.Version {
			t.Errorf("the key has version %d and error %v, expected no write after version %d", info.Version, err, restored.Version)
		}

		files := newTestStore(options.FS)
		m, err := files.selectManifest(options)
		requireNoError(t, err)
		requireNoError(t, files.writeFile(formatFileName(bodiesName, m.outcomePages[1]), []byte{1}))
		_, err = Verify(t.Context(), options)
		requireError(t, err, ErrDamaged)
	})
}

// putWithID commits a put of the key id under that transaction id.
func putWithID(t *testing.T, client *quire.Client, id string) error {
	tx := client.Begin(quire.WithID(id))
	tx.Put(id, []byte("body"))
	_, err := tx.Commit(t.Context())
	return err
}

func TestRestoreInPlaceDropsTheOutcomesThatTheBackupLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}), newOptions(vfs.NewMem())
		client := cluster.Connect()
		requireNoError(t, putWithID(t, client, "saved"))
		_, err := Create(t.Context(), client, options)
		requireNoError(t, err)
		lostIDs := []string{"lost-1", "lost-2", "lost-3"}
		for _, id := range lostIDs {
			requireNoError(t, putWithID(t, client, id))
		}
		deletion, err := client.DeletePrefix(t.Context(), "", quire.AllowWholeStore())
		requireNoError(t, err)
		restored, err := Restore(t.Context(), client, options)
		requireNoError(t, err)
		// The first restart replays the restore from the log, and the second finds it in a checkpoint.
		for index, id := range lostIDs {
			if index > 0 {
				time.Sleep(time.Duration(index-1) * 3 * time.Minute)
				cluster.CutPower(0)
				cluster.Restart(0)
				cluster.WaitUntilHealthy(time.Minute)
			}
			requireNoError(t, putWithID(t, client, id))
			_, err = client.Stat(t.Context(), id)
			requireNoError(t, err)
			_, err = client.GetOutcome(t.Context(), deletion.ID)
			requireError(t, err, quire.ErrOutcomeExpired)
			if outcome, err := client.GetOutcome(t.Context(), "saved"); !outcome.Committed || !keyspace.IsSameHistory(outcome.Version, restored.Version) {
				t.Fatalf("the saved id has outcome %v and error %v, expected a commit of the restore", outcome, err)
			}
		}
	})
}

func TestOutcomesAreImportedOnlyByARestoreInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, cluster := startEmptyCluster(t, 1), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		requireNoError(t, putWithID(t, source, "id"))
		root, config := cluster.Connect(), cluster.GetClientConfig()
		token, err := root.CreateToken(t.Context(), quire.TokenOptions{})
		requireNoError(t, err)
		config.Token = token.Secret
		service, err := quire.Connect(api.WithHiddenWrites(t.Context()), config)
		requireNoError(t, err)
		defer service.Close()
		var page []byte
		for page, err = range source.ExportOutcomes(t.Context(), putNotes(t, source, "note", 1).Version) {
			requireNoError(t, err)
		}
		requireError(t, service.ImportOutcomes(t.Context(), page), quire.ErrInvalidArgument)
		_, err = root.BeginHistory(t.Context(), 1)
		requireNoError(t, err)
		requireError(t, service.ImportOutcomes(t.Context(), page), quire.ErrPermissionDenied)

		options := newOptions(vfs.NewMem())
		_, err = Create(t.Context(), source, options)
		requireNoError(t, err)
		_, err = Restore(t.Context(), service, options)
		requireNoError(t, err)
		for _, client := range []*quire.Client{service, root} {
			requireError(t, client.ImportOutcomes(t.Context(), page), quire.ErrInvalidArgument)
		}
	})
}

func TestChosenIDGetsNoDecisionDuringARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination, fs := startLoadedCluster(t), startEmptyCluster(t, 1), vfs.NewMem()
		requireNoError(t, putWithID(t, source, "id"))
		created, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		interruptRestore(t, destination, fs)
		_, err = destination.ResolveOutcome(t.Context(), "id", created.Version)
		requireError(t, err, quire.ErrUnavailable)
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		requireNoError(t, putWithID(t, destination, "id"))
		requireSameObjects(t, destination, source)
	})
}

func TestBackupWithoutOutcomesSuspendsChosenIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files, _ := createSmallBackup(t)
		removeClusterID(t, files)
		for _, isLossAccepted := range []bool{false, true} {
			const retention = 3 * time.Minute
			client := testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{OutcomeRetention: retention}}).Connect()
			_, err := Restore(t.Context(), client, newOptions(files.fs))
			requireNoError(t, err)
			requireError(t, putWithID(t, client, "id"), quire.ErrUnavailable)
			if putNotes(t, client, "generated-id", 1); !isLossAccepted {
				time.Sleep(2 * retention)
				requireError(t, putWithID(t, client, "id"), quire.ErrUnavailable)
			}
			requireNoError(t, client.FinishOutcomeImport(t.Context()))
			requireNoError(t, putWithID(t, client, "id"))
		}
	})
}

func TestNewTokenOfAPrefixWithChosenIDsMustNameItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}), newOptions(vfs.NewMem())
		source, destination := cluster.Connect(), startEmptyCluster(t, 1)
		service, accessKeyID := connectWithToken(t, cluster, "")
		putNotes(t, service, "acme/generated-id", 1)
		connectWithToken(t, cluster, "")
		requireNoError(t, putWithID(t, service, "acme/id"))
		checkCreations := func(client *quire.Client) {
			for _, test := range []struct {
				options  quire.TokenOptions
				expected error
			}{
				{quire.TokenOptions{Prefix: "acme/"}, quire.ErrAlreadyExists},
				{quire.TokenOptions{Prefix: "acme/", Replaces: "QKAAAAAAAAAAAAAAAAAA"}, quire.ErrNotFound},
				{quire.TokenOptions{Replaces: accessKeyID}, quire.ErrInvalidArgument},
				{quire.TokenOptions{Prefix: "acme/", ReadOnly: true}, nil},
				{quire.TokenOptions{Prefix: "acme/", Separate: true}, nil},
				{quire.TokenOptions{Prefix: "acme/", Replaces: accessKeyID}, nil},
				{quire.TokenOptions{Prefix: "other/"}, nil},
			} {
				_, err := client.CreateToken(t.Context(), test.options)
				requireError(t, err, test.expected)
			}
		}
		checkCreations(source)
		requireNoError(t, source.RevokeToken(t.Context(), accessKeyID))
		checkCreations(source)
		_, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		_, err = Restore(t.Context(), destination, options)
		requireNoError(t, err)
		checkCreations(destination)
	})
}
