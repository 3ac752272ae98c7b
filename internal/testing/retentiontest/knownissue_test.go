package retentiontest

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssuePurgeEndsAReadOfARetainedVersionBeforeTheUpgradeIsFinalized(t *testing.T) {
	knownissue.ExpectFailure(t, "precedes the purge")
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.cluster.Stop(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		f.setRetention("b/", time.Hour)
		purged := f.putText("b/a", "old")
		f.putText("b/a", "new")
		f.passReadWindow()
		snapshot := requireValue(f.client.SnapshotAt(f.Context(), purged))
		defer snapshot.Close()
		requireValue(f.client.Purge(f.Context(), "b/"))
		if _, err := snapshot.Get(f.Context(), "b/a"); err != nil {
			f.Fatal(err)
		}
	})
}

func TestKnownIssueBoundOfAStripeKeepsAPurgedName(t *testing.T) {
	knownissue.ExpectFailure(t, "is still in")
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, cluster: testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{MaxShardBytes: 64 << 10}})}
		f.client = f.cluster.Connect()
		for folderIndex := range 40 {
			tx := f.client.Begin()
			for index := range 50 {
				tx.Put(fmt.Sprintf("t/purged-name-%02d/%d", folderIndex, index), make([]byte, 100))
			}
			requireValue(tx.Commit(t.Context()))
		}
		time.Sleep(2 * time.Minute)
		requireValue(f.client.DeletePrefix(t.Context(), "t/"))
		requireValue(f.client.Purge(t.Context(), "t/"))
		f.requireErasure([]string{"purged-name-"})
	})
}

func TestKnownIssueDirectReadOfAnIsolatedReplicaIgnoresAPurge(t *testing.T) {
	knownissue.ExpectFailure(t, "returned the purged object")
	runFixture(t, 3, func(f *fixture) {
		f.putText("t/a", "purged")
		time.Sleep(2 * time.Second)
		leaderIndex := f.cluster.FindLeader()
		isolatedIndex := (leaderIndex + 1) % 3
		f.cluster.Partition([]int{isolatedIndex}, []int{leaderIndex, (leaderIndex + 2) % 3})
		requireValue(f.client.Delete(f.Context(), "t/a"))
		requireValue(f.client.Purge(f.Context(), "t/"))
		dial := f.cluster.GetClientConfig(isolatedIndex).Dial
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address)
		}}}
		response, err := client.Post("http://"+f.cluster.GetAddress(isolatedIndex)+"/quire.v1.StoreService/Read", "application/json",
			strings.NewReader(`{"lists": [{"prefix": "t/"}], "direct_min_version": 1}`))
		requireValue(0, err)
		defer response.Body.Close()
		if body := string(requireValue(io.ReadAll(response.Body))); strings.Contains(body, `"t/a"`) {
			f.Fatalf("the direct read returned the purged object: %s", body)
		}
	})
}
