package s3gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const testUploadExpiry = 4 * time.Minute

// runExpiry runs a new gateway's expiry, without its S3 server, for duration.
func runExpiry(t *testing.T, cluster *testcluster.Cluster, duration time.Duration) {
	server, err := Connect(t.Context(), Config{Cluster: cluster.GetClientConfig(), UploadExpiry: testUploadExpiry})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	server.expireUploadsPeriodically(ctx)
}

func TestIdleUploadsExpireInLogTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		putState := func(keys ...string) {
			for _, key := range keys {
				// The write time is that of a node whose wall clock is far behind.
				if _, err := client.Put(t.Context(), key, nil, quire.WithContentType(uploadContentType), quire.WithWriteTime(time.Unix(1, 0)),
					quire.WithMetadata(map[string]string{recordKeyName: "key"})); err != nil {
					t.Fatal(err)
				}
			}
		}
		requireKeys := func(expected ...string) {
			t.Helper()
			var keys []string
			for _, prefix := range []string{"", keyspace.HiddenPrefix} {
				for item, err := range client.Scan(t.Context(), prefix, quire.Recursive()) {
					if err != nil {
						t.Fatal(err)
					}
					if !strings.Contains(item.Key, stampsDirectory) {
						keys = append(keys, item.Key)
					}
				}
			}
			if slices.Sort(expected); !slices.Equal(keys, expected) {
				t.Fatalf("the keys are %q, expected %q", keys, expected)
			}
		}
		idle, active, ordinary := newMultipartUpload("a/", "1-h"), newMultipartUpload("a/team/", "2-h"), newMultipartUpload("b/te", "3")
		stateKeys := []string{idle.receiptKey, idle.recordKey, idle.getPartKey(1), active.recordKey, active.getPartKey(1), ordinary.recordKey, ordinary.getPartKey(1)}
		putState(stateKeys...)
		const userKey = "c/" + recordsDirectory + "4"
		if _, err := client.Put(t.Context(), userKey, []byte("not an upload")); err != nil {
			t.Fatal(err)
		}

		runExpiry(t, cluster, testUploadExpiry/2)
		cluster.Stop(0)
		time.Sleep(2 * testUploadExpiry)
		cluster.Restart(0)
		runExpiry(t, cluster, testUploadExpiry/4)
		requireKeys(append(stateKeys, userKey)...)

		putState(active.getPartKey(1))
		runExpiry(t, cluster, testUploadExpiry*3/4)
		requireKeys("b/", userKey, active.recordKey, active.getPartKey(1))
		runExpiry(t, cluster, testUploadExpiry/2)
		requireKeys("b/", userKey)
		if listing, err := client.List(t.Context(), keyspace.HiddenPrefix, quire.Recursive()); err != nil || len(listing.Entries) > 0 {
			t.Fatalf("the hidden keys are %+v with error %v, expected no stamp", listing, err)
		}
	})
}

// The stamp of the ordinary upload, whose record is under the fence, precedes the hidden uploads in key order.
func TestRestoreOfAPrefixDelaysTheExpiryOfNoHiddenUpload(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		ordinary, fenced, other := newMultipartUpload("a/", "1"), newMultipartUpload("a/", "2-h"), newMultipartUpload("b/", "3-h")
		hiddenKeys := []string{fenced.recordKey, other.recordKey, other.receiptKey}
		for _, key := range append(hiddenKeys, ordinary.recordKey) {
			f.requireSuccess(f.client.Put(f.Context(), key, nil, quire.WithContentType(uploadContentType), quire.WithMetadata(map[string]string{recordKeyName: "key"})))
		}
		runExpiry(f.T, f.cluster, testUploadExpiry/4)
		f.statObject(ordinary.stampKey)
		f.requireSuccess(f.client.BeginRestoreFence(f.Context(), "a/", "backup"))
		runExpiry(f.T, f.cluster, 2*testUploadExpiry)
		for _, key := range hiddenKeys {
			if _, err := f.client.Stat(f.Context(), key); !errors.Is(err, quire.ErrNotFound) {
				f.Errorf("the stat of %q returned the error %v, expected not_found", key, err)
			}
		}
		f.requireSuccess(f.client.EndRestoreFence(f.Context(), "a/", "backup"))
		f.statObject(ordinary.recordKey)
		runExpiry(f.T, f.cluster, testUploadExpiry/4)
		if _, err := f.client.Stat(f.Context(), ordinary.recordKey); !errors.Is(err, quire.ErrNotFound) {
			f.Errorf("after the restore, the stat of %q returned the error %v, expected not_found", ordinary.recordKey, err)
		}
	})
}

func TestConnectWaitsForTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		cluster.Stop(0)
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(func(ctx context.Context) {
			if lifetime.Sleep(ctx, 5*time.Minute) {
				cluster.Restart(0)
			}
		})
		server, err := Connect(t.Context(), Config{Cluster: cluster.GetClientConfig()})
		if err != nil {
			t.Fatal(err)
		}
		server.Close()
	})
}

func FuzzParseStateKey(f *testing.F) {
	f.Add(keyspace.HiddenPrefix + "a/" + recordsDirectory + "1-h")
	f.Add("a/te" + recordsDirectory + "2")
	f.Fuzz(func(t *testing.T, key string) {
		scope, id, isMatch := parseStateKey(key, recordsDirectory)
		if isMatch && scope+recordsDirectory+id != strings.TrimPrefix(key, keyspace.HiddenPrefix) {
			t.Fatalf("key %q has scope %q and id %q", key, scope, id)
		}
	})
}

func TestNewCallerConnectsWhileTheConfiguredNodeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		config := cluster.GetClientConfig(0)
		config.DisableDiscovery = false
		server, err := Connect(t.Context(), Config{Cluster: config})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		token, err := server.callers.root.CreateToken(t.Context(), quire.TokenOptions{})
		if err != nil {
			t.Fatal(err)
		}
		cluster.Kill(0)
		if _, err := server.callers.getClient(t.Context(), server.callers.addTestCaller(token)); err != nil {
			t.Error(err)
		}
	})
}

func (c *callerCache) addTestCaller(token quire.Token) *caller {
	c.callers[token.AccessKeyID] = &caller{token: token}
	return c.callers[token.AccessKeyID]
}

func TestIdleClientsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callers, err := connectCallerCache(t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).GetClientConfig())
		if err != nil {
			t.Fatal(err)
		}
		defer callers.closeClients()
		callers.maxIdleClientCount = 2
		for range 6 {
			token, err := callers.root.CreateToken(t.Context(), quire.TokenOptions{ReadOnly: true})
			if err == nil {
				_, err = callers.getClient(t.Context(), callers.addTestCaller(token))
			}
			if err != nil || len(callers.callers) > 3 {
				t.Fatalf("%d clients with error %v, expected the new one and at most 2 others", len(callers.callers), err)
			}
		}
	})
}
