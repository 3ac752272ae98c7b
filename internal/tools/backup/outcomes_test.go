package backup

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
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
	token, err := cluster.Connect().CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/", Replaces: replacedID})
	requireNoError(t, err)
	config := cluster.GetClientConfig()
	config.Token = token.Secret
	client, err = quire.Connect(t.Context(), config)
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
		requireNoError(t, store{options.FS, testDirectory}.writeCheckpoint(checkpoint{saved.Version, service.GetClusterID()}))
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

		files := store{options.FS, testDirectory}
		m, err := files.selectManifest(options)
		requireNoError(t, err)
		requireNoError(t, files.writeFile(files.getFilePath(bodiesName, m.outcomePages[1]), []byte{1}))
		_, err = Verify(t.Context(), options)
		requireError(t, err, ErrDamaged)
	})
}
