package filetree

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// interruptDelay is the time that a signal to a process group gets to reach all of its members.
const interruptDelay = 10 * time.Millisecond

// pipeReader returns the error of ctx instead of io.EOF if a signal has ended both this command and
// the pipe's writer. The writer may exit before the signal has canceled ctx.
type pipeReader struct {
	ctx  context.Context
	pipe io.Reader
}

func (r pipeReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.pipe.Read(buffer)
	if errors.Is(err, io.EOF) {
		waitForPendingSignals(r.ctx)
		err = cmp.Or(r.ctx.Err(), err)
	}
	return byteCount, err
}

// waitForPendingSignals sends this process a harmless signal, which is delivered after a pending SIGINT or
// SIGTERM because its number is higher.
func waitForPendingSignals(ctx context.Context) {
	received := make(chan os.Signal, 1)
	signal.Notify(received, syscall.SIGWINCH)
	defer signal.Stop(received)
	if lifetime.Sleep(ctx, interruptDelay) && syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		select {
		case <-received:
		case <-time.After(time.Second): // The parent process has blocked the signal.
		}
	}
	// The goroutine that cancels ctx is now runnable.
	lifetime.Sleep(ctx, time.Millisecond)
}
