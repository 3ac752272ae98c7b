package quire

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/client/renewal"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// BodyHold keeps the bodies of a snapshot readable by reference after the snapshot is closed. It serves backups: a
// pin keeps every later version too. The client renews it until Close. Once it has ended, its methods fail with ErrSnapshotTooOld.
type BodyHold struct {
	snapshot *Snapshot
	client   *Client
	hold     *quirev1.Hold
	lease    *renewal.Lease
}

// BodyReference is opaque, and valid only with the BodyHold that returned it.
type BodyReference []byte

// HoldBodies needs a token that can read every key. Before the upgrade to release 0.7.0 is finalized, its error has
// CodeUnknownEndpoint. It fails with ErrTooLarge if the cluster or the caller has too many holds.
func (s *Snapshot) HoldBodies(ctx context.Context) (*BodyHold, error) {
	client, hold := s.template.client, &quirev1.Hold{Id: rand.Text(), Snapshot: s.Version()}
	duration, err := client.setHold(ctx, hold, quirev1.SetHoldRequest_ACTION_CREATE)
	if err != nil {
		return nil, err
	}
	return &BodyHold{snapshot: s, client: client, hold: hold, lease: client.renewals.StartLease(renewal.GetRenewalDelay(duration), func(ctx context.Context) (time.Duration, error) {
		return client.setHold(ctx, hold, quirev1.SetHoldRequest_ACTION_RENEW)
	})}, nil
}

func (c *Client) setHold(ctx context.Context, hold *quirev1.Hold, action quirev1.SetHoldRequest_Action) (leaseDuration time.Duration, err error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.SetHold.Call, &quirev1.SetHoldRequest{Hold: hold, Action: action})
	return convertMilliseconds(response.GetLeaseMs()), err
}

// Confirm succeeds only if the hold has existed since its creation.
func (h *BodyHold) Confirm(ctx context.Context) error {
	_, err := h.client.setHold(ctx, h.hold, quirev1.SetHoldRequest_ACTION_RENEW)
	return err
}

// Close releases the hold. If the cluster is unreachable, the hold expires instead.
func (h *BodyHold) Close() {
	h.lease.StopRenewal(0)
	ctx, cancel := context.WithTimeout(h.client.tasks.GetContext(), unpinTimeout)
	defer cancel()
	_, _ = h.client.setHold(ctx, h.hold, quirev1.SetHoldRequest_ACTION_RELEASE)
}

// GetReferences returns the reference of each key's body, or ErrNotFound. The snapshot must be open.
func (h *BodyHold) GetReferences(ctx context.Context, keys []string) (references []BodyReference, err error) {
	session, err := h.snapshot.openSession(ctx)
	for batchLength := api.MaxReferenceCount; err == nil && len(references) < len(keys); {
		batch := keys[len(references):min(len(references)+batchLength, len(keys))]
		response, err := sendRequest(ctx, h.client, &routing.Options{HedgeDelay: routing.TransferHedgeDelay}, api.GetBodyReferences.Call, &quirev1.GetBodyReferencesRequest{
			HoldId: h.hold.Id, Snapshot: h.hold.Snapshot, Keys: batch,
			IgnoresRestore: h.client.ignoresRestores.Load(), HistorySnapshot: session.historySnapshot, ReadTicket: session.readTicket,
		})
		switch {
		case errors.Is(err, ErrTooLarge) && len(batch) > 1:
			batchLength = len(batch) / 2
		case err != nil:
			return nil, err
		case len(response.References) != len(batch):
			return nil, newError(CodeInternal, "a node returned %d references, expected %d", len(response.References), len(batch))
		}
		for _, reference := range response.GetReferences() {
			encoded, _ := reference.MarshalVT() // It has no field that can be invalid.
			references = append(references, encoded)
		}
	}
	return references, err
}

func (r BodyReference) decodeMessage() (*quirev1.BodyReference, error) {
	message := new(quirev1.BodyReference)
	if err := message.UnmarshalVT(r); err != nil {
		return nil, newError(CodeInvalidArgument, "the body reference of %d bytes is malformed: %v", len(r), err)
	}
	for _, chunk := range message.Chunks {
		chunk.Key = message.Key
	}
	return message, nil
}

// ReadBodies returns whole bodies, in few calls. The caller verifies their SHA-256.
func (h *BodyHold) ReadBodies(ctx context.Context, references []BodyReference) ([][]byte, error) {
	bodies := make([][]byte, len(references))
	var chunks []*quirev1.SignedChunk
	var bodyIndexes []int
	for index, reference := range references {
		message, err := reference.decodeMessage()
		if err != nil {
			return nil, err
		}
		bodies[index], chunks = message.InlineBody, append(chunks, message.Chunks...)
		bodyIndexes = append(bodyIndexes, slices.Repeat([]int{index}, len(message.Chunks))...)
	}
	return bodies, h.visitChunks(ctx, chunks, func(data []byte) error {
		if body := &bodies[bodyIndexes[0]]; len(*body) == 0 {
			*body = slices.Clip(data)
		} else {
			*body = append(*body, data...)
		}
		bodyIndexes = bodyIndexes[1:]
		return nil
	})
}

// WriteBody streams a body from offset to destination, in bounded memory. The caller verifies its SHA-256.
func (h *BodyHold) WriteBody(ctx context.Context, destination io.Writer, reference BodyReference, offset int64) error {
	message, err := reference.decodeMessage()
	if err != nil {
		return err
	}
	writeFromOffset := func(data []byte) error {
		skippedBytes := min(max(offset, 0), int64(len(data)))
		offset -= skippedBytes
		_, err := destination.Write(data[skippedBytes:])
		return err
	}
	if len(message.Chunks) == 0 {
		return writeFromOffset(message.InlineBody)
	}
	chunks := message.Chunks
	for ; len(chunks) > 0 && offset >= int64(chunks[0].Size); chunks = chunks[1:] {
		offset -= int64(chunks[0].Size)
	}
	return h.visitChunks(ctx, chunks, writeFromOffset)
}

// visitChunks visits the bytes of chunks in order, with prefetchPieceCount calls in flight.
func (h *BodyHold) visitChunks(ctx context.Context, chunks []*quirev1.SignedChunk, visit func(data []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type callResult struct {
		chunks [][]byte
		err    error
	}
	var pending []chan callResult
	startCalls := func() {
		for len(pending) < prefetchPieceCount && len(chunks) > 0 {
			batch, done := takeChunkBatch(&chunks), make(chan callResult, 1)
			if pending = append(pending, done); !h.client.tasks.Start(func(context.Context) {
				data, err := h.readChunks(ctx, batch)
				done <- callResult{data, err}
			}) {
				done <- callResult{err: newClientClosedError()}
			}
		}
	}
	for startCalls(); len(pending) > 0; {
		result := <-pending[0]
		if pending = pending[1:]; result.err != nil {
			return result.err
		}
		startCalls()
		for _, data := range result.chunks {
			if err := visit(data); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeChunkBatch removes as many chunks as one call can read, and at least one.
func takeChunkBatch(chunks *[]*quirev1.SignedChunk) (batch []*quirev1.SignedChunk) {
	count, byteCount := 1, int64((*chunks)[0].Size)
	for ; count < min(len(*chunks), api.MaxReferenceCount); count++ {
		if byteCount += int64((*chunks)[count].Size); byteCount > pieceBytes {
			break
		}
	}
	batch, *chunks = (*chunks)[:count], (*chunks)[count:]
	return batch
}

func (h *BodyHold) readChunks(ctx context.Context, batch []*quirev1.SignedChunk) ([][]byte, error) {
	request := &quirev1.ReadChunksRequest{Hold: h.hold, Chunks: batch}
	response, err := sendRequest(ctx, h.client, &routing.Options{HedgeDelay: routing.TransferHedgeDelay}, api.ReadChunks.Call, request)
	if err == nil && len(response.Chunks) != len(batch) {
		return nil, newError(CodeInternal, "a node returned %d chunks, expected %d", len(response.Chunks), len(batch))
	}
	return response.GetChunks(), err
}
