package storage

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
)

// delayingBucket is a mock server of empty objects. It answers a DELETE of delayedKey with a timeout, and leaves its execution to the test.
type delayingBucket struct {
	mutex      sync.Mutex
	keys       map[string]bool
	delayedKey string
}

func (b *delayingBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response.Header().Set("ETag", `"empty"`)
	switch key := strings.TrimPrefix(request.URL.Path, "/bucket/"); {
	case request.Method == http.MethodPut:
		b.keys[key] = true
	case request.Method == http.MethodDelete && key == b.delayedKey:
		response.WriteHeader(http.StatusRequestTimeout)
	case request.Method == http.MethodDelete:
		delete(b.keys, key)
	default:
		fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, key := range slices.Sorted(maps.Keys(b.keys)) {
			fmt.Fprintf(response, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(response, "</ListBucketResult>")
	}
}

func TestKnownIssueDelayedDeleteRemovesAFileOfTheNextWriter(t *testing.T) {
	knownissue.ExpectFailure(t, `directory "" has []`)
	bucket := &delayingBucket{keys: map[string]bool{"body": true}, delayedKey: "body"}
	server := httptest.NewServer(bucket)
	defer server.Close()
	storagetest.IsolateEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "test-user")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-password")
	runWriter := func(change func(Storage) error) (Storage, error) {
		files, err := OpenS3(t.Context(), "s3://bucket", server.URL)
		requireError(t, err, nil)
		lock, err := files.Lock()
		requireError(t, err, nil)
		defer lock.Close()
		return files, change(files)
	}
	if _, err := runWriter(func(files Storage) error { return files.Remove("body") }); err == nil {
		t.Fatal("the delayed DELETE was acknowledged")
	}
	files, err := runWriter(func(files Storage) error { return files.Write("body", strings.NewReader("")) })
	requireError(t, err, nil)
	bucket.mutex.Lock()
	delete(bucket.keys, bucket.delayedKey)
	bucket.mutex.Unlock()
	requireNames(t, files, "", "body")
}
