package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLazyDeadlineEndsAsContextWithDeadlineDoes(t *testing.T) {
	for _, isDerived := range []bool{false, true} {
		for cancelDelay, expected := range map[time.Duration]error{time.Millisecond: context.Canceled, time.Hour: context.DeadlineExceeded} {
			synctest.Test(t, func(t *testing.T) {
				parent, cancelParent := context.WithCancel(t.Context())
				defer time.AfterFunc(cancelDelay, cancelParent).Stop()
				lazy := &lazyDeadline{parent: parent, deadline: time.Now().Add(time.Second)}
				defer lazy.stopTimer()
				if err := lazy.Err(); err != nil || lazy.started.Load() != nil {
					t.Fatalf("a new context has error %v, or has set its timer", err)
				}
				ctx := context.Context(lazy)
				if isDerived {
					var cancel context.CancelFunc
					ctx, cancel = context.WithCancel(lazy)
					defer cancel()
				}
				time.Sleep(2 * time.Second)
				if err := ctx.Err(); !errors.Is(err, expected) {
					t.Fatalf("the error is %v, expected %v", err, expected)
				}
				<-ctx.Done()
			})
		}
	}
}
