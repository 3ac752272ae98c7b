package gateway_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestConcurrentReadinessProbesFailWithinTheirTimeout(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		// The documented timeout is 2 s, to which the network adds its delay.
		const maxDuration = 2100 * time.Millisecond
		dial := f.cluster.Network.NewDialer(testcluster.ClientAddress)
		client := &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
		f.cluster.CutPower(0, 1)
		var probes sync.WaitGroup
		for range 20 {
			time.Sleep(20 * time.Millisecond)
			probes.Go(func() {
				startTime := time.Now()
				response, err := client.Get("http://" + f.cluster.GetAddress(2) + "/readyz")
				if err != nil {
					f.Error(err)
					return
				}
				defer response.Body.Close()
				if duration := time.Since(startTime); response.StatusCode != http.StatusServiceUnavailable || duration > maxDuration {
					f.Errorf("/readyz returned status %d after %v of simulated time, expected status 503 within %v", response.StatusCode, duration, maxDuration)
				}
			})
		}
		probes.Wait()
	})
}
