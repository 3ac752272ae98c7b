package publicapi

import (
	"bytes"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	prefetchChunkCount = 2
	// Nothing is prefetched for a caller that took slowWriteTime to receive the last chunk.
	slowWriteTime = time.Second
)

// fetchedChunk is one ReadBody call. Closing done publishes data and err.
type fetchedChunk struct {
	ticket admission.Ticket
	done   chan struct{}
	data   []byte
	err    error
}

// chunkPrefetcher reads a range of a body ahead of its writer, as far as memory allows.
type chunkPrefetcher struct {
	server                    *objectServer
	object                    *quirev1.ObjectInfo
	snapshot, historySnapshot uint64
	readTicket                []byte
	unfetched                 byteRange
	pending                   []*fetchedChunk
}

func (p *chunkPrefetcher) writeChunks(ctx context.Context, body *bodyWriter) error {
	buffers, flow := p.server.buffers, admission.NewFlow(getPrincipalName(ctx), p.object.Key)
	for isSlow := false; len(p.pending) > 0 || p.getNextLength() > 0; {
		if len(p.pending) == 0 {
			ticket, err := waitForBuffer(ctx, buffers, flow, p.getNextLength(), body.hasHeader)
			if err != nil {
				return err
			}
			p.startFetch(ctx, ticket)
		}
		for !isSlow && len(p.pending) <= prefetchChunkCount && p.getNextLength() > 0 {
			ticket, err := buffers.TryAdmit(flow, p.getNextLength())
			if err != nil {
				break
			}
			p.startFetch(ctx, ticket)
		}
		chunk := p.pending[0]
		if <-chunk.done; chunk.err != nil {
			return chunk.err
		}
		startTime := time.Now()
		if err := body.writeData(chunk.data); err != nil {
			return err
		}
		isSlow = time.Since(startTime) >= slowWriteTime
		buffers.Release(chunk.ticket)
		p.pending[0], p.pending = nil, p.pending[1:]
	}
	return nil
}

func (p *chunkPrefetcher) getNextLength() int64 {
	return int64(min(chunkBytes-p.unfetched.start%chunkBytes, p.unfetched.end-p.unfetched.start))
}

// startFetch reads as many bytes as ticket holds.
func (p *chunkPrefetcher) startFetch(ctx context.Context, ticket admission.Ticket) {
	request := &quirev1.ReadBodyRequest{
		Snapshot: p.snapshot, HistorySnapshot: p.historySnapshot, ReadTicket: p.readTicket, Key: p.object.Key, Offset: p.unfetched.start, Length: uint64(ticket.GetCost()),
	}
	chunk := &fetchedChunk{ticket: ticket, done: make(chan struct{})}
	p.pending, p.unfetched.start = append(p.pending, chunk), request.Offset+request.Length
	go func() {
		defer close(chunk.done)
		response, err := callInTransfer(ctx, p.server.readBody, request, true)
		if chunk.data, chunk.err = response.GetData(), err; request.Length < min(p.object.Size, chunkBytes) {
			// The data may alias a whole chunk.
			chunk.data = bytes.Clone(chunk.data)
		}
	}()
}

// releaseChunks ends the pending fetches with cancel, and waits for them.
func (p *chunkPrefetcher) releaseChunks(cancel context.CancelFunc) {
	cancel()
	for _, chunk := range p.pending {
		<-chunk.done
		p.server.buffers.Release(chunk.ticket)
	}
}
