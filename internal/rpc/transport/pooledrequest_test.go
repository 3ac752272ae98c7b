package transport

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
)

func TestPooledRequestIsReleasedAfterItsLastReference(t *testing.T) {
	method := NewMethod[testMessage, testMessage]("test.Pooled", LaneBulk).WithPooledRequest()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		checks := make(chan func(), 3)
		method.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			release, pooled := RetainRequest(ctx), ctx.Value(pooledRequestKey{}).(*pooledRequest)
			checks <- func() {
				if count := bytes.Count(request.Data, []byte{byte(request.Snapshot)}); count != pooledRequestBytes {
					t.Errorf("retained request %d has %d intact bytes, expected %d", request.Snapshot, count, pooledRequestBytes)
				}
				if release(); pooled.referenceCount.Load() != 0 {
					t.Errorf("referenceCount is %d after the release, expected 0", pooled.referenceCount.Load())
				}
			}
			return &testMessage{}, nil
		})
		for index := range byte(cap(checks)) {
			_, err := method.Call(t.Context(), f.peer, &testMessage{Snapshot: uint64(index), Data: bytes.Repeat([]byte{index}, pooledRequestBytes)})
			requireNoError(t, err)
		}
		synctest.Wait()
		for range cap(checks) {
			(<-checks)()
		}
	})
}
