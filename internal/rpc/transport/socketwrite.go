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
	for progressTime := time.Now(); ; {
		if err := q.extendWriteDeadline(); err != nil {
			return err
		}
		count, err := vector.WriteTo(getVectorWriter(socket))
		// A tls.Conn repeats a timeout without waiting for the new deadline.
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(q.writeDeadline) {
			return err
		}
		if count > 0 {
			progressTime = time.Now()
		} else if elapsed := time.Since(progressTime); elapsed >= writeTimeout-writeRetryInterval || elapsed >= contendedWriteTimeout && q.responseBudget.isLaneContended() {
			return err
		}
	}
}

// extendWriteDeadline leaves at least half of the retry interval, without a timer operation for each write.
// After an idle period a direct write fails on the expired deadline, and the writer goroutine repeats it.
func (q *sendQueue) extendWriteDeadline() error {
	retryInterval := writeRetryInterval
	if q.responseBudget != nil {
		retryInterval = budgetedWriteRetryInterval
	}
	if time.Until(q.writeDeadline) > retryInterval/2 {
		return nil
	}
	q.writeDeadline = time.Now().Add(retryInterval)
	return q.socket.SetWriteDeadline(q.writeDeadline)
}
