package gateway_test

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestEveryPartLastsForItsReportedLease(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		request := &quirev1.UploadPartRequest{Data: []byte("part")}
		for range 5 {
			response, err := api.UploadPart.Call(f.Context(), f.peers[0], request)
			requireErrorIs(f.T, err, nil)
			request.PreviousPart = response.Part
			time.Sleep(time.Duration(response.LeaseMs) * time.Millisecond * 2 / 5)
		}
		_, err := api.RenewUpload.Call(f.Context(), f.peers[0], &quirev1.RenewUploadRequest{HandleOrPart: request.PreviousPart})
		requireErrorIs(f.T, err, nil)
	})
}
