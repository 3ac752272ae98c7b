package publicapi_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The node is cut off at each stage of a write. Its caller's connection stays open, as behind a proxy.
func TestStalledWriteUndoesNoNewerWrite(t *testing.T) {
	for _, test := range [][3]string{{http.MethodDelete, "", "new"}, {http.MethodPut, "late", "new"}, {http.MethodPut, "late", ""}} {
		method, body, expected := test[0], test[1], test[2]
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			f.root = f.cluster.Connect(1, 2)
			f.cluster.Network.SetDelay(2*time.Millisecond, 0)
			for delay := time.Millisecond; delay < 24*time.Millisecond; delay += 4 * time.Millisecond {
				f.cluster.WaitUntilHealthy(time.Minute)
				var request sync.WaitGroup
				request.Go(func() { f.sendRequest(f.newRequest(method, "/v1/objects/acme/a", strings.NewReader(body))) })
				time.Sleep(delay)
				f.cluster.Partition([]int{0}, []int{1, 2})
				time.Sleep(1100 * time.Millisecond)
				f.putText("acme/a", "new")
				if expected == "" {
					_, err := f.root.Delete(f.Context(), "acme/a")
					f.requireNoError(err)
				}
				f.cluster.Heal()
				request.Wait()
				if object, err := f.root.Get(f.Context(), "acme/a"); err == nil && string(object.Body) != expected || err != nil && (expected != "" || !errors.Is(err, quire.ErrNotFound)) {
					f.Errorf("%s that stalled after %v: the object is %v with error %v, expected %q", method, delay, object, err, expected)
				}
			}
		})
	}
}

func TestConcurrentUnconditionalWritesOfOneKeyAllCommit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() { f.expectStatus(http.StatusOK, http.MethodPut, "/v1/objects/acme/a", "body") })
		}
		requests.Wait()
	})
}
