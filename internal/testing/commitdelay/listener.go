// Package commitdelay delays one transaction on its way to a node, as a stalled link does.
package commitdelay

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
)

const maxCommitBytes = 64 << 10

var generatedIDPattern = regexp.MustCompile(`v\d+\.[0-9a-f]{24}`)

// Listener is the listener of a node without TLS.
type Listener struct {
	net.Listener
	// ExemptText, if set, identifies the commits of background work, which are never delayed.
	ExemptText string
	// RequiredText, if set, identifies the commits to which ExemptText does not apply.
	RequiredText string
	delay        atomic.Pointer[Delay]
}

// Delay stalls every connection that carries the id of one transaction.
type Delay struct {
	ctx context.Context
	// id is set before started is closed.
	id                         string
	start                      sync.Once
	started, released, decided chan struct{}
}

// DelayNextCommit delays the next commit with a generated id until ReleaseCommit, DeliverCommit or
// the end of ctx.
func (l *Listener) DelayNextCommit(ctx context.Context) *Delay {
	delay := &Delay{ctx: ctx, started: make(chan struct{}), released: make(chan struct{}), decided: make(chan struct{})}
	l.delay.Store(delay)
	return delay
}

// WaitForCommit returns once the commit has been sent.
func (d *Delay) WaitForCommit() { d.waitForEvent(d.started) }

// ReleaseCommit ends the delay of a commit whose sender still waits.
func (d *Delay) ReleaseCommit() {
	close(d.released)
	close(d.decided)
}

// DeliverCommit ends the delay of a commit whose sender has gone, and waits for the decision.
// client must have the principal of the sender.
func (d *Delay) DeliverCommit(client *quire.Client) (quire.Outcome, error) {
	close(d.released)
	defer close(d.decided)
	for ; ; time.Sleep(time.Millisecond) {
		if outcome, err := client.GetOutcome(d.ctx, d.id); !errors.Is(err, quire.ErrOutcomeUnknown) {
			return outcome, err
		}
	}
}

func (d *Delay) waitForEvent(event <-chan struct{}) {
	select {
	case <-event:
	case <-d.ctx.Done():
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{Conn: accepted, listener: l, input: bufio.NewReaderSize(accepted, maxCommitBytes)}, nil
}

type connection struct {
	net.Conn
	listener *Listener
	// input retains the rest of a commit that exceeds the read buffer of the node.
	input *bufio.Reader
	// delay is set once the connection has carried a delayed commit.
	delay *Delay
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.delay != nil && c.input.Buffered() == 0 {
		// The end of the connection would cancel the commit.
		c.delay.waitForEvent(c.delay.decided)
	}
	byteCount, err := c.input.Read(buffer)
	isRequired := c.listener.RequiredText != "" && bytes.Contains(buffer[:byteCount], []byte(c.listener.RequiredText))
	if text := c.listener.ExemptText; text != "" && !isRequired && bytes.Contains(buffer[:byteCount], []byte(text)) {
		return byteCount, err
	}
	if delay, id := c.listener.delay.Load(), string(generatedIDPattern.Find(buffer[:byteCount])); delay != nil && id != "" {
		delay.start.Do(func() {
			delay.id, c.delay = id, delay
			close(delay.started)
		})
		if id == delay.id {
			delay.waitForEvent(delay.released)
		}
	}
	return byteCount, err
}

// Write hides the failure of a write to a sender that has gone, which would cancel its commit.
func (c *connection) Write(data []byte) (int, error) {
	_, _ = c.Conn.Write(data)
	return len(data), nil
}
