package publicapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const maxPartBytes = 4 << 20

func TestPartsContinueAfterTheirGatewayIsKilled(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const path, jsonType = "/v1/uploads/parts", "Content-Type: application/json"
		head := generateBody(4 << 20)
		request := f.newRequest(http.MethodPost, path, strings.NewReader(head))
		request.URL.Host = f.cluster.GetAddress(1)
		firstPart := f.getField(f.sendRequest(request), "part")
		f.cluster.Kill(1)
		f.putText("acme/failover", "complete")

		f.expectStatus(http.StatusBadRequest, http.MethodPost, path, "")
		f.expectStatus(http.StatusBadRequest, http.MethodPost, path, "tail", "Quire-Previous-Part: undefined")
		f.expectStatus(http.StatusBadRequest, http.MethodPost, path, "tail", "Quire-Previous-Part: AAAA"+firstPart)
		f.expectStatus(http.StatusBadRequest, http.MethodPost, path, "tail", "Quire-Sha256: "+strings.Repeat("0", 64))
		f.expectStatus(http.StatusBadRequest, http.MethodPost, "/v1/uploads", "tail", "Quire-Previous-Part: "+firstPart)
		if code := f.getField(f.sendRequest(f.newRequest(http.MethodPost, path, io.MultiReader(strings.NewReader("tail")))), "code"); code != "invalid_argument" {
			t.Errorf("a part without Content-Length has the code %q, expected invalid_argument", code)
		}

		lastPart := f.getField(f.expectStatus(http.StatusOK, http.MethodPost, path, "tail", "Quire-Previous-Part: "+firstPart), "part")
		finished := f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/FinishUpload", fmt.Sprintf(`{"parts": [%q, %q]}`, firstPart, lastPart), jsonType)
		commit := fmt.Sprintf(`{"writes": [{"put": {"key": "acme/video", "upload_handle": %q}}]}`, f.getField(finished, "handle"))
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Commit", commit, jsonType)
		if body := f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/video", "").body; body != head+"tail" {
			t.Errorf("the object has %d bytes that differ from the parts", len(body))
		}
	})
}

// runBesideSlowParts calls test while more tokens than a smallNode admits have each sent only the start of a part.
func (f *fixture) runBesideSlowParts(test func()) {
	const uploaderCount = 24
	var sockets []net.Conn
	for index := range uploaderCount {
		token := f.createToken(quire.TokenOptions{Prefix: fmt.Sprint("user", index, "/")})
		sockets = append(sockets, f.sendRawRequest("POST /v1/uploads/parts", maxPartBytes, "start", formatAuthorization(token)))
	}
	time.Sleep(time.Second)
	test()
	for _, socket := range sockets {
		f.requireNoError(socket.Close())
	}
	f.expectNoReservedMemory()
}

func TestSlowPartsLeaveMemoryForOtherTransfers(t *testing.T) {
	runWithCluster(t, smallNode, func(f *fixture) {
		body := generateBody(2 * maxPartBytes)
		f.expectStatus(http.StatusOK, http.MethodPut, "/v1/objects/other/video", body)
		f.runBesideSlowParts(func() {
			if response := f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/other/video", ""); response.body != body {
				t.Errorf("the download has %d bytes, expected %d", len(response.body), len(body))
			}
		})
	})
}

func TestSlowPartsExcludeNoOtherPart(t *testing.T) {
	runWithCluster(t, smallNode, func(f *fixture) {
		f.runBesideSlowParts(func() {
			response := f.readUntilClosed(f.sendRawRequest("POST /v1/uploads/parts", maxPartBytes, "", "Expect: 100-continue", "Connection: close"), 5*time.Minute)
			if status, _, _ := strings.Cut(strings.TrimPrefix(response, "HTTP/1.1 "), " "); status != "100" {
				t.Errorf("a part of another token got status %s, expected 100", status)
			}
		})
	})
}

func TestSlowPartsBeyondTheMemoryOfANodeFormTheirBodies(t *testing.T) {
	const uploaderCount, jsonType = 24, "Content-Type: application/json"
	runWithCluster(t, smallNode, func(f *fixture) {
		head := generateBody(maxPartBytes)
		var uploaders sync.WaitGroup
		for index := range uploaderCount {
			key := fmt.Sprint("user", index, "/video")
			authorization := formatAuthorization(f.createToken(quire.TokenOptions{Prefix: fmt.Sprint("user", index, "/")}))
			uploaders.Go(func() {
				body, sender := io.Pipe()
				go func() {
					for piece := range slices.Chunk([]byte(head), maxPartBytes/16) {
						_, _ = sender.Write(piece)
						time.Sleep(time.Second)
					}
					_ = sender.Close()
				}()
				request := f.newRequest(http.MethodPost, "/v1/uploads/parts", body, authorization)
				request.ContentLength = maxPartBytes
				first := f.sendRequest(request)
				if _ = body.Close(); first.status != http.StatusOK {
					t.Errorf("the part of %q got status %d: %s", key, first.status, first.body)
					return
				}
				firstPart := f.getField(first, "part")
				lastPart := f.getField(f.expectStatus(http.StatusOK, http.MethodPost, "/v1/uploads/parts", "tail", authorization, "Quire-Previous-Part: "+firstPart), "part")
				finished := f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/FinishUpload", fmt.Sprintf(`{"parts": [%q, %q]}`, firstPart, lastPart), authorization, jsonType)
				commit := fmt.Sprintf(`{"writes": [{"put": {"key": %q, "upload_handle": %q}}]}`, key, f.getField(finished, "handle"))
				f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Commit", commit, authorization, jsonType)
			})
		}
		uploaders.Wait()
		for index := range uploaderCount {
			if body := f.expectStatus(http.StatusOK, http.MethodGet, fmt.Sprint("/v1/objects/user", index, "/video"), "").body; body != head+"tail" {
				t.Errorf("the object of uploader %d has %d bytes that differ from its parts", index, len(body))
			}
		}
		f.expectNoReservedMemory()
	})
}
