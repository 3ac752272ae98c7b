package upgradetest

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The durations are of simulated time.
func TestRollingRestartDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		running := startLoad(t, cluster.Connect(), 100*time.Millisecond, "a/", "z/")
		for index := range cluster.GetNodeCount() {
			time.Sleep(2 * time.Second)
			cluster.Terminate(index)
			time.Sleep(3 * time.Second)
			cluster.Restart(index)
			cluster.WaitUntilHealthy(time.Minute)
		}
		running.tasks.Stop()
		if duration := slices.Max(running.maxRoundDurations); duration > time.Second {
			t.Errorf("a round took %v, expected no wait for a stopped node", duration)
		}
	})
}

func TestShutdownFinishesAnHTTPUploadAndEndsAWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		index, dial := cluster.FindLeader(), cluster.Network.NewDialer(testcluster.ClientAddress)
		httpClient := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }}}
		defer httpClient.CloseIdleConnections()
		expectStatus := func(expected int, method, path string, body io.Reader) {
			request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+cluster.GetAddress(index)+path, body)
			request.Header.Set("Content-Type", "application/json")
			response, err := httpClient.Do(request)
			if err != nil {
				t.Errorf("%s %s: %v", method, path, err)
				return
			}
			defer response.Body.Close()
			if content, _ := io.ReadAll(response.Body); response.StatusCode != expected {
				t.Errorf("%s %s returned status %d with body %q, expected %d", method, path, response.StatusCode, content, expected)
			}
		}
		var calls sync.WaitGroup
		reader, writer := io.Pipe()
		calls.Go(func() { expectStatus(http.StatusOK, http.MethodPut, "/v1/objects/key", reader) })
		calls.Go(func() {
			expectStatus(http.StatusOK, http.MethodPost, "/"+api.Watch.GetName(), strings.NewReader(`{"prefix": "idle/", "max_wait_ms": 30000}`))
		})
		_, _ = io.WriteString(writer, "first ")
		time.Sleep(time.Second)
		calls.Go(func() { cluster.Terminate(index) })
		for isListening := true; isListening; time.Sleep(100 * time.Millisecond) {
			connection, err := dial(t.Context(), cluster.GetAddress(index))
			isListening = err == nil && connection.Close() == nil
		}
		_, _ = io.WriteString(writer, "second")
		_ = writer.Close()
		calls.Wait()
		if stored, err := cluster.Connect().Get(t.Context(), "key"); err != nil || string(stored.Body) != "first second" {
			t.Errorf("got object %+v and error %v, expected the whole upload", stored, err)
		}
	})
}
