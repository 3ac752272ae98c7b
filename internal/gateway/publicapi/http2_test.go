package publicapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var smallNodeOptions = testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 512 << 20 }}

// sendHTTP2Gets opens a connection with streamCount gets of path, each of which may receive windowBytes.
func (f *fixture) sendHTTP2Gets(path string, streamCount, windowBytes uint32) *http2.Framer {
	address := f.newRequest(http.MethodGet, path, nil).Host
	connection, err := f.cluster.Network.NewDialer(testcluster.ClientAddress)(f.Context(), address)
	f.requireNoError(err)
	f.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, http2.ClientPreface)
	f.requireNoError(err)
	framer := http2.NewFramer(connection, connection)
	f.requireNoError(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}))
	f.requireNoError(framer.WriteWindowUpdate(0, 1<<30))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range streamCount {
		block.Reset()
		for name, value := range map[string]string{":method": http.MethodGet, ":scheme": "http", ":authority": address, ":path": path} {
			f.requireNoError(encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		f.requireNoError(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	return framer
}

// countPendingStreams reads framer until it fails, and keeps pendingCount at the number of begun and unfinished responses.
func countPendingStreams(framer *http2.Framer, pendingCount *atomic.Int64) {
	defer pendingCount.Store(0)
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		switch frame.(type) {
		case *http2.HeadersFrame:
			pendingCount.Add(1)
		case *http2.RSTStreamFrame:
			pendingCount.Add(-1)
		}
	}
}

func TestUnreadResponsesHaveABudgetAndADeadline(t *testing.T) {
	// In a cluster without a key, only the last path authenticates its caller.
	for path, maxPendingCount := range map[string]int64{"/console/console.css": 512, "/healthz": 512, "/unknown": 2048} {
		runWithCluster(t, smallNodeOptions, func(f *fixture) {
			var pendingCounts [13]atomic.Int64
			sumPendingCounts := func() (sum int64) {
				for index := range pendingCounts {
					sum += pendingCounts[index].Load()
				}
				return sum
			}
			for index := range uint32(len(pendingCounts)) {
				go countPendingStreams(f.sendHTTP2Gets(path, 1+199*min(index, 1), 0), &pendingCounts[index])
				time.Sleep(time.Second)
			}
			if sum, smallest := sumPendingCounts(), pendingCounts[0].Load(); sum > maxPendingCount || smallest != 1 {
				f.Errorf("%s: %d responses are pending, and %d on the smallest connection; expected at most %d, and 1", path, sum, smallest, maxPendingCount)
			}
			time.Sleep(time.Minute)
			if sum := sumPendingCounts(); sum != 0 {
				f.Errorf("%s: %d responses are pending after the timeout, expected 0", path, sum)
			}
		})
	}
}

func TestHTTP2ConnectionThatIsNotReadIsClosed(t *testing.T) {
	runWithCluster(t, smallNodeOptions, func(f *fixture) {
		f.putText("video", generateBody(8<<20))
		framer := f.sendHTTP2Gets("/v1/objects/video", 4, 1<<30)
		time.Sleep(130 * time.Second)
		var isClosed atomic.Bool
		go func() {
			countPendingStreams(framer, new(atomic.Int64))
			isClosed.Store(true)
		}()
		if time.Sleep(time.Second); !isClosed.Load() {
			f.Error("the connection is open, expected the node to have closed it")
		}
	})
}

// connectHTTP2 returns one connection, whose requests wait while it has no free stream.
func (f *fixture) connectHTTP2() *http.ClientConn {
	transport := f.http.Transport.(*http.Transport).Clone()
	transport.Protocols = &http.Protocols{}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connection, err := transport.NewClientConn(f.Context(), "http", f.newRequest(http.MethodGet, "/", nil).Host)
	f.requireNoError(err)
	f.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestWaitingWatchesDoNotDelayAReadOnTheirConnection(t *testing.T) {
	runWithCluster(t, smallNodeOptions, func(f *fixture) {
		connection := f.connectHTTP2()
		var endedCount atomic.Int64
		var watches sync.WaitGroup
		defer watches.Wait()
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		result, err := f.root.Put(ctx, "idle/key", nil)
		f.requireNoError(err)
		watch := fmt.Sprintf(`{"prefix": "idle/", "after": "%d", "max_wait_ms": 20000}`, result.Version)
		for range 1000 {
			request := f.newRequest(http.MethodPost, "/quire.v1.SearchService/Watch", strings.NewReader(watch), "Content-Type: application/json")
			watches.Go(func() {
				if response, err := connection.RoundTrip(request.WithContext(ctx)); err == nil {
					_ = response.Body.Close()
				}
				endedCount.Add(1)
			})
		}
		time.Sleep(100 * time.Millisecond)
		response, err := connection.RoundTrip(f.newRequest(http.MethodGet, "/v1/objects/acme/a", nil))
		f.requireNoError(err)
		defer response.Body.Close()
		if synctest.Wait(); response.StatusCode != http.StatusOK || endedCount.Load() != 0 {
			f.Errorf("the read got status %d after %d watches had ended, expected 200 and 0", response.StatusCode, endedCount.Load())
		}
	})
}

func TestErrorsOfTheRPCLibraryHaveACode(t *testing.T) {
	runWithCluster(t, smallNodeOptions, func(f *fixture) {
		connection := f.connectHTTP2()
		for _, test := range []struct{ method, contentType, header, expected string }{
			{http.MethodPost, "application/json", "Connect-Timeout-Ms: 1000", ""},
			{http.MethodGet, "application/json", "Accept: */*", "invalid_argument"},
			{http.MethodPost, "text/plain", "Accept: */*", "invalid_argument"},
			{http.MethodPost, "application/json", "Content-Encoding: br", "invalid_argument"},
			{http.MethodPost, "application/json", "Connect-Timeout-Ms: soon", "invalid_argument"},
			{http.MethodPost, "application/json", "Connect-Timeout-Ms: 0", "unavailable"},
			{http.MethodPost, "application/grpc", "Grpc-Timeout: 1S", ""},
			{http.MethodPost, "application/grpc", "Grpc-Encoding: br", "invalid_argument"},
			{http.MethodPost, "application/grpc", "Grpc-Timeout: 0S", "unavailable"},
		} {
			body, isGRPC := "{}", test.contentType == "application/grpc"
			if isGRPC {
				body = "\x00\x00\x00\x00\x00"
			}
			response, err := connection.RoundTrip(f.newRequest(test.method, "/quire.v1.StoreService/Read", strings.NewReader(body), "Content-Type: "+test.contentType, test.header))
			f.requireNoError(err)
			_, err = io.Copy(io.Discard, response.Body)
			f.requireNoError(err)
			f.requireNoError(response.Body.Close())
			fields := response.Header
			if isGRPC {
				fields = response.Trailer
			}
			if code := fields.Get("Quire-Error-Code"); code != test.expected {
				f.Errorf("%+v: the code is %q with status %d", test, code, response.StatusCode)
			}
		}
	})
}
