package transport

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// testPrerequisite replaces the payload of each request once done is closed.
type testPrerequisite struct{ done chan struct{} }

func (p testPrerequisite) WaitUntilDone(ctx context.Context) bool {
	select {
	case <-p.done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (testPrerequisite) CompleteRequest(request Message) {
	message := request.(*testMessage)
	message.Data = append(slices.Clip(message.Data), " completed"...)
}

// batchFixture serves a batched echo method, whose handler blocks for a request that begins with "block".
type batchFixture struct {
	*fixture
	prerequisite testPrerequisite
	responses    chan string
	writeCount   atomic.Int64
}

func runWithBatches(t *testing.T, test func(t *testing.T, f *batchFixture)) {
	runWithFixture(t, func(t *testing.T, base *fixture) {
		f := &batchFixture{fixture: base, prerequisite: testPrerequisite{make(chan struct{})}, responses: make(chan string, 1000)}
		customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			if bytes.HasPrefix(request.Data, []byte("block")) {
				<-ctx.Done()
			}
			return request, nil
		})
		customMethod.EnableBatches(f.server, func(request *testMessage) (Prerequisite, bool) {
			return f.prerequisite, string(request.Data) != "separate"
		})
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.network.SetTap(func(from, _ string, _ uint64, _ []byte) {
			if from == serverAddress {
				f.writeCount.Add(1)
			}
		})
		test(t, f)
		if count := f.server.batchedCallCount.Load(); count != 0 {
			t.Errorf("batchedCallCount is %d, expected 0", count)
		}
	})
}

// startCalls returns once the server has received callCount requests.
func (f *batchFixture) startCalls(ctx context.Context, payload string, callCount int) {
	for range callCount {
		go func() {
			if response, err := customMethod.Call(ctx, f.peer, &testMessage{Data: []byte(payload)}); err == nil {
				f.responses <- string(response.Data)
			}
		}()
	}
	time.Sleep(prerequisiteTimeout / 10)
}

func (f *batchFixture) requireResponses(t *testing.T, expected string, expectedCount int) {
	t.Helper()
	time.Sleep(2 * batchTimeout)
	if len(f.responses) != expectedCount {
		t.Fatalf("%d calls have returned, expected %d with %q", len(f.responses), expectedCount, expected)
	}
	for range expectedCount {
		if actual := <-f.responses; actual != expected {
			t.Fatalf("a response is %q, expected %q", actual, expected)
		}
	}
}

func TestBatchWaitsOnceAndWritesOnce(t *testing.T) {
	runWithBatches(t, func(t *testing.T, f *batchFixture) {
		f.startCalls(t.Context(), "batched", maxBatchCallCount)
		f.startCalls(t.Context(), "separate", 1)
		f.requireResponses(t, "separate", 1)
		f.writeCount.Store(0)
		close(f.prerequisite.done)
		f.requireResponses(t, "batched completed", maxBatchCallCount)
		if count := f.writeCount.Load(); count != 1 {
			t.Errorf("the responses took %d writes, expected 1", count)
		}
	})
}

func TestBlockedCallDelaysItsBatchOnlyUntilTheTimeout(t *testing.T) {
	runWithBatches(t, func(t *testing.T, f *batchFixture) {
		for _, payload := range []string{"batched", "block", "batched"} {
			f.startCalls(t.Context(), payload, 3)
		}
		close(f.prerequisite.done)
		f.requireResponses(t, "batched completed", 6)
	})
}

func TestBatchRunsWithoutAStalledPrerequisite(t *testing.T) {
	runWithBatches(t, func(t *testing.T, f *batchFixture) {
		f.startCalls(t.Context(), "batched", maxBatchCallCount+1)
		time.Sleep(prerequisiteTimeout)
		f.requireResponses(t, "batched", maxBatchCallCount+1)
	})
}

func TestCallsBeyondTheBatchLimitRunSeparately(t *testing.T) {
	runWithBatches(t, func(t *testing.T, f *batchFixture) {
		otherCallCount := f.server.maxBatchedCallCount - 2
		f.server.batchedCallCount.Add(otherCallCount)
		defer f.server.batchedCallCount.Add(-otherCallCount)
		f.startCalls(t.Context(), "call", 5)
		f.requireResponses(t, "call", 3)
		close(f.prerequisite.done)
		f.requireResponses(t, "call completed", 2)
	})
}
