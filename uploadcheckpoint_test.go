package quire_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// stalledReader blocks until ctx ends.
type stalledReader struct{ ctx context.Context }

func (r stalledReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// readCheckpointLines returns a line for each part. A resent part has a new chunk id, and thus another line.
func readCheckpointLines(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return strings.Split(strings.TrimSpace(string(content)), "\n")[1:]
}

func TestUploadResumesThroughAnotherGateway(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, _ *quire.Client) {
		body, path := createRandomBody(8<<20+100), filepath.Join(t.TempDir(), "checkpoint")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := cluster.Connect(0).PutStream(ctx, "video", io.MultiReader(bytes.NewReader(body), stalledReader{ctx}), quire.WithCheckpoint(path))
		requireError(t, err, context.DeadlineExceeded)
		earlier := readCheckpointLines(t, path)
		requireEqual(t, "part count of the interrupted upload", len(earlier), 2)
		cluster.Kill(0)

		client := cluster.Connect(1)
		for _, isModified := range []bool{false, true} {
			if isModified {
				body[5<<20]++
			}
			upload, err := client.Upload(t.Context(), bytes.NewReader(body), quire.UseCheckpoint(path))
			requireNoError(t, err)
			upload.Release()
			resumed := readCheckpointLines(t, path)
			requireEqual(t, "part count", len(resumed), 3)
			requireEqual(t, "reuse of part 0", resumed[0] == earlier[0], true)
			requireEqual(t, "reuse of part 1", resumed[1] == earlier[1], !isModified)
		}
		_, err = client.PutStream(t.Context(), "video", bytes.NewReader(body), quire.WithCheckpoint(path))
		requireNoError(t, err)
		requireEqual(t, "equality of the bodies", getText(t, client, "video") == string(body), true)
		_, err = os.Stat(path)
		requireEqual(t, "absence of the checkpoint", os.IsNotExist(err), true)
	})
}

func TestUploadRestartsAfterTheLeaseOfItsCheckpoint(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		const uploadLease = 10 * time.Second
		_, err := client.ConfigureCluster(t.Context(), quire.ConfigureOptions{InitOptions: quire.InitOptions{UploadLease: uploadLease}})
		requireNoError(t, err)
		path := filepath.Join(t.TempDir(), "checkpoint")
		upload, err := client.Upload(t.Context(), strings.NewReader("body"), quire.UseCheckpoint(path))
		requireNoError(t, err)
		upload.Release()
		time.Sleep(2 * uploadLease)
		_, err = client.PutStream(t.Context(), "key", strings.NewReader("body"), quire.WithCheckpoint(path))
		requireNoError(t, err)
		requireEqual(t, "body", getText(t, client, "key"), "body")

		_, err = client.Put(t.Context(), "key", nil, quire.WithCheckpoint(path))
		requireError(t, err, quire.ErrInvalidArgument)
	})
}

func TestRepeatedPutStreamStoresNoRemainder(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		body, checkpoint := createRandomBody(1<<20), quire.WithCheckpoint(filepath.Join(t.TempDir(), "checkpoint"))
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		for _, options := range [][]quire.PutOption{nil, {checkpoint}} {
			source := bytes.NewReader(body)
			_, err := client.PutStream(canceled, "key", source, options...)
			requireError(t, err, context.Canceled)
			_, err = client.PutStream(t.Context(), "key", source, options...)
			requireNoError(t, err)
			requireEqual(t, "equality of the bodies", getText(t, client, "key") == string(body), true)
		}

		advanced, buffer := bytes.NewReader(body), bytes.NewBuffer(body)
		_, err := advanced.ReadByte()
		requireNoError(t, err)
		_, err = client.PutStream(canceled, "key", buffer, checkpoint)
		requireError(t, err, context.Canceled)
		for _, source := range []io.Reader{advanced, buffer} {
			_, err = client.PutStream(t.Context(), "key", source, checkpoint)
			requireError(t, err, quire.ErrInvalidArgument)
		}
		_, err = client.PutStream(t.Context(), "key", bytes.NewBuffer(body), checkpoint)
		requireNoError(t, err)
	})
}
