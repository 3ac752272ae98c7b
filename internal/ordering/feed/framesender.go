package feed

import (
	"context"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const (
	// senderCount is prime, since the ids of a relay's subscribers are congruent modulo the number of relays.
	senderCount = 13
	// maxQueuedFrameCount frames for one sender block the routing.
	maxQueuedFrameCount = 8
)

var entryBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireEntryBuffer() []byte { return *entryBufferPool.Get().(*[]byte) }

// compressEntries replaces the entries of frame with their S2 block, and recycles their buffer.
func compressEntries(frame *feedpb.Frame) {
	buffer := frame.Entries[:0]
	if frame.Entries = s2.Encode(nil, frame.Entries); cap(buffer) > 0 && cap(buffer) <= 2*fullFrameBytes {
		entryBufferPool.Put(&buffer)
	}
}

// frameSender compresses and sends the frames of different nodes in parallel, and those of one node in order.
type frameSender struct {
	env    environment.Environment
	queues [senderCount]chan outgoingFrame
}

func startFrameSender(env environment.Environment, tasks *lifetime.Group) *frameSender {
	s := &frameSender{env: env}
	for index := range s.queues {
		queue := make(chan outgoingFrame, maxQueuedFrameCount)
		s.queues[index] = queue
		tasks.Start(func(ctx context.Context) {
			for {
				select {
				case outgoing := <-queue:
					s.sendFrame(outgoing)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	return s
}

func (s *frameSender) enqueueFrame(ctx context.Context, outgoing outgoingFrame) {
	if outgoing.nodeID == s.env.NodeID {
		// A local frame needs no system call, and mostly has no bundles.
		s.sendFrame(outgoing)
		return
	}
	select {
	case s.queues[outgoing.nodeID%senderCount] <- outgoing:
	case <-ctx.Done():
	}
}

// sendFrame ignores errors. A subscriber detects a dropped frame by a gap or a timeout.
func (s *frameSender) sendFrame(outgoing outgoingFrame) {
	compressEntries(outgoing.frame)
	_ = frameMethod.Send(s.env.Peers.GetPeer(outgoing.nodeID), outgoing.frame)
}
