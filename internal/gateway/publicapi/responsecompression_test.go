package publicapi_test

import (
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestLargeResponsesAreCompressedExceptReadBody(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		body := strings.Repeat("text", 50_000)
		f.putText("key", body)
		for method, message := range map[string]string{"ReadBody": `{"key": "key"}`, "Read": `{"gets": [{"key": "key", "with_body": true}]}`} {
			// The HTTP client accepts gzip, and decompresses the response.
			response, err := f.http.Do(f.newRequest(http.MethodPost, "/quire.v1.StoreService/"+method, strings.NewReader(message), "Content-Type: application/json"))
			f.requireNoError(err)
			text, err := io.ReadAll(response.Body)
			f.requireNoError(errors.Join(err, response.Body.Close()))
			hasBody := strings.Contains(string(text), base64.StdEncoding.EncodeToString([]byte(body)))
			if expected := method == "Read"; response.Uncompressed != expected || !hasBody {
				f.Errorf("%s: compression is %t, expected %t; the response has the body: %t", method, response.Uncompressed, expected, hasBody)
			}
		}
	})
}
