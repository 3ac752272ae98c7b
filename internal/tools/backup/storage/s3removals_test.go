package storage

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
)

type mockObject struct {
	content []byte
	time    time.Time
}

// delayingBucket is a mock server that answers the first DELETE of a key with its status in statuses, and does not execute it.
type delayingBucket struct {
	mutex    sync.Mutex
	objects  map[string]mockObject
	statuses map[string]int
	time     time.Time
}

func (b *delayingBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	content, _ := io.ReadAll(request.Body)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response.Header().Set("ETag", `"mock"`)
	switch key := strings.TrimPrefix(request.URL.Path, "/bucket/"); {
	case request.Method == http.MethodPut:
		b.objects[key] = mockObject{content, b.time}
	case request.Method == http.MethodDelete && b.statuses[key] != 0:
		response.WriteHeader(b.statuses[key])
		delete(b.statuses, key)
	case request.Method == http.MethodDelete:
		delete(b.objects, key)
	case !request.URL.Query().Has("list-type"):
		_, _ = response.Write(b.objects[key].content)
	default:
		fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, key := range slices.Sorted(maps.Keys(b.objects)) {
			fmt.Fprintf(response, "<Contents><Key>%s</Key><LastModified>%s</LastModified></Contents>", key, b.objects[key].time.Format(time.RFC3339))
		}
		fmt.Fprint(response, "</ListBucketResult>")
	}
}

func (b *delayingBucket) advanceClock(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.time = b.time.Add(duration)
}

func requirePendingRemoval(t *testing.T, files Storage, name string, expected bool) {
	t.Helper()
	if files.HasPendingRemoval(name) != expected {
		t.Fatalf("HasPendingRemoval(%q) is not %t", name, expected)
	}
}

func TestUnansweredDeleteIsPendingUntilItsSignatureExpires(t *testing.T) {
	storagetest.IsolateEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "test-user")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-password")
	for name, test := range map[string]struct {
		status   int
		isKilled bool
	}{
		"failed_request":  {status: http.StatusBadRequest},
		"retried_request": {status: http.StatusGatewayTimeout},
		"killed_writer":   {isKilled: true},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := &delayingBucket{objects: map[string]mockObject{}, statuses: map[string]int{"delayed": test.status}, time: time.Unix(1e9, 0).UTC()}
			server := httptest.NewServer(bucket)
			defer server.Close()
			runWriter := func(change func(Storage)) {
				files, err := OpenS3(t.Context(), "s3://bucket", server.URL)
				requireError(t, err, nil)
				lock, err := files.Lock()
				requireError(t, err, nil)
				change(files)
				requireError(t, lock.Close(), nil)
			}
			runWriter(func(files Storage) {
				removal, err := files.BeginRemoval([]string{"answered", "delayed"})
				if requireError(t, err, nil); test.isKilled {
					// Only the next writer knows that this one has ended.
					bucket.advanceClock(requestValidity)
					return
				}
				requireError(t, files.Remove("answered"), nil)
				if err := files.Remove("delayed"); (err == nil) != (test.status == http.StatusGatewayTimeout) {
					t.Fatalf("the removal has error %v after status %d", err, test.status)
				}
				requireError(t, removal.Close(), nil)
				requirePendingRemoval(t, files, "delayed", true)
			})
			for range 2 {
				runWriter(func(files Storage) {
					if requirePendingRemoval(t, files, "delayed", true); !test.isKilled {
						requirePendingRemoval(t, files, "answered", false)
					}
				})
				bucket.advanceClock(requestValidity / 2)
			}
			runWriter(func(files Storage) { requirePendingRemoval(t, files, "delayed", false) })
			if names := slices.Collect(maps.Keys(bucket.objects)); len(names) > 0 {
				t.Fatalf("the bucket has %q, expected no record", names)
			}
		})
	}
}

func TestReleaseWaitsForARenewalInFlight(t *testing.T) {
	storagetest.IsolateEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "test-user")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-password")
	bucket, renewals := &delayingBucket{objects: map[string]mockObject{}}, make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "000001") {
			select {
			case renewals <- struct{}{}:
			default:
			}
			time.Sleep(200 * time.Millisecond)
		}
		bucket.ServeHTTP(response, request)
	}))
	defer server.Close()
	files, err := OpenS3(t.Context(), "s3://bucket", server.URL)
	requireError(t, err, nil)
	lock, err := files.Lock()
	requireError(t, err, nil)
	<-renewals
	requireError(t, lock.Close(), nil)
	// This waits for the handler of the renewal.
	server.Close()
	if names := slices.Collect(maps.Keys(bucket.objects)); len(names) > 0 {
		t.Errorf("the bucket has %q after the release, expected no object", names)
	}
}
