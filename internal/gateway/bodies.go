package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
)

const (
	// A body up to maxTinyBodyBytes is always inline: a chunk for it would cost more than it saves.
	maxTinyBodyBytes = 64
	// A larger body is inline only if the transaction also read its key, as it does a manifest.
	// Other bodies go by reference, so that moving them is cheap.
	maxInlineBodyBytes        = 32 << 10
	maxInlineTransactionBytes = 256 << 10
	// chunkTimeout bounds storing the chunks of a commit, plus pipeline.StoreTimeoutPerMiB for their size, so
	// that a gateway that is cut off from the blob groups refuses within 5 s.
	chunkTimeout = 4 * time.Second
)

// placeBodies puts each new body inline or into a chunk, chooses the change time, encodes the descriptors, and makes the
// record depend on the leases of the new chunks.
func (g *Gateway) placeBodies(ctx context.Context, attempt *commitAttempt, written []keyState, clientReadKeys []string) error {
	var chunked []*newBody
	var contents [][]byte
	inlineBytes, chunkedBytes := 0, 0
	for _, state := range written {
		if state.body == nil {
			continue
		}
		body := cmp.Or(state.body.origin, state.body)
		if body.content == nil {
			continue
		}
		size := len(body.content)
		_, wasRead := slices.BinarySearch(clientReadKeys, state.key)
		switch {
		case size <= maxTinyBodyBytes:
			body.descriptor.Inline = body.content
		case wasRead && size <= maxInlineBodyBytes && inlineBytes+size <= maxInlineTransactionBytes:
			body.descriptor.Inline = body.content
			inlineBytes += size
		default:
			chunked, contents = append(chunked, body), append(contents, body.content)
			chunkedBytes += size
		}
		// A copy within the transaction shares the body, which is placed once.
		body.content = nil
	}
	if len(chunked) > 0 {
		defer g.metrics.chunkSeconds.StartTimer(ctx).Stop()
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout+time.Duration(chunkedBytes>>20)*pipeline.StoreTimeoutPerMiB)
		defer cancel()
		epoch, err := g.getLeaseEpoch(ctx)
		if err != nil {
			return err
		}
		g.config.Garbage.NoteUpload(epoch, chunkedBytes)
		chunks, err := g.config.Blobs.PutChunks(ctx, epoch, contents)
		if err != nil {
			return err
		}
		for index, body := range chunked {
			body.descriptor.Chunks = []object.ChunkRef{chunks[index]}
		}
	}
	if err := g.checkNewChunks(ctx, attempt, written); err != nil {
		return err
	}
	attempt.changeTime = g.newChangeTime(ctx, 0)
	return encodeBodies(attempt, written)
}

func encodeBodies(attempt *commitAttempt, written []keyState) error {
	record, encodedBytes := &attempt.record, 0
	var leaseEpochs []uint64
	for _, state := range written {
		body := state.body
		if body == nil || body.encoded != nil {
			continue
		}
		if body.origin != nil {
			body.descriptor.Inline, body.descriptor.Chunks = body.origin.descriptor.Inline, body.origin.descriptor.Chunks
		}
		attempt.changeTime.stampPut(&body.descriptor)
		body.encoded = body.descriptor.Append(make([]byte, 0, len(body.descriptor.Inline)+96))
		if encodedBytes += len(body.encoded); encodedBytes > keyspace.MaxBundleBytes {
			return newBundleLimitError(encodedBytes)
		}
		if body.origin != nil {
			if err := attempt.planner.chargeBytes(cap(body.encoded)); err != nil {
				return err
			}
		}
		for _, chunk := range body.descriptor.Chunks {
			if count := len(leaseEpochs); count == 0 || leaseEpochs[count-1] != chunk.ID.LeaseEpoch {
				leaseEpochs = append(leaseEpochs, chunk.ID.LeaseEpoch)
			}
		}
	}
	if slices.Sort(leaseEpochs); len(leaseEpochs) > 0 {
		record.HasUploads, record.OldestLeaseEpoch, record.LaterLeaseEpochs = true, leaseEpochs[0], slices.Compact(leaseEpochs)[1:]
	}
	return nil
}
