package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
)

// requestHook reports whether it has handled the request, which the proxy otherwise forwards.
type requestHook func(http.ResponseWriter, *http.Request) bool

// openThroughProxy returns a storage for the name of t, whose requests pass hook.
func openThroughProxy(t *testing.T, serverURL *url.URL, hook requestHook) *s3Storage {
	proxy := httputil.NewSingleHostReverseProxy(serverURL)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if hook == nil || !hook(response, request) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	files, err := OpenS3(t.Context(), "s3://"+storagetest.Bucket+"/"+t.Name(), server.URL)
	requireError(t, err, nil)
	return files.(*s3Storage)
}

// expireLease makes the last renewal of files as old as leaseExpiry.
func expireLease(files *s3Storage) {
	files.lease.renewedAt.Store(new(clock.Clock(func() time.Time { return time.Now().Add(-leaseExpiry) }).ReadInstant()))
}

func TestS3Faults(t *testing.T) {
	serverURL, err := url.Parse(storagetest.StartServer(t))
	requireError(t, err, nil)

	// The first attempt of a write stalls until it is canceled. Meanwhile the lease lapses.
	for name, expectedErr := range map[string]error{"RetryAfterTheLossOfTheLockChangesNothing": ErrLockLost, "RetryAfterALapseWithoutASuccessorSucceeds": nil} {
		t.Run(name, func(t *testing.T) {
			other, isStalled, result := openThroughProxy(t, serverURL, nil), make(chan struct{}), make(chan error)
			var attemptCount atomic.Int32
			files := openThroughProxy(t, serverURL, func(_ http.ResponseWriter, request *http.Request) bool {
				if !strings.HasSuffix(request.URL.Path, "/manifest") || attemptCount.Add(1) > 1 {
					return false
				}
				_, _ = io.Copy(io.Discard, request.Body)
				close(isStalled)
				<-request.Context().Done()
				return true
			})
			requireError(t, errors.Join(files.putLease(t.Context()), files.renewLease(t.Context(), 0)), nil)
			go func() { result <- files.Write("manifest", strings.NewReader("late")) }()
			if <-isStalled; expectedErr != nil {
				// A successor has come and gone, and a delayed renewal has created its object again.
				requireError(t, other.Remove(files.lease.formatName(tokenGeneration)), nil)
			}
			expireLease(files)
			requireError(t, <-result, expectedErr)
			if exists, err := other.Exists("manifest"); err != nil || exists != (expectedErr == nil) {
				t.Fatalf("Exists returned %t and %v after a write with the error %v", exists, err, expectedErr)
			}
			requireError(t, files.Remove("manifest"), expectedErr)
			requireError(t, files.releaseLease(), nil)
			requireError(t, files.Write("manifest", strings.NewReader("unlocked")), ErrLockLost)
			requireNames(t, other, "")
		})
	}

	t.Run("PageOfAProxyIsAnError", func(t *testing.T) {
		for _, status := range []int{http.StatusNotFound, http.StatusOK} {
			files := openThroughProxy(t, serverURL, func(response http.ResponseWriter, _ *http.Request) bool {
				response.WriteHeader(status)
				_, _ = io.WriteString(response, "<html>no route</html>")
				return true
			})
			_, readErr := readFile(files, "manifest")
			_, existsErr := files.Exists("manifest")
			_, listErr := files.List("")
			for index, err := range []error{readErr, existsErr, listErr, files.Write("manifest", strings.NewReader("content")), files.Rename("from", "to")} {
				if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
					t.Errorf("call %d returned %v for status %d, expected an error that states nothing about the file", index, err, status)
				}
			}
		}
	})

	t.Run("ClosedConnectionIsNotTheEndOfAFile", func(t *testing.T) {
		files := openThroughProxy(t, serverURL, nil)
		for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF} {
			if err := files.convertError("file", &url.Error{Op: "Get", Err: cause}); errors.Is(err, cause) {
				t.Errorf("the error %v wraps %v", err, cause)
			}
		}
	})

	// The request of the second part or range waits for that of the third.
	t.Run("PartsOfOneFileAreInFlightTogether", func(t *testing.T) {
		hasThirdPart, hasThirdRange := make(chan struct{}), make(chan struct{})
		files := openThroughProxy(t, serverURL, func(_ http.ResponseWriter, request *http.Request) bool {
			part, byteRange := request.URL.Query().Get("partNumber"), request.Header.Get("Range")
			var awaited chan struct{}
			switch {
			case part == "2":
				awaited = hasThirdPart
			case part == "3":
				close(hasThirdPart)
			case strings.HasPrefix(byteRange, fmt.Sprintf("bytes=%d-", partBytes)):
				awaited = hasThirdRange
			case strings.HasPrefix(byteRange, fmt.Sprintf("bytes=%d-", 2*partBytes)):
				close(hasThirdRange)
			}
			if awaited != nil {
				select {
				case <-awaited:
				case <-time.After(stallTimeout / 2):
					t.Errorf("no further request began during part %q or range %q", part, byteRange)
				}
			}
			return false
		})
		content := generateContent(2*partBytes + 1)
		requireError(t, files.Write("file", bytes.NewReader(content)), nil)
		requireContent(t, files, "file", content)
		if !files.extraParts.TryAcquire(maxExtraPartCount) {
			t.Error("a finished transfer has kept its share of the parts")
		}
	})

	t.Run("FailedPartPublishesNothing", func(t *testing.T) {
		files := openThroughProxy(t, serverURL, func(response http.ResponseWriter, request *http.Request) bool {
			isRefused := request.URL.Query().Get("partNumber") == "2"
			if isRefused {
				_, _ = io.Copy(io.Discard, request.Body)
				response.WriteHeader(http.StatusForbidden)
			}
			return isRefused
		})
		if err := files.Write("file", bytes.NewReader(make([]byte, 2*partBytes+1))); err == nil || !files.extraParts.TryAcquire(maxExtraPartCount) {
			t.Errorf("the write returned %v, expected an error and the release of its parts", err)
		}
		requireNames(t, files, "")
	})

	t.Run("CacheNeverJoinsTwoContents", func(t *testing.T) {
		const name = "packs/file"
		for _, maxBytes := range []int64{1, firstRangeBytes, partBytes} {
			files, content := openThroughProxy(t, serverURL, nil), generateContent(3*firstRangeBytes)
			EnableDownloadCache(files, t.TempDir())
			files.cache.maxBytes = maxBytes
			requireError(t, files.Write(name, bytes.NewReader(content)), nil)
			head, err := files.OpenWithHints(name, ReadHints{IsPartial: true, MayRepeat: true})
			requireError(t, err, nil)
			requireError(t, head.Close(), nil)
			requireContent(t, files, name, content)
			requireError(t, files.Write(name, bytes.NewReader(make([]byte, len(content)))), nil)
			if _, err := readFile(files, name); err == nil || errors.Is(err, ErrCorrupt) {
				t.Errorf("with a cache of %d bytes, the read of a replaced file returned %v, expected an error that is no damage", maxBytes, err)
			}
		}
	})

	t.Run("DiscardedCacheRepeatsDownloads", func(t *testing.T) {
		const name = "packs/discarded"
		files, content := openThroughProxy(t, serverURL, nil), generateContent(3*firstRangeBytes)
		discardCache := EnableDownloadCache(files, t.TempDir())
		requireError(t, files.Write(name, bytes.NewReader(content)), nil)
		head, err := files.OpenWithHints(name, ReadHints{IsPartial: true, MayRepeat: true})
		requireError(t, err, nil)
		requireError(t, head.Close(), nil)
		discardCache()
		_, err = files.cache.file.Stat()
		requireError(t, err, fs.ErrClosed)
		requireContent(t, files, name, content)
	})

	t.Run("SignatureOmitsAcceptEncoding", func(t *testing.T) {
		files := openThroughProxy(t, serverURL, func(_ http.ResponseWriter, request *http.Request) bool {
			if encoding := request.Header.Get("Accept-Encoding"); encoding != "identity" {
				t.Errorf("Accept-Encoding is %q, expected identity", encoding)
			}
			request.Header.Set("Accept-Encoding", "identity,gzip(gfe)")
			return false
		})
		requireError(t, files.Write("file", bytes.NewReader([]byte("content"))), nil)
		requireContent(t, files, "file", []byte("content"))
	})
}
