package s3gateway

import (
	"crypto/sha256"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/daterecord"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func TestSharedDateIsDetectedAfterTheReadWindowByAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		requireSuccess := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		newGatewayRequest := func() *request {
			server, err := Connect(ctx, Config{Cluster: cluster.GetClientConfig()})
			requireSuccess(nil, err)
			t.Cleanup(server.Close)
			return &request{ctx: ctx, server: server, client: client, startTime: time.Now()}
		}
		statObject := func(key string) *quire.ObjectInfo {
			info, err := client.Stat(ctx, key)
			requireSuccess(nil, err)
			return &info
		}
		date, first := time.Now().Truncate(time.Second).Add(time.Second), newGatewayRequest()
		time.Sleep(time.Until(date))
		isModifiedByKey := map[string]bool{"acme/overwritten": true, "acme/recreated": true, "acme/unchanged": false}
		for key := range isModifiedByKey {
			requireSuccess(client.Put(ctx, key, []byte("first")))
			first.recordOpenDates("", statObject(key))
		}
		requireSuccess(client.Put(ctx, "acme/overwritten", []byte("second")))
		requireSuccess(client.Delete(ctx, "acme/recreated"))
		requireSuccess(client.Put(ctx, "acme/recreated", []byte("second")))

		second, tasks := newGatewayRequest(), lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(second.server.removeDateRecordsPeriodically)
		time.Sleep(dateRecordRetention + 3*time.Minute)
		for key, expected := range isModifiedByKey {
			info := statObject(key)
			if isModified, err := second.isModifiedSince(info, date); isModified != expected || err != nil || !getLastModified(info).Equal(date) {
				t.Errorf("%q with change time %v is modified since %v: %v with error %v, expected %v in the same second", key, info.ChangeTime, date, isModified, err, expected)
			}
		}
		if listing, err := client.List(ctx, daterecord.Prefix); err != nil || len(listing.Entries) != 2 {
			t.Errorf("the records are %+v with error %v, expected those of the 2 modified objects", listing, err)
		}
	})
}

// checkSharedDateAfterRestore states one date for two versions of a key, and restores the one with savedBody.
func checkSharedDateAfterRestore(t *testing.T, savedBody string) {
	const key = "acme/key"
	ctx, options := t.Context(), backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	requireSuccess := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	startGatewayRequest := func() *request {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		server, err := Connect(ctx, Config{Cluster: cluster.GetClientConfig()})
		requireSuccess(nil, err)
		t.Cleanup(server.Close)
		return &request{ctx: ctx, server: server, client: cluster.Connect(), startTime: time.Now()}
	}
	source, destination := startGatewayRequest(), startGatewayRequest()
	date := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(date))
	for _, body := range []string{"first", "second"} {
		requireSuccess(source.client.Put(ctx, key, []byte(body)))
		info, err := source.client.Stat(ctx, key)
		if requireSuccess(nil, err); body == savedBody {
			requireSuccess(backup.Create(ctx, source.client, options))
		} else {
			source.recordOpenDates("", &info)
		}
	}
	requireSuccess(backup.Restore(ctx, destination.client, options))
	info, err := destination.client.Stat(ctx, key)
	requireSuccess(nil, err)
	if isModified, err := destination.isModifiedSince(&info, date); !isModified || err != nil || !getLastModified(&info).Equal(date) {
		t.Errorf("the object with change time %v is modified since %v: %v with error %v, expected true in the same second", info.ChangeTime, date, isModified, err)
	}
}

func TestRestoreKeepsTheDateOfAReplacedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkSharedDateAfterRestore(t, "second") })
}

func TestDateOfAVersionThatARestoreDroppedDoesNotMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkSharedDateAfterRestore(t, "first") })
}

// checkDelayedWriteAcrossBackup restores a version whose second is shared by a write that commits after delay, behind the backup.
func checkDelayedWriteAcrossBackup(t *testing.T, delay time.Duration) {
	const key = "acme/key"
	ctx, options := t.Context(), backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	requireSuccess := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	source := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
	destination := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
	requireSuccess(source.Put(ctx, key, []byte("first")))
	// The backup cannot observe the delayed write, so the test need not send it.
	time.Sleep(delay)
	requireSuccess(backup.Create(ctx, source, options))
	requireSuccess(backup.Restore(ctx, destination, options))
	info, err := destination.Stat(ctx, key)
	requireSuccess(nil, err)
	r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: destination}}, client: destination}
	if isMatch, err := r.matchesDate(&info, getLastModified(&info)); isMatch || err != nil {
		t.Errorf("the date of a write that was delayed by %v matches: %v with error %v, expected false", delay, isMatch, err)
	}
}

func TestDateOfASmallCommitThatWaitsAcrossABackupDoesNotMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkDelayedWriteAcrossBackup(t, 4800*time.Millisecond) })
}

func TestLastDateBeforeEachForcedRecoveryDoesNotMatchEvenAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 3})
		requireSuccess := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		expectedMatches := map[string]bool{}
		for _, prefix := range []string{"acme/1/", "acme/2/"} {
			cluster.WaitUntilHealthy(time.Minute)
			client := cluster.Connect(0)
			for _, name := range []string{"first", "last"} {
				requireSuccess(client.Put(ctx, prefix+name, nil))
				expectedMatches[prefix+name] = name == "first"
				time.Sleep(6 * time.Second)
			}
			cluster.CutPower(0, 1, 2)
			cluster.Restart(0)
			cluster.Restart(1)
			time.Sleep(30 * time.Second)
			plan, err := client.PlanRecovery(ctx)
			requireSuccess(nil, err)
			requireSuccess(nil, client.ForceRecovery(ctx, plan, plan.SilentEndpoints...))
			cluster.Restart(2)
			time.Sleep(10 * time.Second)
		}
		for restoreCount := range 3 {
			if restoreCount > 0 {
				options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
				requireSuccess(backup.Create(ctx, cluster.Connect(0), options))
				cluster = testcluster.Start(t, testcluster.Options{NodeCount: 1})
				requireSuccess(backup.Restore(ctx, cluster.Connect(0), options))
			}
			client := cluster.Connect(0)
			r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: client}}, client: client}
			for key, expected := range expectedMatches {
				info, err := client.Stat(ctx, key)
				requireSuccess(nil, err)
				if isMatch, err := r.matchesDate(&info, getLastModified(&info)); isMatch != expected || err != nil {
					t.Errorf("after %d restores, the date of %q matches: %v with error %v, expected %v", restoreCount, key, isMatch, err, expected)
				}
			}
		}
	})
}

func TestNativeWriteWithAnEarlierDateCountsAsModified(t *testing.T) {
	checkWriteWithAnEarlierDate(t, 5*time.Second, false)
	checkWriteWithAnEarlierDate(t, 14*time.Minute, false)
}

func TestNativeWriteAfterTheSoleVotersClockStepsBackAnHourCountsAsModified(t *testing.T) {
	checkWriteWithAnEarlierDate(t, time.Hour, true)
}

func TestNativeWriteThroughANodeWithASlowClockCountsAsModified(t *testing.T) {
	for slowIndex := range 3 {
		synctest.Test(t, func(t *testing.T) {
			ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(index int, config *node.Config) {
				if index == slowIndex {
					config.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
				}
			}})
			cluster.WaitUntilHealthy(time.Minute)
			client := cluster.Connect()
			putObject := func(nodeIndex int, body string) quire.ObjectInfo {
				_, putErr := cluster.Connect(nodeIndex).Put(ctx, "acme/key", []byte(body))
				info, err := client.Stat(ctx, "acme/key")
				if putErr != nil || err != nil {
					t.Fatal(putErr, err)
				}
				return info
			}
			first := putObject((slowIndex+1)%3, "first")
			time.Sleep(2 * time.Second)
			if second := putObject(slowIndex, "second"); !getLastModified(&second).After(getLastModified(&first)) {
				t.Errorf("node %d: the second version has the change time %v, expected one after %v", slowIndex, second.ChangeTime, first.ChangeTime)
			}
		})
	}
}

// checkWriteWithAnEarlierDate states a change time, which stands for a node whose clock is clockLag slow.
// With isClockStepped it steps the node's clock instead.
func checkWriteWithAnEarlierDate(t *testing.T, clockLag time.Duration, isClockStepped bool) {
	synctest.Test(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		}})
		server, err := Connect(ctx, Config{Cluster: cluster.GetClientConfig()})
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		r := &request{ctx: ctx, server: server, client: cluster.Connect()}
		putObject := func(body string, options ...quire.PutOption) quire.ObjectInfo {
			_, putErr := r.client.Put(ctx, "acme/key", []byte(body), options...)
			info, err := r.client.Stat(ctx, "acme/key")
			if putErr != nil || err != nil {
				t.Fatal(putErr, err)
			}
			return info
		}
		first := putObject("first")
		time.Sleep(clockLag)
		r.startTime = time.Now()
		r.recordOpenDates("", &first)
		var second quire.ObjectInfo
		if isClockStepped {
			clockOffset.Store(-int64(clockLag + 15*time.Second))
			time.Sleep(15 * time.Second) // The node samples the voters' clocks again.
			second = putObject("second")
		} else {
			second = putObject("second", quire.RestoreAttributes(first), quire.WithSHA256(sha256.Sum256([]byte("second"))))
		}
		time.Sleep(4 * time.Minute)
		if isModified, err := r.isModifiedSince(&second, getLastModified(&first)); err != nil {
			t.Fatal(err)
		} else if !isModified {
			t.Error("the second version counts as unmodified since the date of the first")
		}
	})
}

// The stored historyStart stands for a forced recovery after the last put.
func TestOnlyTheLastDateBeforeAForcedRecoveryMayBeOfADroppedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		r := &request{ctx: ctx, server: &Server{callers: &callerCache{root: client}}, client: client}
		for _, key := range []string{"acme/first", "acme/last"} {
			result, err := client.Put(ctx, key, nil)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(6 * time.Second)
			r.server.callers.historyStart.Store(&historyStart{version: result.Version, time: time.Now(), firstVersion: result.Version + 1})
		}
		for key, expected := range map[string]bool{"acme/first": true, "acme/last": false} {
			info, statErr := client.Stat(ctx, key)
			if isMatch, err := r.matchesDate(&info, getLastModified(&info)); isMatch != expected || statErr != nil || err != nil {
				t.Errorf("the date of %q matches: %v with errors %v and %v, expected %v", key, isMatch, statErr, err, expected)
			}
		}
	})
}
