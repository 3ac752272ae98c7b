package publicapi_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

const commitPath = "/quire.v1.StoreService/Commit"

// smallNode has the minimum budgets: 64 MiB for requests, and as much for transfers.
var smallNode = testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
	// A disk that can lose power copies the whole file at each sync.
	config.MemoryBytes, config.FS = 256<<20, vfs.NewMem()
}}

func measureAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return compressed.String()
}

func addEnvelope(flags byte, message string) string {
	return string(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message)))) + message
}

// encodeEmptyWrites returns a binary CommitRequest with two bytes for each write.
func encodeEmptyWrites(count int) string { return strings.Repeat("\x22\x00", count) }

// sendRawRequest returns the connection, to which the caller may write more.
func (f *fixture) sendRawRequest(requestLine string, contentLength int, bodyStart string, headers ...string) net.Conn {
	f.Helper()
	socket, err := f.cluster.Network.NewDialer(testcluster.ClientAddress)(f.Context(), f.cluster.GetAddress(0))
	f.requireNoError(err)
	f.Cleanup(func() { _ = socket.Close() })
	headers = append(headers, "Host: localhost", fmt.Sprint("Content-Length: ", contentLength))
	_, err = fmt.Fprintf(socket, "%s HTTP/1.1\r\n%s\r\n\r\n%s", requestLine, strings.Join(headers, "\r\n"), bodyStart)
	f.requireNoError(err)
	return socket
}

// readUntilClosed fails unless the node closes socket within timeout.
func (f *fixture) readUntilClosed(socket net.Conn, timeout time.Duration) string {
	f.Helper()
	f.requireNoError(socket.SetReadDeadline(time.Now().Add(timeout)))
	response, err := io.ReadAll(socket)
	f.requireNoError(err)
	return string(response)
}

func (f *fixture) expectNoReservedMemory() {
	f.Helper()
	time.Sleep(5 * time.Second)
	metrics := f.expectStatus(http.StatusOK, http.MethodGet, "/metrics", "").body
	for _, queue := range []string{"request_bytes", "transfer_bytes", "commit_operations"} {
		if expected := fmt.Sprintf("quire_admission_utilization{queue=%q} 0\n", queue); !strings.Contains(metrics, expected) {
			f.Errorf("the metrics of the idle node lack %s", expected)
		}
	}
}

func TestExpandingRequestIsRefusedBeforeItIsDecoded(t *testing.T) {
	const maxAllocatedBytes = 64 << 20
	manyWrites, manyJSONWrites := encodeEmptyWrites(4<<20), `{"writes":[`+strings.Repeat("{},", 2<<20)+`{}]}`
	runWithCluster(t, smallNode, func(f *fixture) {
		for name, test := range map[string]struct {
			body    string
			headers []string
		}{
			"JSON":               {manyJSONWrites, []string{"Content-Type: application/json"}},
			"compressed JSON":    {compressText(manyJSONWrites), []string{"Content-Type: application/json", "Content-Encoding: gzip"}},
			"compressed padding": {compressText(strings.Repeat(" ", 90<<20) + "{}"), []string{"Content-Type: application/json", "Content-Encoding: gzip"}},
			"binary":             {manyWrites, []string{"Content-Type: application/proto"}},
			"gRPC":               {addEnvelope(0, manyWrites), []string{"Content-Type: application/grpc-web"}},
			"compressed gRPC":    {addEnvelope(1, compressText(manyWrites)), []string{"Content-Type: application/grpc-web", "Grpc-Encoding: gzip"}},
		} {
			var response reply
			allocatedBytes := measureAllocatedBytes(func() {
				response = f.sendRequest(f.newRequest(http.MethodPost, commitPath, strings.NewReader(test.body), test.headers...))
			})
			if code := response.header.Get("Quire-Error-Code"); code != string(errcode.TooLarge) || allocatedBytes > maxAllocatedBytes {
				f.Errorf("%s: got %q after allocating %d MiB, expected too_large within %d MiB", name, code, allocatedBytes>>20, maxAllocatedBytes>>20)
			}
		}
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		defer pool.Close()
		request := &quirev1.CommitRequest{}
		request.ProtoReflect().SetUnknown([]byte(manyWrites))
		var err error
		allocatedBytes := measureAllocatedBytes(func() {
			_, err = api.CommitBulk.Call(f.Context(), pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(0)}), request)
		})
		if !errcode.Has(err, errcode.TooLarge) || allocatedBytes > maxAllocatedBytes {
			f.Errorf("framed: got %v after allocating %d MiB, expected too_large within %d MiB", err, allocatedBytes>>20, maxAllocatedBytes>>20)
		}
		f.expectNoReservedMemory()
	})
}

func TestRequestIsRefusedBeforeItsBodyArrives(t *testing.T) {
	runWithCluster(t, smallNode, func(f *fixture) {
		readOnly := formatAuthorization(f.createToken(quire.TokenOptions{ReadOnly: true}))
		for expectedCode, socket := range map[errcode.Code]net.Conn{
			errcode.PermissionDenied: f.sendRawRequest("POST "+commitPath, 90<<20, "", "Content-Type: application/json", readOnly),
			errcode.TooLarge:         f.sendRawRequest("POST "+commitPath, 960<<20, "", "Content-Type: application/json"),
		} {
			if response := f.readUntilClosed(socket, time.Second); !strings.Contains(response, "Quire-Error-Code: "+string(expectedCode)) {
				f.Errorf("the response is %q, expected %s", response, expectedCode)
			}
		}
	})
}

func TestIncompleteBodyTimesOut(t *testing.T) {
	runWithCluster(t, smallNode, func(f *fixture) {
		trickling := f.sendRawRequest("POST "+commitPath, 1000, "{", "Content-Type: application/json")
		sockets := []net.Conn{
			trickling,
			f.sendRawRequest("POST "+commitPath, 1000, `{"writes":[`, "Content-Type: application/json"),
			f.sendRawRequest("POST "+commitPath, 1000, "\x00\x00", "Content-Type: application/grpc-web"),
			f.sendRawRequest("POST "+commitPath, 1000, "{", "Content-Type: application/json", "Authorization: Bearer invalid"),
			f.sendRawRequest("GET /healthz", 1000, "{"),
			f.sendRawRequest("PUT /v1/objects/acme/b", 1000, "{"),
		}
		for range 7 {
			time.Sleep(10 * time.Second)
			_, _ = io.WriteString(trickling, " ")
		}
		for index, socket := range sockets {
			f.requireNoError(socket.SetReadDeadline(time.Now().Add(time.Second)))
			if _, err := io.ReadAll(socket); errors.Is(err, os.ErrDeadlineExceeded) {
				f.Errorf("connection %d is still open after 70 s", index)
			}
		}
		f.expectNoReservedMemory()
	})
}

func TestEveryEncodingOfARequestIsDecoded(t *testing.T) {
	runWithCluster(t, smallNode, func(f *fixture) {
		protocols := &http.Protocols{}
		protocols.SetUnencryptedHTTP2(true)
		http2 := &http.Transport{DialContext: f.http.Transport.(*http.Transport).DialContext, Protocols: protocols}
		defer http2.CloseIdleConnections()
		none, size := connect.WithClientOptions(), 100_000
		for _, protocol := range []connect.ClientOption{none, connect.WithGRPC(), connect.WithGRPCWeb()} {
			for _, encoding := range []connect.ClientOption{none, connect.WithProtoJSON(), connect.WithSendGzip()} {
				store := quirev1connect.NewStoreServiceClient(&http.Client{Transport: http2}, "http://"+f.cluster.GetAddress(0), protocol, encoding)
				_, err := store.Read(f.Context(), &quirev1.ReadRequest{})
				f.requireNoError(err)
				size++
				put := &quirev1.Put{Key: "acme/b", Body: []byte(generateBody(size))}
				_, err = store.Commit(f.Context(), &quirev1.CommitRequest{Writes: []*quirev1.Write{{Operation: &quirev1.Write_Put{Put: put}}}})
				f.requireNoError(err)
				if f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/b", "").body != string(put.Body) {
					f.Errorf("the stored body of %d bytes differs from the sent one", size)
				}
			}
		}
		message := addEnvelope(0, "\x0a\x01a\x10\x01")
		for name, body := range map[string]string{
			"truncated": message[:len(message)-2], "repeated": message + message, "empty": "", "undeclared compression": addEnvelope(1, compressText("")),
		} {
			response := f.sendRequest(f.newRequest(http.MethodPost, commitPath, strings.NewReader(body), "Content-Type: application/grpc-web"))
			if code := response.header.Get("Quire-Error-Code"); code != string(errcode.InvalidArgument) {
				f.Errorf("the %s message got %q, expected invalid_argument", name, code)
			}
		}
	})
}

// throttledReader returns 64 KiB a second.
type throttledReader struct{ source io.Reader }

func (r throttledReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	time.Sleep(time.Duration(count) * time.Second / (64 << 10))
	return count, err
}

func TestSlowUploadsDoNotDelayOthers(t *testing.T) {
	// The bodies total three times the node's budget for transfers.
	const uploadCount, maxDelay = 1000, 100 * time.Millisecond
	slowBody, largeBody := generateBody(200<<10), generateBody(5<<20)
	runWithCluster(t, smallNode, func(f *fixture) {
		var uploads sync.WaitGroup
		for index := range uploadCount {
			uploads.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				path := fmt.Sprint("/v1/objects/acme/slow", index)
				if response := f.sendRequest(f.newRequest(http.MethodPut, path, throttledReader{strings.NewReader(slowBody)})); response.status != http.StatusOK {
					f.Errorf("upload %d got %d %s", index, response.status, response.body)
				} else if index%50 == 0 && f.expectStatus(http.StatusOK, http.MethodGet, path, "").body != slowBody {
					f.Errorf("upload %d stored another body", index)
				}
			})
		}
		for range 3 {
			time.Sleep(time.Second)
			startTime := time.Now()
			f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/a", "")
			f.expectStatus(http.StatusOK, http.MethodPut, "/v1/objects/other/large", largeBody)
			if f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/other/large", "").body != largeBody || time.Since(startTime) > maxDelay {
				f.Errorf("the other requests took %v of simulated time, expected the right body within %v", time.Since(startTime), maxDelay)
			}
		}
		uploads.Wait()
		f.expectNoReservedMemory()
	})
}

func TestUnreadResponsesStayWithinTheBudgets(t *testing.T) {
	const callerCount, maxGrowthBytes = 40, 128<<20 + 2*40<<20 // The simulated network buffers 1 MiB per connection.
	body := generateBody(12 << 20)
	runWithCluster(t, smallNode, func(f *fixture) {
		f.putText("acme/large", body)
		f.putText("other/large", body)
		stalled := formatAuthorization(f.createToken(quire.TokenOptions{ReadOnly: true}))
		startBytes := measureLiveBytes()
		var sockets []net.Conn
		for range callerCount {
			const request = `{"key":"acme/large","length":4194304}`
			sockets = append(sockets, f.sendRawRequest("GET /v1/objects/acme/large", 0, "", stalled),
				f.sendRawRequest("POST /quire.v1.StoreService/ReadBody", len(request), request, "Content-Type: application/json", stalled))
		}
		time.Sleep(20 * time.Second)
		synctest.Wait()
		if growthBytes := measureLiveBytes() - startBytes; growthBytes > maxGrowthBytes {
			f.Errorf("the heap grew by %d MiB, expected at most %d MiB", growthBytes>>20, maxGrowthBytes>>20)
		}
		if f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/other/large", "").body != body {
			f.Error("another principal did not get its body")
		}
		for _, socket := range sockets {
			f.requireNoError(socket.Close())
		}
		f.expectNoReservedMemory()
	})
}
