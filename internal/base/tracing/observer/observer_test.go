package observer

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

func TestSamplingAndLoggingAreBoundedUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadDuration = 3 * logInterval
		var log strings.Builder
		commitMethod := &Method{Name: "Commit", StageName: "Commit"}
		o := New(slog.New(slog.NewTextHandler(&log, nil)), nil)
		var tracedCount atomic.Int64
		var requests sync.WaitGroup
		for range loadDuration / (10 * time.Millisecond) {
			requests.Go(func() {
				ctx, request := o.BeginRequest(t.Context(), 3, commitMethod, nil)
				if request.IsTraced() {
					tracedCount.Add(1)
				}
				span := tracing.StartSpan(ctx, "leader.raft")
				time.Sleep(slowDuration)
				span.End()
				time.Sleep(time.Millisecond)
				request.End("root", errcode.Unavailable, false)
			})
			time.Sleep(10 * time.Millisecond)
		}
		requests.Wait()
		if expected := int64(loadDuration / sampleInterval); tracedCount.Load() != expected {
			t.Errorf("%d requests were traced, expected %d", tracedCount.Load(), expected)
		}
		const expectedLine = `msg="slow request" method=Commit duration=501ms principal=root result=unavailable stages="leader.raft 500ms on node 3, Commit 1ms on node 3" omitted_count=99`
		if lines := strings.Split(strings.TrimSpace(log.String()), "\n"); len(lines) != 3 || !strings.HasSuffix(lines[1], expectedLine) {
			t.Errorf("the log is\n%s\nexpected 3 lines, the second with %s", log.String(), expectedLine)
		}
	})
}

func TestExpectedDurationsAreNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		commitMethod := &Method{Name: "Commit", StageName: "Commit"}
		o := New(slog.New(slog.NewTextHandler(&log, nil)), nil)
		for _, test := range []struct {
			method     *Method
			duration   time.Duration
			isTransfer bool
		}{{commitMethod, slowDuration - 1, false}, {commitMethod, time.Hour, true}, {&Method{MayWait: true}, time.Hour, false}} {
			_, request := o.BeginRequest(tracing.NewTrace(1).Attach(t.Context()), 1, test.method, nil)
			time.Sleep(test.duration)
			if request.End("root", "", test.isTransfer); log.Len() > 0 {
				t.Fatalf("%+v was logged: %s", test, log.String())
			}
		}
	})
}

func BenchmarkUnsampledRequest(b *testing.B) {
	commitMethod := &Method{Name: "Commit", StageName: "Commit"}
	o := New(nil, nil)
	for b.Loop() {
		ctx, request := o.BeginRequest(b.Context(), 1, commitMethod, nil)
		tracing.StartSpan(ctx, "gateway.admission").End()
		request.End("root", "", false)
	}
}
