package transport

// maxLongPollCount bounds the long polls of all connections of a server.
const maxLongPollCount = 1 << 18

// AsLongPoll marks a method whose calls mostly wait. They count toward the limits of neither their
// connection nor their lane, so they cannot exclude other calls.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) AsLongPoll() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.isLongPoll = true
	return m
}

// startLongPoll runs a call of a long-polling method, or returns Overloaded.
func (c *serverConnection) startLongPoll(call *serverCall) error {
	c.longPollCount.Add(1)
	err := c.server.longPolls.submit(task{owner: getCallOwner(call.ctx), requestBytes: len(call.payload), run: func() {
		defer c.longPollCount.Add(-1)
		c.runCall(call, false)
	}})
	if err != nil {
		c.longPollCount.Add(-1)
	}
	return err
}
