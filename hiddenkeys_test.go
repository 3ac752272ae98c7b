package quire_test

import (
	"errors"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestProgramsCannotWriteHiddenKeys(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ *quire.Client) {
		const prefix, key = keyspace.HiddenPrefix + "a/", keyspace.HiddenPrefix + "a/b"
		client, err := quire.Connect(t.Context(), cluster.GetClientConfig())
		requireNoError(t, err)
		defer client.Close()
		for name, addWrite := range map[string]func(*quire.Tx){
			"Put":          func(tx *quire.Tx) { tx.Put(key, nil) },
			"Delete":       func(tx *quire.Tx) { tx.Delete(key) },
			"DeletePrefix": func(tx *quire.Tx) { tx.DeletePrefix(prefix) },
			"Move to":      func(tx *quire.Tx) { tx.Move("a/b", key) },
			"Move from":    func(tx *quire.Tx) { tx.Move(key, "a/c") },
			"CopyPrefix":   func(tx *quire.Tx) { tx.CopyPrefix("a/", prefix) },
		} {
			putText(t, client, "a/b", "body")
			tx := client.Begin()
			addWrite(tx)
			if _, err := tx.Commit(t.Context()); !errors.Is(err, quire.ErrInvalidArgument) {
				t.Errorf("%s returned %v, expected ErrInvalidArgument", name, err)
			}
		}
	})
}
