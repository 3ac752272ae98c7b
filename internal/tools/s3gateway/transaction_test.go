package s3gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestStalledWriteOutlastsTheConflictWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		deleteKey := func(key string) quire.Version {
			result, err := client.Delete(ctx, key)
			if err != nil {
				t.Fatal(err)
			}
			return result.Version
		}
		for _, key := range []string{"acme/key", keyspace.HiddenPrefix + "acme/part"} {
			for _, expected := range []error{nil, errStalled} {
				r := &request{ctx: ctx, server: &Server{}, client: client, writtenKeys: []string{key}}
				if r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), deleteKey(key)); expected != nil {
					deleteKey(key)
				}
				for range 9 {
					time.Sleep(5 * time.Second)
					deleteKey(key + "-unrelated")
				}
				if err := r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
					tx.Put(key, nil, quire.WithKeyDependency(), quire.WithContentType(uploadContentType))
					return nil
				}); !errors.Is(err, expected) {
					t.Errorf("the write of %q returned %v, expected %v", key, err, expected)
				}
			}
		}
	})
}

func TestDateRecordHasATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		server, err := Connect(t.Context(), Config{Cluster: cluster.GetClientConfig()})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		cluster.Stop(0)
		r := &request{ctx: t.Context(), server: server, startTime: time.Now()}
		info := &quire.ObjectInfo{Key: "acme/key", ChangeTime: r.startTime}
		if r.recordOpenDates("", info); time.Since(r.startTime) > 3*time.Second || !info.ChangeTime.Before(r.startTime) {
			t.Errorf("the change time is %v after %v of simulated time, expected one before %v within 3s", info.ChangeTime, time.Since(r.startTime), r.startTime)
		}
	})
}
