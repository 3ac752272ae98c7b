package transport

import "context"

// maxLongPollCount bounds the long polls of all connections of a server.
const maxLongPollCount = 1 << 18

// AsLongPoll marks a method whose calls mostly wait. They count toward the limits of neither their
// connection nor their lane, so they cannot exclude other calls.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) AsLongPoll() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.isLongPoll = true
	return m
}

// startLongPoll runs a call of a long-polling method, or returns Overloaded.
func (c *serverConnection) startLongPoll(ctx context.Context, handler *registration, callID uint64, payload []byte) error {
	c.longPollCount.Add(1)
	err := c.server.longPolls.submit(task{owner: getCallOwner(ctx), requestBytes: len(payload), run: func() {
		defer c.longPollCount.Add(-1)
		c.runCall(ctx, handler, callID, payload)
	}})
	if err != nil {
		c.longPollCount.Add(-1)
	}
	return err
}
