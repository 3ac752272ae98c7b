package publicapi_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	objects    = "/v1/objects/"
	chunkBytes = 4 << 20
)

func computeETag(body string) string { return fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(body))) }

func (f *fixture) expectStored(key, expected string) {
	f.Helper()
	stored, err := f.root.Get(f.Context(), key)
	if err != nil || string(stored.Body) != expected {
		f.Errorf("key %q does not have the expected %d bytes (error %v)", key, len(expected), err)
	}
}

func TestKeysAreNotNormalized(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		paths := map[string]string{"a//b": "a//b", "a/../b": "a/../b", "/a/./": "/a/./", "..": "..", "a+b": "a+b", ".": "?key=."}
		for _, key := range []string{"100%", "a%2Fb", "a?b#c", "é 日本\n\x00", `a\b"`} {
			paths[key] = url.PathEscape(key)
		}
		for key, path := range paths {
			f.expectStatus(http.StatusOK, http.MethodPut, objects+path, key)
			f.expectStored(key, key)
			if body := f.expectStatus(http.StatusOK, http.MethodGet, objects+path, "").body; body != key {
				f.Errorf("GET %s returned %q", path, body)
			}
			f.expectStatus(http.StatusOK, http.MethodDelete, objects+path, "")
			f.expectStatus(http.StatusNotFound, http.MethodHead, objects+path, "")
		}
		for _, path := range []string{"", "%FF", "a?b", "a?key=b", "a?snapshot=2", strings.Repeat("a", 1025)} {
			f.expectStatus(http.StatusBadRequest, http.MethodPut, objects+path, "body")
		}
		f.expectStatus(http.StatusNotFound, http.MethodPost, objects+"a", "")
	})
}

func TestBodiesOfEverySizeRoundTrip(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, size := range []int{0, 1, 256 << 10, 256<<10 + 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes} {
			body := generateBody(size)
			// The second reader hides the length, so that body is sent with chunked encoding.
			for index, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} {
				path := fmt.Sprintf("%s%d-%d", objects, size, index)
				put := f.sendRequest(f.newRequest(http.MethodPut, path, reader, "Quire-Sha256: "+strings.Trim(computeETag(body), `"`)))
				get := f.expectStatus(http.StatusOK, http.MethodGet, path, "")
				if get.body != body || put.header.Get("Etag") != computeETag(body) || get.header.Get("Etag") != computeETag(body) ||
					get.header.Get("Quire-Version") != f.getField(put, "version") {
					f.Errorf("%s: PUT returned %v, and GET %d bytes with %v", path, put, len(get.body), get.header)
				}
				if length := f.expectStatus(http.StatusOK, http.MethodHead, path, "").header.Get("Content-Length"); length != strconv.Itoa(size) {
					f.Errorf("HEAD %s returned length %s", path, length)
				}
			}
			f.expectStatus(http.StatusBadRequest, http.MethodPut, objects+"acme/a", body, "Quire-Sha256: "+strings.Repeat("0", 64))
		}
		f.expectStored("acme/a", "shared word")
	})
}

func TestRangesAttributesAndSnapshots(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path, size, metadata = objects + "acme/a", 2*chunkBytes + 10, "Author=Zo%C3%AB&state=a+draft"
		body := generateBody(size)
		f.expectStatus(http.StatusOK, http.MethodPut, path, body, "Content-Type: video/mp4", "Quire-Metadata: "+metadata)
		for header, bounds := range map[string][2]int{
			"0-0": {0, 1}, "-7": {size - 7, size}, "-99999999": {0, size}, "5-": {5, size}, "4194300-4194310": {4194300, 4194311}, "9-99999999": {9, size},
		} {
			part := f.expectStatus(http.StatusPartialContent, http.MethodGet, path, "", "Range: bytes="+header, "If-Range: "+computeETag(body))
			if part.body != body[bounds[0]:bounds[1]] || part.header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, size) {
				f.Errorf("range %s returned %d bytes with %v", header, len(part.body), part.header)
			}
		}
		f.expectStatus(http.StatusRequestedRangeNotSatisfiable, http.MethodGet, path, "", fmt.Sprintf("Range: bytes=%d-", size))
		whole := f.expectStatus(http.StatusOK, http.MethodGet, path, "", "Range: bytes=0-0", `If-Range: "other"`)
		if whole.body != body || whole.header.Get("Content-Type") != "video/mp4" || whole.header.Get("Quire-Metadata") != metadata {
			f.Errorf("GET returned %d bytes with %v", len(whole.body), whole.header)
		}
		if old := f.expectStatus(http.StatusOK, http.MethodGet, path+"?snapshot=2", "").body; old != "shared word" {
			f.Errorf("snapshot 2 has %.20q", old)
		}
		f.expectStatus(http.StatusNotFound, http.MethodGet, path+"?snapshot=1", "")
		f.expectStatus(http.StatusBadRequest, http.MethodGet, path+"?snapshot=0", "")
		for _, header := range []string{"Quire-Metadata: a=%", "Quire-Metadata: a=1&a=2", "Quire-Sha256: 00", "Content-Encoding: gzip", "Content-Range: bytes 0-0/1"} {
			f.expectStatus(http.StatusBadRequest, http.MethodPut, path, "a", header)
		}
	})
}

func TestPurgedVersionIsRefusedInTheReadWindow(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.expectStatus(http.StatusOK, http.MethodPut, objects+"acme/a", "new")
		if _, err := f.root.Purge(f.Context(), "acme/"); err != nil {
			f.Fatal(err)
		}
		f.expectStatus(http.StatusGone, http.MethodGet, objects+"acme/a?snapshot=2", "")
	})
}

func TestConditions(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		tag := computeETag("shared word")
		for _, step := range []struct {
			method, key, header string
			expected            int
		}{
			{"GET", "acme/a", `If-None-Match: "other", W/` + tag, 304}, {"GET", "acme/a", `If-None-Match: "other"`, 200},
			{"GET", "acme/a", "If-Match: " + tag, 200}, {"GET", "acme/a", "If-Match: W/" + tag, 412},
			{"PUT", "acme/a", "If-None-Match: *", 412}, {"PUT", "acme/a", `If-Match: "other"`, 412}, {"DELETE", "acme/a", `If-Match: "other"`, 412},
			{"PUT", "acme/a", "If-None-Match: " + strings.Trim(tag, `"`), 400}, {"PUT", "acme/a", "If-Match: ", 400},
			{"DELETE", "acme/a", "If-Match: " + tag, 200}, {"PUT", "acme/a", "If-Match: *", 412}, {"PUT", "acme/a", "If-None-Match: *", 200},
		} {
			f.expectStatus(step.expected, step.method, objects+step.key, "", step.header)
		}
	})
}

func TestConditionalPutsLoseNoUpdate(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const writerCount, incrementCount = 6, 5
		f.putText("counter", "0")
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for successCount := 0; successCount < incrementCount && !f.Failed(); {
					current := f.expectStatus(http.StatusOK, http.MethodGet, objects+"counter", "")
					value, _ := strconv.Atoi(current.body)
					request := f.newRequest(http.MethodPut, objects+"counter", strings.NewReader(strconv.Itoa(value+1)), "If-Match: "+current.header.Get("Etag"))
					if result := f.sendRequest(request); result.status == http.StatusOK {
						successCount++
					} else if result.status != http.StatusPreconditionFailed {
						f.Errorf("PUT returned %v", result)
					}
				}
			})
		}
		writers.Wait()
		f.expectStored("counter", strconv.Itoa(writerCount*incrementCount))
	})
}

func TestTruncatedBodyChangesNothing(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, size := range []int{10, chunkBytes, 2*chunkBytes + 10} {
			for _, framing := range []string{fmt.Sprintf("Content-Length: %d\r\n\r\n", size+1), fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", size)} {
				connection, err := f.cluster.Network.NewDialer(testcluster.ClientAddress)(f.Context(), f.cluster.GetAddress(0))
				f.requireNoError(err)
				_, err = io.WriteString(connection, "PUT "+objects+"acme/a HTTP/1.1\r\nHost: localhost\r\n"+framing+generateBody(size))
				f.requireNoError(err)
				time.Sleep(time.Second)
				f.requireNoError(connection.Close())
			}
		}
		time.Sleep(time.Second)
		f.expectStored("acme/a", "shared word")
	})
}

// slowReader returns up to 1 MiB in each 5 s.
type slowReader struct {
	source    io.Reader
	readBytes int
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	if r.readBytes >= 1<<20 {
		time.Sleep(5 * time.Second)
		r.readBytes = 0
	}
	count, err := r.source.Read(buffer)
	r.readBytes += count
	return count, err
}

func TestSlowTransfersOutlastTheLeaseAndTheReadWindow(t *testing.T) {
	windows := quire.InitOptions{ConflictWindow: 5 * time.Second, ReadWindow: 10 * time.Second, UploadLease: 20 * time.Second}
	runWithCluster(t, testcluster.Options{NodeCount: 1, Init: windows}, func(f *fixture) {
		authorization := formatAuthorization(f.createToken(quire.TokenOptions{Prefix: "acme/"}))
		body := generateBody(8 * chunkBytes)
		if put := f.sendRequest(f.newRequest(http.MethodPut, objects+"acme/a", &slowReader{source: strings.NewReader(body)}, authorization)); put.status != http.StatusOK {
			f.Fatalf("PUT returned %v", put)
		}
		response, err := f.http.Do(f.newRequest(http.MethodGet, objects+"acme/a", nil, authorization))
		f.requireNoError(err)
		defer response.Body.Close()
		f.putText("acme/a", "replaced")
		if received, err := io.ReadAll(&slowReader{source: response.Body}); err != nil || string(received) != body {
			f.Errorf("GET returned %d of %d bytes and error %v", len(received), len(body), err)
		}
		time.Sleep(5 * time.Second)
		f.expectStatus(http.StatusGone, http.MethodGet, objects+"acme/a?snapshot="+response.Header.Get("Quire-Snapshot"), "")
	})
}

func TestLeaseOfASlowUploadBeginsWithItsResponse(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{UploadLease: time.Minute}}, func(f *fixture) {
		var finished struct{ Handle string }
		response := f.sendRequest(f.newRequest(http.MethodPost, "/v1/uploads", &slowReader{source: strings.NewReader(generateBody(chunkBytes + 2<<20))}))
		f.requireNoError(json.Unmarshal([]byte(response.body), &finished))
		time.Sleep(55 * time.Second)
		f.sendRequest(f.newWriteRequest(http.MethodPost, `{"writes": [{"put": {"key": "acme/b", "upload_handle": "`+finished.Handle+`"}}]}`))
		_, err := f.root.Stat(f.Context(), "acme/b")
		f.requireNoError(err)
	})
}

func TestRevocationBreaksADownload(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		token := f.createToken(quire.TokenOptions{ReadOnly: true})
		f.putText("large", generateBody(8*chunkBytes))
		response, err := f.http.Do(f.newRequest(http.MethodGet, objects+"large", nil, formatAuthorization(token)))
		f.requireNoError(err)
		defer response.Body.Close()
		f.requireNoError(f.root.RevokeToken(f.Context(), token.AccessKeyID))
		_, err = io.Copy(io.Discard, response.Body)
		f.expectError("the download", err, io.ErrUnexpectedEOF)
	})
}
