package knownissuetest

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

const noSweepMessage = "no chunk was swept"

func newCollectionOptions() testcluster.Options {
	return testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 2 * time.Second, ReadWindow: 4 * time.Second, UploadLease: 5 * time.Second}}
}

func (f *fixture) requireSweptChunks() {
	f.t.Helper()
	const sweptMetric = "quire_blob_swept_chunks_total"
	recording := scenario.Recording{T: f.t, Config: f.GetClientConfig()}
	initialCount := recording.SumMetric(sweptMetric, 0)
	time.Sleep(recoveryTimeout)
	if recording.SumMetric(sweptMetric, 0) == initialCount {
		f.t.Fatalf("%s within %v", noSweepMessage, recoveryTimeout)
	}
}

func TestKnownIssueRenewedUploadStopsTheCollectionOfOtherChunks(t *testing.T) {
	knownissue.ExpectFailure(t, noSweepMessage)
	runCluster(t, newCollectionOptions(), func(t *testing.T, f *fixture) {
		service := quirev1connect.NewStoreServiceClient(f.newHTTPClient(), "http://"+f.GetAddress(0))
		uploaded, err := service.UploadPart(t.Context(), &quirev1.UploadPartRequest{Data: []byte("x")})
		f.requireNoError(err)
		f.startWorkers(1, 500*time.Millisecond, func(ctx context.Context) {
			_, _ = service.RenewUpload(ctx, &quirev1.RenewUploadRequest{HandleOrPart: uploaded.Part})
		})
		time.Sleep(5 * time.Second)
		f.putObjects(2, 5<<20)
		_, err = f.client.DeletePrefix(t.Context(), "objects/")
		f.requireNoError(err)
		f.requireSweptChunks()
	})
}

func TestKnownIssueTruncatedObjectKeepsItsChunksUnderSmallPuts(t *testing.T) {
	knownissue.ExpectFailure(t, noSweepMessage)
	runCluster(t, newCollectionOptions(), func(_ *testing.T, f *fixture) {
		// The hint of one replacement may find a free entry in the queue, so there are several.
		for range 8 {
			f.requireNoError(f.putObject("large", 5<<20))
			// The cycle that the upload causes ends first.
			time.Sleep(recoveryTimeout)
			stopWorkers := f.startWorkers(16, 2*time.Millisecond, func(ctx context.Context) { _, _ = f.client.Put(ctx, "manifest", []byte("1")) })
			time.Sleep(3 * time.Second)
			f.requireNoError(f.putObject("large", 0))
			stopWorkers()
			f.requireSweptChunks()
		}
	})
}
