package recipes

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// silentTransport never answers for the host "silent".
type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "silent" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return httptest.NewRecorder().Result(), nil
}

func TestUploadProxyWaitsOnceForASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy, startTime, failureCount := NewUploadProxy([]*url.URL{{Host: "a"}, {Host: "silent"}, {Host: "b"}}, silentTransport{}), time.Now(), 0
		for range 9 {
			response := httptest.NewRecorder()
			proxy.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/quire.v1.StoreService/Read", strings.NewReader("{}")))
			if response.Code != http.StatusOK {
				failureCount++
			}
		}
		if elapsed := time.Since(startTime); failureCount != 1 || elapsed != nodeTimeout {
			t.Errorf("%d requests failed within %v, expected 1 within %v", failureCount, elapsed, nodeTimeout)
		}
	})
}
