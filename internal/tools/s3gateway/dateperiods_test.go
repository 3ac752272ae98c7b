package s3gateway

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/daterecord"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// clockFixture is a gateway of one node whose wall clock can step.
type clockFixture struct {
	*testing.T
	clockOffset atomic.Int64
	cluster     *testcluster.Cluster
	client      *quire.Client
	server      *Server
}

func startClockFixture(t *testing.T) *clockFixture { return startClockFixtureAt(t, 0) }

func startClockFixtureAt(t *testing.T, clockOffset time.Duration) *clockFixture {
	f := &clockFixture{T: t}
	f.clockOffset.Store(int64(clockOffset))
	f.cluster = testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) }
	}})
	f.client = f.cluster.Connect()
	f.replaceGateway()
	return f
}

func runWithClockFixture(t *testing.T, test func(*clockFixture)) {
	synctest.Test(t, func(t *testing.T) { test(startClockFixture(t)) })
}

func (f *clockFixture) requireSuccess(_ any, err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *clockFixture) replaceGateway() {
	server, err := Connect(f.Context(), Config{Cluster: f.cluster.GetClientConfig()})
	f.requireSuccess(nil, err)
	f.Cleanup(server.Close)
	f.server = server
}

// setClockOffset also waits until the node has sampled its clock as a voter's.
func (f *clockFixture) setClockOffset(offset time.Duration) {
	f.clockOffset.Store(int64(offset))
	time.Sleep(15 * time.Second)
}

func (f *clockFixture) newRequest() *request {
	return &request{ctx: f.Context(), server: f.server, client: f.client, startTime: time.Now(), resources: resources{server: f.server, caller: &caller{}}}
}

func (f *clockFixture) statObject(key string) *quire.ObjectInfo {
	info, err := f.client.Stat(f.Context(), key)
	f.requireSuccess(nil, err)
	return &info
}

// recreateObject deletes key first, so that the preceding version does not show the replaced object.
func (f *clockFixture) recreateObject(key, body string) *quire.ObjectInfo {
	f.requireSuccess(f.client.Delete(f.Context(), key))
	f.requireSuccess(f.client.Put(f.Context(), key, []byte(body)))
	return f.statObject(key)
}

// expectModified evaluates the date of stated against the current object of its key.
func (f *clockFixture) expectModified(stated *quire.ObjectInfo, expected bool) {
	f.Helper()
	if isModified, err := f.newRequest().isModifiedSince(f.statObject(stated.Key), getLastModified(stated)); isModified != expected || err != nil {
		f.Errorf("%q is modified since %v: %v with error %v, expected %v", stated.Key, stated.ChangeTime, isModified, err, expected)
	}
}

func TestBackwardClockStepHidesNoWriteEvenAfterARestore(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.setClockOffset(-48 * time.Hour)
		unchanged := f.recreateObject("acme/unchanged", "first")
		f.setClockOffset(-2 * time.Hour)
		earlier := f.recreateObject("acme/earlier", "first")
		f.setClockOffset(-time.Hour)
		later := f.recreateObject("acme/later", "first")
		f.setClockOffset(0)
		f.newRequest().recordOpenDates("", unchanged, earlier, later)
		if listing, err := f.client.List(f.Context(), daterecord.Prefix); err != nil || len(listing.Entries) != 0 {
			f.Errorf("the date records are %+v with error %v, expected none", listing, err)
		}
		f.setClockOffset(-24 * time.Hour)
		f.recreateObject(earlier.Key, "second")
		f.recreateObject(later.Key, "second")
		f.setClockOffset(0)

		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
		f.requireSuccess(backup.Create(f.Context(), f.client, options))
		restored := startClockFixture(f.T)
		f.requireSuccess(backup.Restore(f.Context(), restored.client, options))
		f.replaceGateway()
		for _, current := range []*clockFixture{f, restored} {
			current.expectModified(unchanged, false)
			current.expectModified(earlier, true)
			current.expectModified(later, true)
		}
	})
}

func TestBackwardClockStepHidesNoWriteAfterTheRemovalOfItsDateRecord(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		first := f.recreateObject("acme/key", "first")
		f.newRequest().recordOpenDates("", first)
		f.setClockOffset(time.Hour)
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(time.Hour-dateRecordRetention)))
		if listing, err := f.client.List(f.Context(), daterecord.Prefix); err != nil || len(listing.Entries) != 0 {
			f.Errorf("the date records are %+v with error %v, expected none", listing, err)
		}
		f.setClockOffset(-time.Hour)
		f.recreateObject(first.Key, "second")
		f.expectModified(first, true)
	})
}

func TestWriteBetweenAReadAndTheClosingOfItsPeriodCountsAsModified(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.setClockOffset(-time.Hour)
		first := f.recreateObject("acme/key", "first")
		f.setClockOffset(-2 * time.Hour)
		delayed := f.newRequest()
		f.recreateObject(first.Key, "second")
		f.setClockOffset(0)
		delayed.recordOpenDates("", first)
		f.expectModified(first, true)
	})
}

func TestDateConditionsAreExactWhileTheGatewayIsAheadOfTheCluster(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.setClockOffset(-time.Hour)
		first := f.recreateObject("acme/key", "first")
		f.newRequest().recordOpenDates("", first)
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(-dateRecordRetention)))
		unchanged := f.recreateObject("acme/unchanged", "first")
		f.setClockOffset(-2 * time.Hour)
		f.recreateObject(first.Key, "second")
		f.expectModified(first, true)
		f.expectModified(unchanged, false)
	})
}

func TestCorrectedForwardClockStepAffectsNoLaterDate(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		const offset = 365 * 24 * time.Hour
		f.setClockOffset(offset)
		first := f.recreateObject("acme/key", "first")
		f.setClockOffset(offset + time.Hour)
		postdated := f.newRequest()
		postdated.startTime = postdated.startTime.Add(offset + time.Hour)
		postdated.recordOpenDates("", first)
		f.setClockOffset(0)
		second := f.recreateObject(first.Key, "second")
		f.expectModified(first, true)
		f.expectModified(second, false)
	})
}

func TestReadDuringARestoreClosesNoPeriodUntilItEnds(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		marker := f.recreateObject(keyspace.RestoreMarkerPrefix+strings.Repeat("0", 64), "")
		putOldObject := func(key string) *quire.ObjectInfo {
			f.setClockOffset(-time.Hour)
			defer f.setClockOffset(0)
			return f.recreateObject(key, "body")
		}
		f.newRequest().recordOpenDates("", putOldObject("acme/first"))
		second := putOldObject("acme/second")
		f.requireSuccess(f.client.Delete(f.Context(), marker.Key))
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(-dateRecordRetention)))
		f.expectModified(second, false)
		f.expectModified(putOldObject("acme/third"), true)
	})
}

func TestPeriodThatIsClosedAtTheStartOfARestoreAffectsNoRestoredObject(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.setClockOffset(-time.Hour)
		unchanged := f.recreateObject("acme/key", "body")
		f.setClockOffset(0)
		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
		f.requireSuccess(backup.Create(f.Context(), f.client, options))
		f.requireSuccess(f.client.Delete(f.Context(), unchanged.Key))
		// The restore needs several commits to delete these records.
		f.requireSuccess(f.server.callers.root.Transact(f.Context(), func(tx *quire.Tx) error {
			for version := range quire.Version(5000) {
				record := daterecord.Record{Key: unchanged.Key, Version: version}
				tx.Put(record.FormatKey(), nil, quire.WithMetadata(record.FormatMetadata()))
			}
			return nil
		}))
		closer := lifetime.NewGroup()
		defer closer.Stop()
		closer.Start(func(ctx context.Context) {
			for err := error(nil); ctx.Err() == nil && !errors.Is(err, errRestoreInProgress); time.Sleep(100 * time.Microsecond) {
				err = f.server.closePeriods(ctx, []keyspace.DatePeriod{keyspace.GetDatePeriod(unchanged.ChangeTime)})
			}
		})
		f.requireSuccess(backup.Restore(f.Context(), f.connectWithLatency(), options))
		f.expectModified(unchanged, false)
	})
}

// delayedConn delays each read by 1 ms.
type delayedConn struct{ net.Conn }

func (c delayedConn) Read(buffer []byte) (int, error) {
	defer time.Sleep(time.Millisecond)
	return c.Conn.Read(buffer)
}

func (f *clockFixture) connectWithLatency() *quire.Client {
	config := f.cluster.GetClientConfig()
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return delayedConn{connection}, err
	}
	client, err := quire.Connect(api.WithHiddenWrites(f.Context()), config)
	f.requireSuccess(nil, err)
	f.Cleanup(func() { client.Close() })
	return client
}

func TestClockStepHidesNoWriteAfterAGatewayLosesAPendingPeriod(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.setClockOffset(-time.Hour)
		first := f.recreateObject("acme/key", "first")
		f.setClockOffset(0)
		f.server.periods.recordFailure()
		f.newRequest().recordOpenDates("", first)
		f.replaceGateway()
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(-dateRecordRetention)))
		f.setClockOffset(-2 * time.Hour)
		f.recreateObject(first.Key, "second")
		f.expectModified(first, true)

		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
		f.requireSuccess(backup.Create(f.Context(), f.client, options))
		restored := startClockFixtureAt(f.T, -2*time.Hour)
		f.requireSuccess(backup.Restore(f.Context(), restored.client, options))
		restored.expectModified(first, true)
	})
}

// No gateway records a date before the write, as with an earlier release.
func TestClockStepDuringARestartHidesNoWrite(t *testing.T) {
	for _, isDateShared := range []bool{false, true} {
		runWithClockFixture(t, func(f *clockFixture) {
			unchanged := f.recreateObject("acme/unchanged", "first")
			f.setClockOffset(time.Hour)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
			first := f.recreateObject("acme/key", "first")
			f.cluster.Kill(0)
			f.setClockOffset(time.Hour - time.Minute)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
			if isDateShared {
				time.Sleep(time.Until(first.ChangeTime) - time.Duration(f.clockOffset.Load()))
			}
			if second := f.recreateObject(first.Key, "second"); getLastModified(second).Equal(getLastModified(first)) != isDateShared {
				f.Fatalf("the change times are %v and %v, expected the same second: %v", first.ChangeTime, second.ChangeTime, isDateShared)
			}
			f.setClockOffset(2 * time.Hour)
			f.requireSuccess(nil, f.server.closePeriods(f.Context(), []keyspace.DatePeriod{keyspace.GetDatePeriod(first.ChangeTime)}))
			f.expectModified(first, true)
			f.expectModified(unchanged, false)
			unchanged.ChangeTime = first.ChangeTime
			f.expectModified(unchanged, false)
		})
	}
}

func TestClockStepBetweenABackupAndItsRestoreHidesNoWrite(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		unchanged := f.recreateObject("acme/unchanged", "first")
		f.setClockOffset(2 * time.Hour)
		first := f.recreateObject("acme/key", "first")
		time.Sleep(time.Minute)
		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
		f.requireSuccess(backup.Create(f.Context(), f.client, options))
		restored := startClockFixture(f.T)
		f.requireSuccess(backup.Restore(f.Context(), restored.client, options))
		restored.recreateObject(first.Key, "second")
		restored.expectModified(first, true)
		restored.expectModified(unchanged, false)
	})
}

// No gateway records the date, as while commits fail.
func TestUnrecordedDateOfAFastClockHidesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastIndex = 2
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(index int, config *node.Config) {
			if index == fastIndex {
				config.Clock = func() time.Time { return time.Now().Add(time.Hour) }
			}
		}})
		f := &clockFixture{T: t, cluster: cluster}
		f.replaceGateway()
		time.Sleep(15 * time.Second)
		f.client = cluster.Connect(fastIndex)
		first := f.recreateObject("acme/key", "first")
		time.Sleep(time.Minute)
		f.client = cluster.Connect(0)
		f.recreateObject(first.Key, "second")
		f.expectModified(first, true)
	})
}
