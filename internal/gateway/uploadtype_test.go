package gateway_test

import (
	"crypto/sha256"
	"encoding"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestDetectedTypeDoesNotDependOnPartSize(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		// Only the first 512 bytes decide, so the NUL counts in the first body and not in the second.
		for textBytes, expectedType := range map[int]string{511: "application/octet-stream", 512: "text/plain; charset=utf-8"} {
			for _, partBytes := range []int{100, 511, 512, 513} {
				var parts [][]byte
				digest := sha256.New()
				for data := range slices.Chunk([]byte(strings.Repeat("a", textBytes)+"\x00"), partBytes) {
					request := &quirev1.UploadPartRequest{Data: data}
					if len(parts) > 0 {
						request.PreviousPart = parts[0]
						request.Sha256State, _ = digest.(encoding.BinaryMarshaler).MarshalBinary()
					}
					response, err := api.UploadPart.Call(f.Context(), f.peers[0], request)
					if err != nil {
						f.Fatal(err)
					}
					parts = append(parts, response.Part)
					digest.Write(data)
				}
				upload, err := api.FinishUpload.Call(f.Context(), f.peers[0], &quirev1.FinishUploadRequest{Parts: parts})
				if err != nil {
					f.Fatal(err)
				}
				f.decideRequest(0, newPutRequest(&quirev1.Put{Key: "body", UploadHandle: upload.Handle}))
				if stored, err := f.client.Get(f.Context(), "body"); err != nil || stored.ContentType != expectedType {
					f.Errorf("%d text bytes in parts of %d: object %+.20v and error %v, expected type %q", textBytes, partBytes, stored, err, expectedType)
				}
			}
		}
	})
}
