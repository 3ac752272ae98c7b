package quire_test

import (
	"bytes"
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

// The pin request starts 100 ms after an old snapshot is opened. Each snapshot closes at another stage of it.
func TestCloseDuringThePinRequestLeavesNoPin(t *testing.T) {
	const readWindow = 8 * time.Second
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ConflictWindow: readWindow / 2, ReadWindow: readWindow}}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		ctx, version := t.Context(), putText(t, client, "key", "old").Version
		putText(t, client, "key", "new")
		cluster.Network.SetDelay(time.Millisecond, 4*time.Millisecond)
		reader := cluster.Connect()
		var readers sync.WaitGroup
		for index := range 400 {
			readers.Go(func() {
				time.Sleep(time.Duration(index) * 10 * time.Millisecond)
				snapshot, err := reader.SnapshotAt(ctx, version)
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(100*time.Millisecond + time.Duration(index)*20*time.Microsecond)
				_ = snapshot.Close()
			})
		}
		readers.Wait()
		time.Sleep(2 * readWindow)
		_, err := client.SnapshotAt(ctx, version)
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
