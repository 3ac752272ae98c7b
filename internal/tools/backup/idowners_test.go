package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestRestoreRefusesAnUnrelatedTokenWithThePrefixOfAnOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, destination := testcluster.Start(t, testcluster.Options{NodeCount: 1}), startEmptyCluster(t, 1)
		service, accessKeyID := connectWithToken(t, cluster, "")
		requireNoError(t, putWithID(t, service, "acme/id"))
		for _, options := range []quire.TokenOptions{
			{Prefix: "acme/", Replaces: accessKeyID}, {Prefix: "acme/", Separate: true}, {Prefix: "acme/", ReadOnly: true}, {Prefix: "other/"},
		} {
			_, err := destination.CreateToken(t.Context(), options)
			requireNoError(t, err)
		}
		unrelated, err := destination.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/"})
		requireNoError(t, err)
		requireError(t, copyCluster(t, cluster.Connect(), destination), quire.ErrAlreadyExists)
		requireNoError(t, destination.RevokeToken(t.Context(), unrelated.AccessKeyID))
		requireNoError(t, copyCluster(t, cluster.Connect(), destination))
	})
}

func TestResolutionMakesATokenAnIDOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		service, _ := connectWithToken(t, cluster, "")
		_, err := service.ResolveOutcome(t.Context(), "id", 1)
		requireNoError(t, err)
		_, err = cluster.Connect().CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/"})
		requireError(t, err, quire.ErrAlreadyExists)
	})
}

// requireNoSecondCommit resends the committed putWithID of id, and fails if that changes the key.
func requireNoSecondCommit(t *testing.T, client *quire.Client, id string) {
	before, err := client.Stat(t.Context(), id)
	requireNoError(t, err)
	resendErr := putWithID(t, client, id)
	after, err := client.Stat(t.Context(), id)
	if requireNoError(t, err); after.Version != before.Version {
		t.Fatalf("id %q committed twice, at versions %d and %d; the error of the resend is %v", id, before.Version, after.Version, resendErr)
	}
}

// requireRefusalOrNoSecondCommit is requireNoSecondCommit under a new token, unless the cluster refuses that token.
func requireRefusalOrNoSecondCommit(t *testing.T, cluster *testcluster.Cluster, options quire.TokenOptions, id string) {
	if _, err := cluster.Connect().CreateToken(t.Context(), options); !errors.Is(err, quire.ErrAlreadyExists) {
		client, _ := connectWithTokenOptions(t, cluster, options)
		requireNoSecondCommit(t, client, id)
	}
}

func TestResendUnderATokenCreatedBeforeTheFirstChosenIDIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		first, _ := connectWithToken(t, cluster, "")
		second, _ := connectWithToken(t, cluster, "")
		requireNoError(t, putWithID(t, first, "acme/id"))
		requireNoSecondCommit(t, second, "acme/id")
		requireError(t, putWithID(t, second, "acme/id"), quire.ErrPermissionDenied)
		requireNoError(t, putWithID(t, first, "acme/id"))

		// With other writes, the id is the second token's own.
		tx := second.Begin(quire.WithID("acme/id"))
		tx.Put("acme/other", nil)
		_, err := tx.Commit(t.Context())
		requireNoError(t, err)
	})
}

func TestResendUnderATokenWithAnotherPrefixIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		service, _ := connectWithToken(t, cluster, "")
		requireNoError(t, putWithID(t, service, "acme/jobs/id"))
		requireRefusalOrNoSecondCommit(t, cluster, quire.TokenOptions{Prefix: "acme/jobs/"}, "acme/jobs/id")
		destination := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		requireNoError(t, copyCluster(t, cluster.Connect(), destination.Connect()))
		requireRefusalOrNoSecondCommit(t, destination, quire.TokenOptions{}, "acme/jobs/id")
	})
}

func createBackupWithoutIDOwners(t *testing.T, client *quire.Client) Options {
	files := newTestStore(vfs.NewMem())
	_, err := Create(t.Context(), client, newOptions(files.fs))
	requireNoError(t, err)
	m, err := files.readManifest(nil)
	requireNoError(t, err)
	// Release 0.3.0 wrote only pages of decisions.
	m.outcomePages = m.outcomePages[:1]
	requireNoError(t, files.writeManifestFile(manifestName, m))
	return newOptions(files.fs)
}

func TestRestoreInPlaceOfABackupWithoutIDOwnersKeepsTheTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		root := cluster.Connect()
		service, _ := connectWithToken(t, cluster, "")
		requireNoError(t, putWithID(t, service, "acme/id"))
		options := createBackupWithoutIDOwners(t, root)
		_, err := root.DeletePrefix(t.Context(), "acme/")
		requireNoError(t, err)
		_, err = Restore(t.Context(), root, options)
		requireNoError(t, err)
		requireNoSecondCommit(t, service, "acme/id")
		requireNoError(t, putWithID(t, service, "acme/other"))
		_, err = root.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/"})
		requireError(t, err, quire.ErrAlreadyExists)
		// Release 0.3.0 kept no record of a revoked token, so any prefix may have had an id owner.
		_, err = root.CreateToken(t.Context(), quire.TokenOptions{Prefix: "other/"})
		requireError(t, err, quire.ErrAlreadyExists)
	})
}

func TestBackupWithoutIDOwnersMakesNewTokensNameTheirPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := testcluster.Start(t, testcluster.Options{NodeCount: 1}), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		service, accessKeyID := connectWithToken(t, source, "")
		requireNoError(t, putWithID(t, service, "acme/id"))
		_, err := Restore(t.Context(), destination.Connect(), createBackupWithoutIDOwners(t, source.Connect()))
		requireNoError(t, err)
		requireRefusalOrNoSecondCommit(t, destination, quire.TokenOptions{Prefix: "acme/"}, "acme/id")
		replacement, _ := connectWithToken(t, destination, accessKeyID)
		requireNoSecondCommit(t, replacement, "acme/id")
		connectWithTokenOptions(t, destination, quire.TokenOptions{Prefix: "other/", Separate: true})
		connectWithTokenOptions(t, destination, quire.TokenOptions{Prefix: "other/", ReadOnly: true})
	})
}

func TestIdempotencyKeyOfAnotherTokenIsRefusedAtEveryAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		first, _ := connectWithToken(t, cluster, "")
		second, _ := connectWithToken(t, cluster, "")
		putWithKey := func(client *quire.Client, key, body string) error {
			_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				tx.Put(key, []byte(body))
				return nil
			}, quire.WithIdempotencyKey("invoice-1"))
			return err
		}
		requireNoError(t, putWithKey(first, "acme/counter", "1"))
		for range 2 {
			requireError(t, putWithKey(second, "acme/counter", "2"), quire.ErrPermissionDenied)
		}
		requireNoError(t, putWithKey(second, "acme/other", "1"))
	})
}

func TestIdempotencyKeyOfAnotherTokenIsComparedByTheSetOfWrittenKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		first, _ := connectWithToken(t, cluster, "")
		second, _ := connectWithToken(t, cluster, "")
		putKeys := func(client *quire.Client, keys ...string) error {
			_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				for _, key := range keys {
					tx.Put(key, nil)
				}
				return nil
			}, quire.WithIdempotencyKey("puts"))
			return err
		}
		requireNoError(t, putKeys(first, "acme/a", "acme/b"))
		requireError(t, putKeys(second, "acme/b", "acme/a", "acme/b"), quire.ErrPermissionDenied)
		for destination, client := range map[string]*quire.Client{"acme/c": first, "acme/d": second} {
			_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				tx.Copy("acme/a", destination)
				return nil
			}, quire.WithIdempotencyKey("copy"))
			requireNoError(t, err)
		}
	})
}
