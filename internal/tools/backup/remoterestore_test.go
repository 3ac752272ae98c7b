package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
)

// remoteFixture is an encrypted backup of notes and media on an S3 server, whose downloads it counts.
type remoteFixture struct {
	source          *quire.Client
	options         Options
	files           store
	dataBytes       int64
	downloadedBytes atomic.Int64
}

func getMediaBody(index int) []byte { return generateBody(index, maxPackedBodyBytes+1) }

func startRemoteFixture(t *testing.T) *remoteFixture {
	serverURL, err := url.Parse(storagetest.StartServer(t))
	requireNoError(t, err)
	f, proxy := &remoteFixture{source: startEmptyCluster(t, 1), options: newKeyedOptions(t, nil)}, httputil.NewSingleHostReverseProxy(serverURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPartialContent {
			f.downloadedBytes.Add(response.ContentLength)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	f.options.Directory, f.options.S3Endpoint = "s3://"+storagetest.Bucket+"/backup", server.URL
	requireNoError(t, discardResult(f.source.Transact(t.Context(), func(tx *quire.Tx) error {
		for index := range noteCount {
			tx.Put("a/"+getNoteKey(2*index), generateBody(index, 1000))
		}
		for index := range 4 {
			tx.Put(fmt.Sprint("a/media/", index), getMediaBody(index))
		}
		return nil
	})))
	summary, err := Create(t.Context(), f.source, f.options)
	requireNoError(t, err)
	f.dataBytes = summary.ByteCount
	f.files, err = openStore(t.Context(), f.options)
	requireNoError(t, err)
	return f
}

// requireRestoreInOnePass restores all keys to a new cluster, or overwrites a prefix of it.
func (f *remoteFixture) requireRestoreInOnePass(t *testing.T, prefix string) {
	t.Helper()
	destination, options := startEmptyCluster(t, 1), f.options
	options.Prefix, options.CanOverwrite = prefix, prefix != ""
	f.downloadedBytes.Store(0)
	requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
	if actual := f.downloadedBytes.Load(); actual < f.dataBytes || actual > f.dataBytes*11/10 {
		t.Errorf("the restore of prefix %q downloaded %d bytes, expected 1 to 1.1 times %d", prefix, actual, f.dataBytes)
	}
	requireTree(t, destination, "a/", describeTree(t, f.source, "a/"))
}

// replaceBodyFile removes the file of a body if content is nil. The end of the test repairs it.
func (f *remoteFixture) replaceBodyFile(t *testing.T, content []byte) (repairFile func()) {
	name := formatFileName(bodiesName, sha256.Sum256(getMediaBody(3)))
	if requireNoError(t, f.files.Remove(name)); content != nil {
		requireNoError(t, f.files.writeFile(name, content))
	}
	repairFile = func() { requireNoError(t, f.files.Write(name, bytes.NewReader(getMediaBody(3)))) }
	t.Cleanup(repairFile)
	return repairFile
}

func TestRemoteRestore(t *testing.T) {
	f := startRemoteFixture(t)
	t.Run("snapshot", func(t *testing.T) {
		f.requireRestoreInOnePass(t, "")
		f.requireRestoreInOnePass(t, "a/")
	})
	t.Run("missing body", func(t *testing.T) {
		f.replaceBodyFile(t, nil)
		destination := startEmptyCluster(t, 1)
		_, err := Restore(t.Context(), destination, f.options)
		if requireError(t, err, ErrDamaged); errors.Is(err, ErrUnfinished) || len(readAllObjects(t, destination)) > 0 {
			t.Errorf("the restore failed with %q, expected no write", err)
		}
	})
	t.Run("damaged body", func(t *testing.T) {
		repairFile, cluster := f.replaceBodyFile(t, getMediaBody(2)), startShortWindowCluster(t, 1)
		inPlace := f.options
		inPlace.Prefix, inPlace.CanOverwrite = "a/", true
		live := startEmptyCluster(t, 1)
		_, err := Restore(t.Context(), live, inPlace)
		if requireError(t, err, ErrDamaged); errors.Is(err, ErrUnfinished) || len(readAllObjects(t, live)) > 0 {
			t.Errorf("a restore in place began to write before it had verified all bodies: %v", err)
		}

		_, err = Restore(t.Context(), cluster.Connect(), f.options)
		if requireError(t, err, ErrDamaged); !errors.Is(err, ErrUnfinished) || !strings.Contains(err.Error(), "a/media/3") {
			t.Errorf("the restore failed with %q, expected an unfinished one that names the key", err)
		}
		if source, err := cluster.Connect().GetRestoreFence(t.Context(), ""); err != nil || source == "" {
			t.Errorf("the fence has source %q with error %v, expected a fence", source, err)
		}
		repairFile()
		requireNoError(t, discardResult(Restore(t.Context(), cluster.Connect(), f.options)))
		requireSameObjects(t, cluster.Connect(), f.source)
	})
	t.Run("log that moves keys of every pack", func(t *testing.T) {
		running := startFollower(t, f.source, f.options)
		running.waitUntilCurrent()
		requireNoError(t, discardResult(f.source.Transact(t.Context(), func(tx *quire.Tx) error {
			for index := 0; index < noteCount; index += 100 {
				tx.Move("a/"+getNoteKey(2*index), "a/"+getNoteKey(2*(noteCount-index)-1))
				tx.Put("a/"+getNoteKey(2*index+3), nil)
			}
			return nil
		})))
		requireNoError(t, running.stopFollowing())
		f.requireRestoreInOnePass(t, "")
	})
}
