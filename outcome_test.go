package quire_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestCallerIDsOutliveTheOutcomeRetention(t *testing.T) {
	const retention = 10 * time.Second
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ConflictWindow: retention / 2, OutcomeRetention: retention}}
	runWithCluster(t, options, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, key, errFunction := t.Context(), quire.WithIdempotencyKey("job"), errors.New("function failed")
		commitWithID := func(body string) (quire.Result, error) {
			tx := client.Begin(quire.WithID("request"))
			tx.Put("by id", []byte(body))
			return tx.Commit(ctx)
		}
		commitWithKey := func() (quire.Result, error) {
			return client.Transact(ctx, func(tx *quire.Tx) error { tx.Put("by key", nil); return nil }, key)
		}
		firstByID, err := commitWithID("body")
		requireNoError(t, err)
		// The first id of the key is aborted, so the abort must be retained too.
		_, err = client.Transact(ctx, func(*quire.Tx) error { return errFunction }, key)
		requireEqual(t, "error of the first call", err, errFunction)
		firstByKey, err := commitWithKey()
		requireNoError(t, err)

		generated := putText(t, client, "other", "1")
		putText(t, client, "other", "2")
		time.Sleep(10 * retention)
		_, err = client.GetOutcome(ctx, generated.ID)
		requireError(t, err, quire.ErrOutcomeExpired)

		if resent, err := commitWithID("body"); err != nil || resent.Version != firstByID.Version {
			t.Errorf("the resent id has version %d and error %v, expected version %d", resent.Version, err, firstByID.Version)
		}
		if resent, err := commitWithKey(); err != nil || resent.Version != firstByKey.Version {
			t.Errorf("the repeated key has version %d and error %v, expected version %d", resent.Version, err, firstByKey.Version)
		}
		_, err = commitWithID("other body")
		requireError(t, err, quire.ErrIDReused)
	})
}
