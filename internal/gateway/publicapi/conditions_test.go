package publicapi_test

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestETagChangesWithTheAttributes(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const key, body = "acme/a", "shared word"
		previousETag := computeETag(body)
		expectNewETag := func() string {
			f.Helper()
			f.expectStatus(http.StatusPreconditionFailed, http.MethodPut, objects+key, body, "If-Match: "+previousETag)
			header := f.expectStatus(http.StatusOK, http.MethodGet, objects+key, "", "If-None-Match: "+previousETag).header
			if digest := header.Get("Quire-Sha256"); digest != strings.Trim(computeETag(body), `"`) {
				f.Errorf("Quire-Sha256 is %q, expected the SHA-256 of the body", digest)
			}
			previousETag = header.Get("Etag")
			f.expectStatus(http.StatusNotModified, http.MethodGet, objects+key, "", "If-None-Match: "+previousETag)
			f.expectStatus(http.StatusPartialContent, http.MethodGet, objects+key, "", "Range: bytes=1-", "If-Range: "+previousETag)
			return previousETag
		}
		for _, header := range []string{"Content-Type: application/octet-stream", "Content-Type: text/csv", "Quire-Metadata: a=1", "Quire-Metadata: a=2", "Accept: */*"} {
			if putETag := f.expectStatus(http.StatusOK, http.MethodPut, objects+key, body, header).header.Get("Etag"); putETag != expectNewETag() {
				f.Errorf("PUT with %q returned ETag %s, and GET %s", header, putETag, previousETag)
			}
		}
		_, err := f.root.Copy(f.Context(), key, key, quire.Overwrite(), quire.ReplaceAttributes("text/csv", nil))
		f.requireNoError(err)
		expectNewETag()
	})
}

func TestPutWithAnS3PromotionReturnsTheStoredETag(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path = objects + "acme/a"
		for _, metadata := range []string{"s3%3Apromotion=1", "a=1&s3%3Apromotion=1"} {
			putETag := f.expectStatus(http.StatusOK, http.MethodPut, path, "body", "Quire-Metadata: "+metadata).header.Get("Etag")
			if storedETag := f.expectStatus(http.StatusOK, http.MethodGet, path, "").header.Get("Etag"); putETag != storedETag {
				f.Errorf("PUT with metadata %q returned ETag %s, and GET %s", metadata, putETag, storedETag)
			}
		}
	})
}

func TestIneffectiveHeadersAreRefused(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path, date = objects + "acme/a", "Sat, 01 Jan 2000 00:00:00 GMT"
		for method, headers := range map[string][]string{
			http.MethodGet: {"If-Unmodified-Since: " + date, "Quire-Snapshot: 1", "Quire-Sha256: 00"},
			http.MethodPut: {
				"If-Unmodified-Since: " + date, "If-Modified-Since: " + date, `If-Range: "0"`, "Range: bytes=0-1", "Content-MD5: AAAA",
				"Content-Digest: sha-256=:AAAA:", "Content-Disposition: inline", "Quire-Version: 1", "Quire-Transaction-Id: a", "Quire-Meta: a=1",
			},
			http.MethodDelete: {"If-Unmodified-Since: " + date, "Range: bytes=0-1", "Content-Range: bytes 0-1/2", "Quire-Sha256: 00", "Quire-Version: 1"},
		} {
			for _, header := range headers {
				f.expectStatus(http.StatusBadRequest, method, path, "", header)
			}
		}
		f.expectStatus(http.StatusBadRequest, http.MethodPut, path, "", "Content-Type: a/b", "Content-Type: c/d")
		f.expectStatus(http.StatusBadRequest, http.MethodPut, path, "", "Content-Encoding: identity", "Content-Encoding: gzip")
		f.expectStatus(http.StatusBadRequest, http.MethodPost, "/v1/uploads", "body", "Quire-Metadata: a=1")
		f.expectStatus(http.StatusBadRequest, http.MethodPost, "/v1/uploads", "body", "If-None-Match: *")
		f.expectStatus(http.StatusOK, http.MethodGet, path, "", "If-Modified-Since: "+date)
		f.expectStored("acme/a", "shared word")
	})
}

// Releases up to 0.2.0 stored a stated type like a detected one.
func TestETagCoversAStatedTypeThatIsNotMarkedAsDeclared(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.putText("key", "body")
		previousETag := computeETag("body")
		for _, contentType := range []string{"text/x-draft", "application/pdf", "application/octet-stream"} {
			f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Commit",
				`{"writes": [{"put": {"key": "key", "body": "Ym9keQ==", "content_type_detected": true, "content_type": "`+contentType+`"}}]}`, "Content-Type: application/json")
			f.expectStatus(http.StatusPreconditionFailed, http.MethodPut, objects+"key", "body", "If-Match: "+previousETag)
			previousETag = f.expectStatus(http.StatusOK, http.MethodGet, objects+"key", "").header.Get("Etag")
			f.expectStatus(http.StatusNotModified, http.MethodHead, objects+"key", "", "If-None-Match: "+previousETag)
		}
		f.expectStatus(http.StatusOK, http.MethodDelete, objects+"key", "", "If-Match: "+previousETag)
	})
}

func TestETagIgnoresATypeThatAnEarlierReleaseDetected(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, body := range []string{"From: a\rTo: b\r\rbody", "\r\n{\\rtf1 x}"} {
			f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Commit", `{"writes": [{"put": {"key": "key", "body": "`+
				base64.StdEncoding.EncodeToString([]byte(body))+`", "content_type_detected": true, "content_type": "text/plain; charset=utf-8"}}]}`, "Content-Type: application/json")
			f.expectStatus(http.StatusOK, http.MethodPut, objects+"key", "new", "If-Match: "+computeETag(body))
		}
	})
}
