package transport

import (
	"errors"
	"net"
	"os"
	"time"
)

// A blocked write is repeated within writeRetryInterval, because the kernel wakes it only once a third
// of the send buffer is free.
const writeRetryInterval = 5 * time.Second

// These apply to a queue with a responseBudget. After contendedWriteTimeout without a byte, a running caller closes the connection itself.
const (
	budgetedWriteRetryInterval = time.Second
	contendedWriteTimeout      = closeTickCount * tickInterval
)

// writeVector consumes vector. It fails once socket has accepted no byte for about writeTimeout, or for
// contendedWriteTimeout while calls wait for the budget that the queue's responses are charged to.
func (q *sendQueue) writeVector(socket net.Conn, vector *net.Buffers) error {
	retryInterval := writeRetryInterval
	if q.responseBudget != nil {
		retryInterval = budgetedWriteRetryInterval
	}
	// A remaining deadline would wake the process, and then fail the next direct write.
	defer func() { _ = socket.SetWriteDeadline(time.Time{}) }()
	for progressTime := time.Now(); ; {
		deadline := time.Now().Add(retryInterval)
		if err := socket.SetWriteDeadline(deadline); err != nil {
			return err
		}
		count, err := vector.WriteTo(getVectorWriter(socket))
		// A tls.Conn repeats a timeout without waiting for the new deadline.
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
			return err
		}
		if count > 0 {
			progressTime = time.Now()
		} else if elapsed := time.Since(progressTime); elapsed >= writeTimeout-writeRetryInterval || elapsed >= contendedWriteTimeout && q.responseBudget.isLaneContended() {
			return err
		}
	}
}
