package quire_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The pin request starts 100 ms after a snapshot is opened. Each snapshot closes at another stage of it.
func TestCloseDuringThePinRequestLeavesNoPin(t *testing.T) {
	const readWindow = 8 * time.Second
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ConflictWindow: readWindow / 2, ReadWindow: readWindow}}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		ctx, version := t.Context(), putText(t, client, "key", "old").Version
		cluster.Network.SetDelay(time.Millisecond, 4*time.Millisecond)
		config := cluster.GetClientConfig()
		config.PinDelay = 100 * time.Millisecond
		reader, err := quire.Connect(ctx, config)
		requireNoError(t, err)
		defer reader.Close()
		var readers sync.WaitGroup
		for index := range 400 {
			readers.Go(func() {
				time.Sleep(time.Duration(index) * 10 * time.Millisecond)
				snapshot, err := reader.Snapshot(ctx)
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(100*time.Millisecond + time.Duration(index)*20*time.Microsecond)
				_ = snapshot.Close()
			})
		}
		readers.Wait()
		putText(t, client, "key", "new")
		time.Sleep(2 * readWindow)
		_, err = client.SnapshotAt(ctx, version)
		requireError(t, err, quire.ErrSnapshotTooOld)
	})
}

func TestManyOpenSnapshotsDoNotFailADownload(t *testing.T) {
	const snapshotCount = 1500
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		ctx, body := t.Context(), createRandomBody(13<<20)
		formatKey := func(index int) string { return fmt.Sprintf("tenant/%04d", index) }
		snapshots := make([]*quire.Snapshot, snapshotCount)
		for index := range snapshots {
			putText(t, client, formatKey(index), "old")
			var err error
			snapshots[index], err = client.Snapshot(ctx, quire.PinOnlyPrefix(formatKey(index)))
			requireNoError(t, err)
			putText(t, client, formatKey(index), "new")
		}
		time.Sleep(30 * time.Second)

		other := cluster.Connect()
		_, err := other.Put(ctx, "video", body)
		requireNoError(t, err)
		download, err := other.Open(ctx, "video")
		requireNoError(t, err)
		defer download.Close()
		putText(t, other, "video", "replaced")
		time.Sleep(150 * time.Second)

		if downloaded, err := io.ReadAll(download); err != nil || !bytes.Equal(downloaded, body) {
			t.Errorf("downloaded %d bytes with error %v, expected %d bytes", len(downloaded), err, len(body))
		}
		for index, snapshot := range snapshots {
			requireEqual(t, "pinned body", getText(t, snapshot, formatKey(index)), "old")
		}
	})
}

func TestPinRefusalFailsTheNextRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, mock := t.Context(), startMockCluster(t, 1)
		mock.setStore(map[string][]byte{"a": nil, "b": nil, "video": createRandomBody(13 << 20)}, 1)
		refusal := refuseWith(errcode.TooLarge)
		mock.scriptReplies("PinSnapshot", refusal, refusal, refusal)
		client := mock.connectClient(t)
		snapshot, err := client.Snapshot(ctx)
		requireNoError(t, err)
		download, err := client.Open(ctx, "video")
		requireNoError(t, err)
		var scanErr error
		for _, scanErr = range client.Scan(ctx, "") {
			time.Sleep(time.Minute)
		}
		requireError(t, scanErr, quire.ErrTooLarge)
		_, err = io.ReadAll(download)
		requireError(t, err, quire.ErrTooLarge)
		_, err = snapshot.Stat(ctx, "a")
		requireError(t, err, quire.ErrTooLarge)
		requireEqual(t, "pin request count", len(selectRequests[quirev1.PinSnapshotRequest](mock.takeCalls())), 3)
	})
}

func TestDownloadOutlivesAShortenedReadWindow(t *testing.T) {
	const readWindow = 3 * time.Second
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		ctx, reader := t.Context(), cluster.Connect(0)
		_, err := client.ConfigureCluster(ctx, quire.ConfigureOptions{InitOptions: quire.InitOptions{ConflictWindow: readWindow, ReadWindow: readWindow}})
		requireNoError(t, err)
		_, err = client.Put(ctx, "video", createRandomBody(13<<20))
		requireNoError(t, err)
		time.Sleep(time.Second)
		download, err := reader.Open(ctx, "video")
		requireNoError(t, err)
		defer download.Close()
		putText(t, client, "video", "replaced")
		time.Sleep(10 * readWindow)
		_, err = io.Copy(io.Discard, download)
		requireNoError(t, err)
	})
}

func TestSnapshotAtOutlivesThePinThatKeptItsVersion(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "key", "old")
		first, err := client.Snapshot(t.Context())
		requireNoError(t, err)
		putText(t, client, "key", "new")
		time.Sleep(3 * time.Minute)
		second, err := cluster.Connect().SnapshotAt(t.Context(), first.Version())
		requireNoError(t, err)
		defer second.Close()
		requireNoError(t, first.Close())
		time.Sleep(2 * time.Minute)
		requireEqual(t, "pinned body", getText(t, second, "key"), "old")
		requireNoError(t, second.Close())
		_, err = client.SnapshotAt(t.Context(), first.Version())
		requireError(t, err, quire.ErrSnapshotTooOld)
	})
}

func TestClientBoundsItsRenewalsInFlight(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const snapshotCount = 3000
		for range snapshotCount {
			snapshot, err := client.Snapshot(t.Context())
			requireNoError(t, err)
			defer snapshot.Close()
		}
		released := make(chan struct{})
		mock.setInterceptor(func(_ context.Context, _ mockCall, serve func() (any, error)) (any, error) {
			<-released
			return serve()
		})
		takePinCount := func() int {
			synctest.Wait()
			return len(selectRequests[quirev1.PinSnapshotRequest](mock.takeCalls()))
		}
		time.Sleep(20 * time.Second)
		inFlightCount := takePinCount()
		close(released)
		requireEqual(t, "count of pin requests in flight", inFlightCount, 2048)
		requireEqual(t, "count of all pin requests", inFlightCount+takePinCount(), snapshotCount)
	})
}

func TestCanceledSnapshotAtRemovesItsPin(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		mock.scriptReplies("PinSnapshot", func(_ context.Context, _ mockCall, serve func() (any, error)) (any, error) {
			cancel()
			time.Sleep(time.Millisecond)
			return serve()
		})
		_, err := client.SnapshotAt(ctx, mockSnapshot)
		requireError(t, err, context.Canceled)
		requireEqual(t, "calls", formatMethods(mock.takeCalls()), "Read PinSnapshot UnpinSnapshot")
	})
}

func TestSnapshotAtReadsAVersionPinnedUnderANarrowerPrefix(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "acme/key", "old")
		putText(t, client, "other/key", "old")
		holder, err := client.Snapshot(t.Context(), quire.PinOnlyPrefix("acme/"))
		requireNoError(t, err)
		defer holder.Close()
		putText(t, client, "acme/key", "new")
		putText(t, client, "other/key", "new")
		time.Sleep(3 * time.Minute)
		snapshot, err := cluster.Connect().SnapshotAt(t.Context(), holder.Version())
		requireNoError(t, err)
		defer snapshot.Close()
		time.Sleep(time.Minute)
		requireEqual(t, "pinned body", getText(t, snapshot, "acme/key"), "old")
		_, err = snapshot.Get(t.Context(), "other/key")
		requireError(t, err, quire.ErrSnapshotTooOld)
	})
}

func TestRenewalRateSustainsThePinLimitOverALongRoundTrip(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		// 125,000 pins with a lease of 60 s need 6,250 renewals in 3 s.
		const snapshotCount, roundTripTime = 6250, 500 * time.Millisecond
		for range snapshotCount {
			snapshot, err := client.Snapshot(t.Context())
			requireNoError(t, err)
			defer snapshot.Close()
		}
		mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
			if call.method == "PinSnapshot" {
				time.Sleep(roundTripTime)
			}
			return serve()
		})
		time.Sleep(20*time.Second + time.Millisecond)
		startTime := time.Now()
		old, err := client.SnapshotAt(t.Context(), mockSnapshot-1)
		requireNoError(t, err)
		defer old.Close()
		if elapsed := time.Since(startTime); elapsed >= 2*roundTripTime {
			t.Errorf("SnapshotAt took %v of virtual time, expected one round trip of %v", elapsed, roundTripTime)
		}
		time.Sleep(3*time.Second - roundTripTime)
		pinIDs := map[string]bool{}
		for _, request := range selectRequests[quirev1.PinSnapshotRequest](mock.takeCalls()) {
			pinIDs[request.PinId] = true
		}
		requireEqual(t, "count of requested pins", len(pinIDs), snapshotCount+1)
	})
}

func TestUnpinIsRetriedAfterCloseReturns(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		snapshot, err := client.SnapshotAt(t.Context(), mockSnapshot)
		requireNoError(t, err)
		mock.setInterceptor(refuseWith(errcode.Unavailable))
		requireNoError(t, snapshot.Close())
		time.Sleep(45 * time.Second)
		synctest.Wait()
		mock.takeCalls()
		mock.setInterceptor(nil)
		time.Sleep(10 * time.Second)
		requireEqual(t, "count of unpin requests", len(selectRequests[quirev1.UnpinSnapshotRequest](mock.takeCalls())), 1)
	})
}
