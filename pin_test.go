package quire_test

import (
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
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
