package publicapi_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestAbandonedUploadsDoNotLowerTheLimitOfAnotherTenant(t *testing.T) {
	const uploadCount, putCount = 10, 300
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		uploader, writer := f.createToken(quire.TokenOptions{Prefix: "other/"}), f.createToken(quire.TokenOptions{Prefix: "acme/"})
		measurePuts := func() time.Duration {
			startTime := time.Now()
			var puts sync.WaitGroup
			for index := range putCount {
				puts.Go(func() {
					f.expectStatus(http.StatusOK, http.MethodPut, fmt.Sprint("/v1/objects/acme/", index), "body", formatAuthorization(writer))
				})
			}
			puts.Wait()
			return time.Since(startTime)
		}
		baseline := measurePuts()
		dial := f.cluster.Network.NewDialer(testcluster.ClientAddress)
		for range 6 {
			var uploads sync.WaitGroup
			for index := range uploadCount {
				connection, err := dial(f.Context(), f.cluster.GetAddress(0))
				f.requireNoError(err)
				_, err = fmt.Fprintf(connection, "PUT /v1/objects/other/%d HTTP/1.1\r\nHost: %s\r\n%s\r\nContent-Length: 1000\r\n\r\npart", index, f.cluster.GetAddress(0), formatAuthorization(uploader))
				f.requireNoError(err)
				uploads.Go(func() {
					time.Sleep(300 * time.Millisecond)
					_ = connection.Close()
				})
			}
			uploads.Wait()
			time.Sleep(100 * time.Millisecond)
		}
		if duration := measurePuts(); duration > 2*baseline {
			f.Errorf("%d puts took %v after the abandoned uploads, expected at most twice the %v before them", putCount, duration, baseline)
		}
	})
}
