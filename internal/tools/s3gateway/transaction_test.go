package s3gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestStalledWriteOutlastsTheConflictWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for _, key := range []string{"acme/key", keyspace.HiddenPrefix + "acme/part"} {
			for _, expected := range []error{nil, errStalled} {
				r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: client}}, client: client, writtenKeys: []string{key}}
				if r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), commitKeyDeletion(t, client, key)); expected != nil {
					commitKeyDeletion(t, client, key)
				}
				for range 9 {
					time.Sleep(5 * time.Second)
					commitKeyDeletion(t, client, key+"-unrelated")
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

func TestPacedBodyOutlastsTheJournalRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{JournalRetention: 20 * time.Second}}
		ctx, client := t.Context(), testcluster.Start(t, options).Connect()
		for _, expected := range []error{nil, errStalled} {
			r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: client}}, client: client, writtenKeys: []string{"acme/key"}}
			r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), commitKeyDeletion(t, client, "acme/key"))
			body := r.trackProgress(strings.NewReader(strings.Repeat("x", 40)))
			for index := range 40 {
				_, _ = body.Read(make([]byte, 1))
				time.Sleep(2 * time.Second)
				if commitKeyDeletion(t, client, "acme/unrelated"); index == 30 && expected != nil {
					commitKeyDeletion(t, client, "acme/key")
				}
			}
			if err := r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
				tx.Put("acme/key", nil, quire.WithKeyDependency())
				return nil
			}); !errors.Is(err, expected) {
				t.Errorf("the write returned %v, expected %v", err, expected)
			}
		}
	})
}

func TestIdleGatewayRefreshesItsKnownVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		server, err := Connect(t.Context(), Config{Cluster: cluster.GetClientConfig()})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		expected := commitKeyDeletion(t, cluster.Connect(), "acme/key")
		ctx, cancel := context.WithTimeout(t.Context(), 3*versionRefreshInterval)
		defer cancel()
		if server.refreshKnownVersionPeriodically(ctx); server.knownVersion.Load() < expected {
			t.Errorf("the known version is %d, expected at least %d", server.knownVersion.Load(), expected)
		}
	})
}

func TestStalledPutIsRefusedOnlyForAWriteAfterItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		server, tasks := &Server{callers: &callerCache{root: client}, stallThreshold: time.Second}, lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(server.refreshKnownVersionPeriodically)
		for deletedPrefix, expected := range map[string]error{"acme/": errStalled, "acme/directory/": errStalled, "acme/other/": nil} {
			const key = "acme/directory/key"
			staleVersion := commitKeyDeletion(t, client, key) - 1
			r := &request{ctx: ctx, server: server, client: client, writtenKeys: []string{key}, arrivalTime: time.Now()}
			r.guard = latewrite.NewGuard(nil, time.Second, r.arrivalTime, staleVersion)
			server.needsSample.Store(true)
			time.Sleep(2 * time.Second)
			if _, err := client.DeletePrefix(ctx, deletedPrefix); err != nil {
				t.Fatal(err)
			}
			if err := r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
				tx.Put(key, nil, quire.WithKeyDependency())
				return nil
			}); !errors.Is(err, expected) {
				t.Errorf("the put after the delete of %q returned %v, expected %v", deletedPrefix, err, expected)
			}
		}
	})
}

func TestStalledPutUndoesNoPartialNameDeleteOfAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		root, config := cluster.Connect(), cluster.GetClientConfig()
		token, err := root.CreateToken(ctx, quire.TokenOptions{Prefix: "acme/ab", AllowPartialName: true})
		config.Token = token.GetCredential()
		tenant, connectErr := quire.Connect(ctx, config)
		if err != nil || connectErr != nil {
			t.Fatal(err, connectErr)
		}
		defer tenant.Close()
		for key, expected := range map[string]error{"acme/ab2": errStalled, "acme/ac": nil} {
			r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: root}}, client: root, writtenKeys: []string{key}}
			r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), commitKeyDeletion(t, root, key))
			time.Sleep(2 * time.Second)
			if _, err := tenant.DeletePrefix(ctx, "acme/ab", quire.AllowPartialName()); err != nil {
				t.Fatal(err)
			}
			if err := r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
				tx.Put(key, nil, quire.WithKeyDependency())
				return nil
			}); !errors.Is(err, expected) {
				t.Errorf("the put of %q returned %v, expected %v", key, err, expected)
			}
		}
	})
}

func TestBurstOfPutsOfOneKeyThroughSeveralGatewaysCommits(t *testing.T) {
	checkBurst(t, func(r *request, _ int) error {
		r.groupClass = "put"
		return r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
			tx.Put("acme/key", nil, quire.WithKeyDependency())
			return nil
		})
	})
}

func TestBurstOfDeletesOfOneKeyThroughSeveralGatewaysCommits(t *testing.T) {
	checkBurst(t, func(r *request, _ int) error { return r.deleteObject() })
}

func copyFromSource(r *request, sourceIndex int) error {
	r.head.Request().Header.Set(copySourceHeader, fmt.Sprint("acme/sources/", sourceIndex))
	return r.copyObject()
}

func TestBurstOfCopiesOfOneSourceThroughSeveralGatewaysCommits(t *testing.T) {
	checkBurst(t, func(r *request, _ int) error { return copyFromSource(r, 0) })
}

func TestCopyWithASourceConditionJoinsNoGroupOfOtherCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		source, err := client.Put(t.Context(), "acme/sources/0", nil)
		if err != nil {
			t.Fatal(err)
		}
		cluster.Network.SetDelay(time.Millisecond, 0)
		server := &Server{callers: &callerCache{root: client}, queues: newQueues(1<<30, time.Minute)}
		var writers sync.WaitGroup
		startTime := time.Now()
		for index := range 40 {
			r := newRequest(t.Context(), server, httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
			r.client, r.bucket, r.key, r.resources.caller = client, "acme", "key", &caller{}
			r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), source.Version)
			hasCondition := index%2 == 1
			if hasCondition {
				r.head.Request().Header.Set(copySourceHeader+"-If-Match", `"0"`)
			}
			writers.Go(func() {
				if err := copyFromSource(r, 0); (err != nil) != hasCondition {
					t.Errorf("copy %d returned %v", index, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if writers.Wait(); time.Since(startTime) > time.Second {
			t.Errorf("the copies took %v of simulated time, expected at most 1s", time.Since(startTime))
		}
	})
}

func TestBurstOfCopiesOfDifferentSourcesThroughSeveralGatewaysCommits(t *testing.T) {
	checkBurst(t, copyFromSource)
}

func TestBurstOfAlternatingCopiesAndDeletesThroughSeveralGatewaysCommits(t *testing.T) {
	checkAlternatingBurst(t, deleteKey, copyFromSource)
}

func TestBurstOfAlternatingPutsCopiesAndDeletesThroughSeveralGatewaysCommits(t *testing.T) {
	checkAlternatingBurst(t, putEmptyBody, deleteKey, copyFromSource)
}

func TestKnownIssueBurstThatAlternatelyEmptiesAndFillsABucket(t *testing.T) {
	knownissue.ExpectFailure(t, "ServiceUnavailable")
	var isCreated atomic.Bool
	checkBurst(t, func(r *request, index int) error {
		if r.bucket = "single"; !isCreated.Swap(true) {
			_, err := r.client.Put(r.ctx, "single/key", nil)
			return err
		}
		if time.Sleep(time.Duration(100+2*index) * time.Millisecond); index%2 == 0 {
			return r.deleteObject()
		}
		return copyFromSource(r, index)
	})
}

func TestKnownIssueBurstOfConditionalPutsThroughSeveralGateways(t *testing.T) {
	knownissue.ExpectFailure(t, "ServiceUnavailable")
	var isCreated atomic.Bool
	checkBurst(t, func(r *request, index int) error {
		if !isCreated.Swap(true) {
			return putEmptyBody(r, index)
		}
		time.Sleep(time.Duration(100+2*index) * time.Millisecond)
		r.head.Request().Header.Set("If-Match", `"d41d8cd98f00b204e9800998ecf8427e"`) // The ETag of an empty body.
		return putEmptyBody(r, index)
	})
}

func deleteKey(r *request, _ int) error { return r.deleteObject() }

func putEmptyBody(r *request, _ int) error {
	r.head.Request().Header.Set(payloadHashHeader, fmt.Sprintf("%x", sha256.Sum256(nil)))
	return r.putObject()
}

func checkAlternatingBurst(t *testing.T, writes ...func(r *request, index int) error) {
	checkBurst(t, func(r *request, index int) error {
		// The kinds make different reads before they queue.
		time.Sleep(time.Duration(index) * 2 * time.Millisecond)
		return writes[index%len(writes)](r, index)
	})
}

func TestOvertakenPutsLeaveTheQueueOfTheirKeyAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		server, knownVersion := &Server{callers: &callerCache{root: client}}, commitKeyDeletion(t, client, "acme/key")
		if _, err := client.Put(t.Context(), "acme/key", nil); err != nil {
			t.Fatal(err)
		}
		cluster.Network.SetDelay(2*time.Millisecond, 0)
		var writers sync.WaitGroup
		startTime := time.Now()
		for range 200 {
			r := &request{ctx: t.Context(), server: server, client: client, bucket: "acme", key: "key"}
			r.guard = latewrite.NewGuard(nil, time.Second, startTime.Add(-2*time.Second), knownVersion)
			r.queueWrite()
			writers.Go(func() {
				target := writeTarget{request: r, key: "acme/key"}
				if err := r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
					err := target.prepareWrite(ctx, tx, map[string]string{})
					tx.Put(target.key, nil)
					return err
				}); err == nil {
					t.Error("an overtaken put was committed")
				}
			})
		}
		if writers.Wait(); time.Since(startTime) > time.Second {
			t.Errorf("the refusals took %v of simulated time, expected at most 1s", time.Since(startTime))
		}
	})
}

// checkBurst calls write with 100 queued requests for "acme/key" at each of three gateways.
func checkBurst(t *testing.T, write func(r *request, index int) error) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		clients := []*quire.Client{cluster.Connect(), cluster.Connect(), cluster.Connect()}
		sources := clients[0].Begin()
		for index := range 100 {
			sources.Put(fmt.Sprint("acme/sources/", index), nil)
		}
		if _, err := sources.Commit(t.Context()); err != nil {
			t.Fatal(err)
		}
		knownVersion := commitKeyDeletion(t, clients[0], "acme/key")
		cluster.WaitUntilHealthy(time.Minute)
		cluster.Network.SetDelay(2*time.Millisecond, 0)
		var writers sync.WaitGroup
		defer writers.Wait()
		for _, client := range clients {
			server := &Server{callers: &callerCache{root: client}, queues: newQueues(1<<30, time.Minute)}
			for index := range 100 {
				r := newRequest(t.Context(), server, httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
				r.client, r.bucket, r.key, r.resources.caller = client, "acme", "key", &caller{}
				r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), knownVersion)
				r.queueWrite()
				writers.Go(func() {
					if err := write(r, index); err != nil {
						t.Error(err)
					}
				})
			}
		}
	})
}

func commitKeyDeletion(t *testing.T, client *quire.Client, key string) quire.Version {
	t.Helper()
	result, err := client.Delete(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	return result.Version
}

func TestStalledCopyOfAVersionAboveTheKnownVersionIsNotInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for _, test := range []struct {
			isOvertaken   bool
			versionOffset quire.Version
			expected      error
		}{{false, 0, nil}, {true, 0, errStalled}, {false, 1 << 20, quire.ErrInvalidArgument}} {
			r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: client}}, client: client, writtenKeys: []string{"acme/key"}}
			r.guard = latewrite.NewGuard(nil, time.Second, time.Now(), commitKeyDeletion(t, client, "acme/key"))
			source, err := client.Put(ctx, "acme/source", nil)
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(2 * time.Second); test.isOvertaken {
				commitKeyDeletion(t, client, "acme/key")
			}
			if err := r.runTransaction(func(_ context.Context, tx *quire.Tx) error {
				// As in a busy cluster, the known version never reaches the snapshot of an attempt.
				commitKeyDeletion(t, client, "acme/unrelated")
				tx.DependOnDestination("acme/key")
				tx.CopyVersion("acme/source", source.Version+test.versionOffset, "acme/key", quire.Overwrite())
				return nil
			}); !errors.Is(err, test.expected) {
				t.Errorf("%+v: the copy returned %v", test, err)
			}
		}
	})
}

func TestWriteGroupValidatesTheReadRangesOfEachMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for writtenKey, expected := range map[string]error{"other/key": nil, "read/key": quire.ErrAborted} {
			snapshot := commitKeyDeletion(t, client, "acme/key")
			commitKeyDeletion(t, client, writtenKey)
			var members sync.WaitGroup
			for index := range uint32(2) {
				tx := client.Begin(quire.AtSnapshot(snapshot))
				if tx.Delete("acme/key"); index == 1 {
					tx.DependOnPrefix("read/")
				}
				ctx := api.WithWriteGroupSource(t.Context(), func(quire.Version) *quirev1.WriteGroup {
					return &quirev1.WriteGroup{Id: snapshot, Index: index, Size: 2}
				})
				members.Go(func() {
					if _, err := tx.Commit(ctx); !errors.Is(err, expected) {
						t.Errorf("after a write of %q, member %d returned %v, expected %v", writtenKey, index, err, expected)
					}
				})
			}
			members.Wait()
		}
	})
}
