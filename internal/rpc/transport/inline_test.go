package transport

import (
	"context"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func TestInlineHandlerRepliesWithoutAWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		customMethod.HandleInline(f.server, func(_ context.Context, request *testMessage) (*testMessage, error) {
			if request.Snapshot == 0 {
				return nil, errcode.New(errcode.InvalidArgument, "snapshot is 0")
			}
			return &testMessage{Snapshot: request.Snapshot + 1}, nil
		})
		f.server.workers[LaneRead].close()
		response, err := customMethod.Call(t.Context(), f.peer, &testMessage{Snapshot: 4})
		if err != nil || response.Snapshot != 5 {
			t.Errorf("the call returned %v, %v; expected snapshot 5", response, err)
		}
		if _, err := customMethod.Call(t.Context(), f.peer, &testMessage{}); !errcode.Has(err, errcode.InvalidArgument) {
			t.Errorf("the call returned %v; expected the handler's error", err)
		}
	})
}
