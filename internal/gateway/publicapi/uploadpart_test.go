package publicapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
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

func TestKnownIssueSlowPartsExcludeOtherParts(t *testing.T) {
	knownissue.ExpectFailure(t, "a part of another token got status 429")
	runWithCluster(t, smallNode, func(f *fixture) {
		f.runBesideSlowParts(func() {
			response := f.readUntilClosed(f.sendRawRequest("POST /v1/uploads/parts", maxPartBytes, "", "Expect: 100-continue", "Connection: close"), 5*time.Minute)
			if status, _, _ := strings.Cut(strings.TrimPrefix(response, "HTTP/1.1 "), " "); status != "100" {
				t.Errorf("a part of another token got status %s, expected 100", status)
			}
		})
	})
}
