package disktest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const sweepTimeout = 45 * time.Second

func newCollectionOptions(nodeCount int) testcluster.Options {
	return testcluster.Options{NodeCount: nodeCount, Init: quire.InitOptions{ConflictWindow: 2 * time.Second, ReadWindow: 4 * time.Second, UploadLease: 5 * time.Second}}
}

// requireSweptChunks requires that the first node sweeps a chunk within sweepTimeout.
func (c *idleCluster) requireSweptChunks() {
	c.t.Helper()
	recording := scenario.Recording{T: c.t, Config: c.GetClientConfig()}
	initialCount := recording.SumMetric(sweptMetric, 0)
	time.Sleep(sweepTimeout)
	if recording.SumMetric(sweptMetric, 0) == initialCount {
		c.t.Fatalf("no chunk was swept within %v", sweepTimeout)
	}
}

// renewedUpload is an upload that its client renews until Release.
type renewedUpload struct {
	*quire.Upload
	key  string
	body []byte
}

func (c *idleCluster) startUpload(key string) renewedUpload {
	c.t.Helper()
	body := c.generateBody(noteBytes)
	upload, err := c.client.Upload(c.t.Context(), bytes.NewReader(body))
	c.requireNoError(err)
	return renewedUpload{upload, key, body}
}

func (c *idleCluster) commitUploads(uploads ...renewedUpload) error {
	_, err := c.client.Transact(c.t.Context(), func(tx *quire.Tx) error {
		for _, upload := range uploads {
			tx.PutUpload(upload.key, upload.Upload)
		}
		return nil
	})
	return err
}

func (c *idleCluster) requireBodies(uploads ...renewedUpload) {
	c.t.Helper()
	for _, upload := range uploads {
		reader, err := c.client.Open(c.t.Context(), upload.key)
		c.requireNoError(err)
		if body, err := io.ReadAll(reader); errors.Join(err, reader.Close()) != nil || !bytes.Equal(body, upload.body) {
			c.t.Fatalf("the committed body of key %q is lost: %v", upload.key, err)
		}
	}
}

func TestRenewedUploadKeepsOnlyItsOwnChunks(t *testing.T) {
	runIdleCluster(t, diskBytes, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		var uploads []renewedUpload
		for _, key := range []string{"committed", "expired", "abandoned"} {
			uploads = append(uploads, c.startUpload(key))
			time.Sleep(3 * time.Second)
		}
		c.putObjects(2, objectBytes)
		_, err := c.client.DeletePrefix(t.Context(), "objects/")
		c.requireNoError(err)
		c.requireSweptChunks()
		uploads[1].Release()
		c.requireSweptChunks()
		if err := c.commitUploads(uploads...); !errors.Is(err, quire.ErrUploadExpired) {
			t.Fatalf("a commit of an expired upload between renewed ones returned %v, expected upload_expired", err)
		}
		c.requireNoError(c.commitUploads(uploads[0]))
		uploads[0].Release()
		uploads[2].Release()
		c.requireSweptChunks()
		c.requireBodies(uploads[0])
	})
}

// Each commit has two uploads of any age, which may have been released at any time.
func TestCommitsOfRenewedAndReleasedUploadsSurviveCollectionsAndCrashes(t *testing.T) {
	runIdleCluster(t, 0, newCollectionOptions(3), func(t *testing.T, c *idleCluster) {
		random := rand.New(rand.NewPCG(1, 2))
		var pending, committed []renewedUpload
		refusedCount := 0
		for step := range 150 {
			pending = append(pending, c.startUpload(fmt.Sprint("uploads/", step)))
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			random.Shuffle(len(pending), func(a, b int) { pending[a], pending[b] = pending[b], pending[a] })
			switch {
			case step%30 == 29:
				leader := c.FindLeader()
				_ = c.Kill(leader)
				c.requireNoError(c.Restart(leader))
				c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy })
			case step%4 == 0:
				pending[0].Release()
			case len(pending) > 12:
				if err := c.commitUploads(pending[:2]...); errors.Is(err, quire.ErrUploadExpired) {
					refusedCount++
				} else {
					c.requireNoError(err)
					committed = append(committed, pending[:2]...)
				}
				pending[0].Release()
				pending[1].Release()
				pending = pending[2:]
			}
		}
		if refusedCount == 0 || len(committed) == 0 {
			t.Errorf("%d uploads were committed and %d commits refused, expected both", len(committed), refusedCount)
		}
		time.Sleep(sweepTimeout)
		c.requireBodies(committed...)
	})
}

func TestTruncatedObjectFreesItsChunksUnderSmallPuts(t *testing.T) {
	runIdleCluster(t, 0, newCollectionOptions(1), func(_ *testing.T, c *idleCluster) {
		// The hint of one replacement may find a free entry in the queue, so there are several.
		for range 8 {
			c.putObjects(1, objectBytes)
			// The cycle that the upload causes ends first.
			time.Sleep(sweepTimeout)
			stopWorkers := c.startWorkers(16, 2*time.Millisecond, func(ctx context.Context) { _, _ = c.client.Put(ctx, "manifest", []byte("1")) })
			time.Sleep(3 * time.Second)
			c.putObjects(1, 0)
			stopWorkers()
			c.requireSweptChunks()
		}
	})
}
