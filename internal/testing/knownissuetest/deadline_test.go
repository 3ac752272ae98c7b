package knownissuetest

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueRecursiveMoveLivelocksWithASubfolderWriter(t *testing.T) {
	knownissue.ExpectFailure(t, "MovePrefix did not commit")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.putObjects(20, 10)
		// Computation takes no simulated time, so a slow link replaces the long attempts on a large folder.
		const moverAddress = "mover"
		f.Network.SetSendDelay(moverAddress, 150*time.Millisecond)
		config := f.GetClientConfig()
		config.Dial = f.Network.NewDialer(moverAddress)
		mover := f.connectWithConfig(config)
		f.startWorkers(1, 20*time.Millisecond, func(ctx context.Context) {
			_, _ = f.client.Put(ctx, "objects/logs/current", nil)
		})
		time.Sleep(time.Second)
		const moveTimeout = 15 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), moveTimeout)
		defer cancel()
		if _, err := mover.MovePrefix(ctx, "objects/", "archive/"); err != nil {
			t.Fatalf("MovePrefix did not commit within %v: %v", moveTimeout, err)
		}
	})
}

// probeReadiness returns the HTTP status of /readyz, or 0 if the request fails.
func (f *fixture) probeReadiness(index int) int {
	response, err := f.newHTTPClient().Get("http://" + f.GetAddress(index) + "/readyz")
	if err != nil {
		f.t.Error(err)
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestKnownIssueConcurrentReadinessProbesExceedTheirTimeout(t *testing.T) {
	knownissue.ExpectFailure(t, "expected status 503 within")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		// The documented timeout is 2 s, to which the network adds its delay.
		const maxDuration = 2100 * time.Millisecond
		f.CutPower(0, 1)
		var probes sync.WaitGroup
		for range 20 {
			time.Sleep(20 * time.Millisecond)
			probes.Go(func() {
				startTime := time.Now()
				statusCode := f.probeReadiness(2)
				if duration := time.Since(startTime); statusCode != http.StatusServiceUnavailable || duration > maxDuration {
					t.Errorf("/readyz returned status %d after %v, expected status 503 within %v", statusCode, duration, maxDuration)
				}
			})
		}
		probes.Wait()
	})
}
