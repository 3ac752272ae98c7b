package node

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestProfileSamplesOnlyDuringRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests sync.WaitGroup
		for _, query := range []string{"?seconds=2", ""} {
			requests.Go(func() {
				response := httptest.NewRecorder()
				sampledProfiles[0].serveProfile(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/debug/pprof/mutex"+query, nil))
				if response.Code != http.StatusOK || response.Body.Len() == 0 {
					t.Errorf("query %q returned status %d and %d bytes, expected a profile", query, response.Code, response.Body.Len())
				}
			})
		}
		time.Sleep(3 * time.Second)
		if fraction := runtime.SetMutexProfileFraction(-1); fraction != mutexProfileFraction {
			t.Errorf("the fraction is %d while one request remains, expected %d", fraction, mutexProfileFraction)
		}
		requests.Wait()
		if fraction := runtime.SetMutexProfileFraction(-1); fraction != 0 {
			t.Errorf("the fraction is %d after the last request, expected 0", fraction)
		}
	})
}
