package publicapi_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssuePutThatAProxyDelaysAsAWholeUndoesANewerWrite(t *testing.T) {
	knownissue.ExpectFailure(t, `the key has the body "late"`)
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const proxyDelay = 10 * time.Second
		var proxy sync.WaitGroup
		proxy.Go(func() {
			time.Sleep(proxyDelay)
			f.readUntilClosed(f.sendRawRequest("PUT /v1/objects/acme/a", len("late"), "late", "Connection: close"), time.Minute)
		})
		// The caller has timed out by then.
		time.Sleep(proxyDelay / 2)
		f.putText("acme/a", "new")
		proxy.Wait()
		if body := f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/a", "").body; body != "new" {
			t.Errorf("the key has the body %q, expected that of the newer write", body)
		}
	})
}
