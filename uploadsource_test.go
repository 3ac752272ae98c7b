package quire_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// interruptedReader fails once, after its first bytes. It reports its offset, but cannot seek.
type interruptedReader struct {
	source    *bytes.Reader
	hasFailed bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if !r.hasFailed && int64(r.source.Len()) < r.source.Size() {
		r.hasFailed = true
		return 0, errors.New("the source failed")
	}
	return r.source.Read(buffer)
}

func (r *interruptedReader) Seek(offset int64, whence int) (int64, error) {
	if whence != io.SeekCurrent {
		return 0, errors.ErrUnsupported
	}
	return r.source.Seek(offset, whence)
}

func TestRepeatedPutStreamRefusesABodyThatWasNotRewound(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		newReader := func() io.Reader { return &interruptedReader{source: bytes.NewReader(make([]byte, 100_000))} }
		for _, body := range []io.Reader{newReader(), io.MultiReader(newReader()), io.NopCloser(newReader())} {
			for _, caller := range []*quire.Client{client, client, cluster.Connect(0)} {
				_, err := caller.PutStream(t.Context(), "key", body)
				requireError(t, err, quire.ErrInvalidArgument)
			}
		}
	})
}

func TestCheckpointRefusesANewWrapperAroundTheRemainder(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		body, path := createRandomBody(100_000), filepath.Join(t.TempDir(), "checkpoint")
		for _, deletesCheckpoint := range []bool{false, true} {
			stream := &interruptedReader{source: bytes.NewReader(body)}
			for range 3 {
				_, err := client.PutStream(t.Context(), "key", io.MultiReader(stream), quire.WithCheckpoint(path))
				requireError(t, err, quire.ErrInvalidArgument)
			}
			if deletesCheckpoint {
				requireNoError(t, os.Remove(path))
				body = []byte("another body")
			}
			_, err := client.PutStream(t.Context(), "key", bytes.NewBuffer(body), quire.WithCheckpoint(path))
			requireNoError(t, err)
			requireEqual(t, "equality of the bodies", getText(t, client, "key") == string(body), true)
		}
	})
}

func TestKnownIssueNewWrapperAroundAHalfReadStreamStoresTheRemainder(t *testing.T) {
	const message = "the repeated call stored the remainder"
	knownissue.ExpectFailure(t, message)
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		stream := &interruptedReader{source: bytes.NewReader(make([]byte, 100_000))}
		_, err := client.PutStream(t.Context(), "key", io.MultiReader(stream))
		requireError(t, err, quire.ErrInvalidArgument)
		if _, err = client.PutStream(t.Context(), "key", io.MultiReader(stream)); err == nil {
			t.Error(message)
		}
	})
}

func TestUploadRefusesASeekableBodyAtItsEnd(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		body := bytes.NewReader([]byte("body"))
		upload, err := client.Upload(t.Context(), body)
		requireNoError(t, err)
		upload.Release()
		_, err = client.Upload(t.Context(), body)
		requireError(t, err, quire.ErrInvalidArgument)
	})
}

// A tar.Reader is the body of each member in turn.
func TestPutStreamAcceptsAReaderAgainAfterItsEnd(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		var archive bytes.Buffer
		writer, bodies := tar.NewWriter(&archive), []string{"refused", "second", "", "fourth"}
		for _, body := range bodies {
			requireNoError(t, writer.WriteHeader(&tar.Header{Name: "name", Size: int64(len(body))}))
			_, err := writer.Write([]byte(body))
			requireNoError(t, err)
		}
		reader := tar.NewReader(&archive)
		for _, body := range bodies {
			_, err := reader.Next()
			requireNoError(t, err)
			if body == "refused" {
				_, err = client.PutStream(t.Context(), "key", reader, quire.WithSHA256([32]byte{1}))
				requireError(t, err, quire.ErrChecksumMismatch)
				continue
			}
			_, err = client.PutStream(t.Context(), "key", reader)
			requireNoError(t, err)
			requireEqual(t, "body", getText(t, client, "key"), body)
		}
	})
}

func TestCommitRefusesTheEmptyRemainderOfAnUncommittedUpload(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		stream, attemptCount := io.MultiReader(strings.NewReader("body")), 0
		putStream := func(tx *quire.Tx) error {
			upload, err := client.Upload(t.Context(), stream)
			attemptCount++
			tx.PutUpload("document-"+strconv.Itoa(attemptCount), upload)
			return err
		}
		_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.DependOnKey("counter")
			_, err := tx.GetSnapshot(t.Context())
			if err == nil && attemptCount == 0 {
				_, err = client.Put(t.Context(), "counter", nil)
			}
			return errors.Join(err, putStream(tx))
		})
		requireError(t, err, quire.ErrInvalidArgument)
		requireEqual(t, "attempt count", attemptCount, 2)

		tx := client.Begin()
		requireNoError(t, putStream(tx))
		_, err = tx.Commit(t.Context())
		requireError(t, err, quire.ErrInvalidArgument)
		_, err = client.PutStream(t.Context(), "key", stream)
		requireError(t, err, quire.ErrInvalidArgument)

		// The caller may also fail before it puts the first Upload.
		stream = io.MultiReader(strings.NewReader("body"))
		upload, err := client.Upload(t.Context(), stream)
		requireNoError(t, err)
		upload.Release()
		_, err = client.Transact(t.Context(), putStream)
		requireError(t, err, quire.ErrInvalidArgument)
	})
}

func TestUploadAcceptsAReusedReaderWithAnEmptyBody(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		var buffer bytes.Buffer
		uploadText := func(text string, options ...quire.UploadOption) *quire.Upload {
			buffer.WriteString(text)
			upload, err := client.Upload(t.Context(), &buffer, options...)
			requireNoError(t, err)
			return upload
		}
		commitUploads := func(uploads ...*quire.Upload) {
			tx := client.Begin()
			for index, upload := range uploads {
				tx.PutUpload(strconv.Itoa(index), upload)
			}
			_, err := tx.Commit(t.Context())
			requireNoError(t, err)
		}
		commitUploads(uploadText("same transaction"), uploadText(""), uploadText(""))
		first, second := uploadText("earlier transaction"), uploadText("")
		commitUploads(first)
		commitUploads(second)
		_, err := client.PutStream(t.Context(), "key", &buffer)
		requireNoError(t, err)
		uploadText("discarded").Release()
		commitUploads(uploadText("", quire.ExpectSize(0)))
	})
}
