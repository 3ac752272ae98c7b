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

// writeVector consumes vector. It fails once socket has accepted no byte for about writeTimeout.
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
		} else if time.Since(progressTime) >= writeTimeout-writeRetryInterval {
			return err
		}
	}
}

// extendWriteDeadline leaves at least half of writeRetryInterval, without a timer operation for each write.
// After an idle period a direct write fails on the expired deadline, and the writer goroutine repeats it.
func (q *sendQueue) extendWriteDeadline() error {
	if time.Until(q.writeDeadline) > writeRetryInterval/2 {
		return nil
	}
	q.writeDeadline = time.Now().Add(writeRetryInterval)
	return q.socket.SetWriteDeadline(q.writeDeadline)
}
