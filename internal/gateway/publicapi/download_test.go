package publicapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestHeadOmitsTheETagOfAnUnavailableBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &objectServer{
			read: func(context.Context, *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
				return &quirev1.ReadResponse{Gets: []*quirev1.GetResult{{Object: &quirev1.ObjectInfo{Key: "key", Size: 1000}}}}, nil
			},
			readBody: func(context.Context, *quirev1.ReadBodyRequest) (*quirev1.ReadBodyResponse, error) {
				return nil, errcode.New(errcode.Unavailable, "no holder of the chunk answers")
			},
		}
		response := httptest.NewRecorder()
		err := server.getObject(response, httptest.NewRequestWithContext(t.Context(), http.MethodHead, "/", nil), "key", nil)
		if header := response.Header(); err != nil || header.Get("Content-Length") != "1000" || header.Get("Etag") != "" {
			t.Errorf("HEAD returned %v with error %v, expected a Content-Length of 1000 and no ETag", header, err)
		}
	})
}
