package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	// minSampledBundleBytes is the size from which the store timeout of a bundle approaches commitTimeout.
	minSampledBundleBytes = 8 << 20
	// bundleSampleDivisor is the ratio of such a bundle to a sample that measures the links.
	bundleSampleDivisor = 16
	maxSampleCount      = 2
	// stampedBufferBytes holds six descriptors with one chunk each.
	stampedBufferBytes = 512
)

// changeTime is the time that a commit gives its objects. The record reaches the log within commitTimeout
// of it, or not at all, on which keyspace.MaxCommitDelaySeconds relies.
type changeTime struct {
	unixMs         uint64
	appendDeadline time.Time
}

// ReadLogTime returns the log time of a read round that began after the call.
func (g *Gateway) ReadLogTime(ctx context.Context) (time.Duration, error) {
	if _, err := g.config.Sequencer.ReadVersion(ctx); err != nil {
		return 0, err
	}
	return g.config.Sequencer.GetLogTime(ctx)
}

// GetWallTimeMs returns the Unix time that a commit would give its objects.
func (g *Gateway) GetWallTimeMs(ctx context.Context) uint64 {
	return g.config.Sequencer.GetWallTimeMs(ctx)
}

// newChangeTime returns the time at delay from now.
func (g *Gateway) newChangeTime(ctx context.Context, delay time.Duration) changeTime {
	unixMs := g.GetWallTimeMs(ctx)
	return changeTime{appendDeadline: time.Now().Add(delay + commitTimeout), unixMs: unixMs + uint64(delay.Milliseconds())}
}

// stampPut sets the times of descriptor that its request has not stated.
func (c changeTime) stampPut(descriptor *object.Descriptor) {
	descriptor.WriteTimeMs, descriptor.ChangeTimeMs = cmp.Or(descriptor.WriteTimeMs, c.unixMs), cmp.Or(descriptor.ChangeTimeMs, c.unixMs)
}

// stampTransfers sets the change time of the destination of each move and copy.
func (c changeTime) stampTransfers(written []keyState) (err error) {
	// The descriptors of a typical commit share this allocation.
	var buffer []byte
	for index := 0; index < len(written) && err == nil; index++ {
		if source := written[index].descriptor; len(source) > 0 {
			if maxBytes := len(source) + object.MaxChangeTimeBytes; maxBytes > cap(buffer) {
				buffer = make([]byte, 0, max(maxBytes, stampedBufferBytes))
			}
			buffer, err = object.AppendWithChangeTime(buffer, source, c.unixMs)
			written[index].descriptor, buffer = slices.Clip(buffer), buffer[len(buffer):]
		}
	}
	return err
}

// copyDescriptor returns encoded with c as its change time.
func (c changeTime) copyDescriptor(encoded []byte) ([]byte, error) {
	return object.AppendWithChangeTime(make([]byte, 0, len(encoded)+object.MaxChangeTimeBytes), encoded, c.unixMs)
}

// replaceTimes gives c to the mutations whose change time is previous.
func (c changeTime) replaceTimes(mutations []object.Mutation, previous changeTime) (err error) {
	for index := 0; index < len(mutations) && err == nil; index++ {
		var descriptor object.Descriptor
		if encoded := mutations[index].Descriptor; len(encoded) > 0 {
			if err = descriptor.Decode(encoded); err == nil && descriptor.ChangeTimeMs == previous.unixMs {
				mutations[index].Descriptor, err = c.copyDescriptor(encoded)
			}
		}
	}
	return err
}

// submitMutations sets the outcome of attempt. A large commit gets a new change time if it is expected to miss the deadline of the
// first, or has missed one. If its bundle is large too, that is shortly before the time at which it is expected to reach the log.
func (g *Gateway) submitMutations(ctx context.Context, attempt *commitAttempt, mutations []object.Mutation) error {
	for hasEstimate := false; ; hasEstimate = true {
		startTime := time.Now()
		item, err := g.encodeCommit(attempt, mutations)
		if err = cmp.Or(err, checkPrepareDeadline(ctx)); err != nil {
			return err
		}
		if item.Deadline = attempt.deadline; item.PutBytes > 0 {
			item.AppendDeadline = attempt.changeTime.appendDeadline
		}
		var expectedDuration time.Duration
		if !hasEstimate && item.PutBytes > 0 && len(item.Bundle) >= minSampledBundleBytes {
			expectedDuration = g.estimateStoreDuration(ctx, item)
		}
		if expectedDuration <= commitTimeout/2 {
			if err = g.submitCommit(ctx, attempt, item); !attempt.deadline.IsZero() || !errors.Is(err, sequencer.ErrAppendRefused) {
				return err
			}
			if len(item.Bundle) > pipeline.MaxBatchBytes {
				expectedDuration = time.Since(startTime)
			}
		}
		previous := attempt.changeTime
		attempt.changeTime = g.newChangeTime(ctx, max(expectedDuration-commitTimeout/2, 0))
		if err := attempt.changeTime.replaceTimes(mutations, previous); err != nil {
			return err
		}
	}
}

// estimateStoreDuration times the storing of samples of the bundle of item, which no record names. It returns 0 after a failure.
// The fastest sample counts, so that a stall of the links is not extrapolated.
func (g *Gateway) estimateStoreDuration(ctx context.Context, item pipeline.Item) time.Duration {
	estimate, sampleBytes := pipeline.GetStoreTimeout(len(item.Bundle)), len(item.Bundle)/bundleSampleDivisor
	ctx, cancel := context.WithTimeout(ctx, pipeline.GetStoreTimeout(maxSampleCount*sampleBytes))
	defer cancel()
	for index := 0; index < maxSampleCount && estimate > commitTimeout/2; index++ {
		startTime := time.Now()
		if _, err := g.config.Blobs.PutBatch(ctx, blob.Batch{
			Bundles:        [][]byte{item.Bundle[index*sampleBytes:][:sampleBytes]},
			NewestSnapshot: item.Snapshot, PutBytes: item.PutBytes / bundleSampleDivisor,
		}); err != nil {
			return 0
		}
		estimate = min(estimate, time.Since(startTime)*bundleSampleDivisor)
	}
	return estimate
}
