package collector

import (
	"context"
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A node checks at most one replacement per interval. Above that rate it checks a sample, and
// assumes a removal once in each uncheckedWindowCount read windows.
const (
	replacementCheckInterval = 20 * time.Millisecond
	maxQueuedReplacements    = 64
	uncheckedWindowCount     = 4
	// maxSampledKeyCount keys of a larger commit stand for all.
	maxSampledKeyCount = 256
)

// garbageHints is a collectorpb.HintRequest.
type garbageHints struct {
	removalVersion, uploadEpochBound uint64
	removedBytes, uncommittedBytes   int64
	// isRequired means that the hints need a cycle whatever their size.
	isRequired bool
}

func decodeHints(request *collectorpb.HintRequest) garbageHints {
	return garbageHints{request.RemovalVersion, request.UploadEpochBound, request.Estimate.GetRemovedBytes(), request.Estimate.GetUncommittedBytes(), request.Estimate == nil}
}

func (h garbageHints) encodeRequest() *collectorpb.HintRequest {
	request := &collectorpb.HintRequest{RemovalVersion: h.removalVersion, UploadEpochBound: h.uploadEpochBound}
	if !h.isRequired {
		request.Estimate = &collectorpb.GarbageEstimate{RemovedBytes: h.removedBytes, UncommittedBytes: h.uncommittedBytes}
	}
	return request
}

// replacement is keys that one commit wrote or deleted. Each stands for weight such keys.
type replacement struct {
	version keyspace.Version
	keys    []string
	weight  float64
}

// NoteUpload reports that chunks of byteCount bytes were written with the given lease epoch.
func (c *Collector) NoteUpload(leaseEpoch uint64, byteCount int) {
	c.mergeHints(garbageHints{uploadEpochBound: leaseEpoch + 1, uncommittedBytes: int64(byteCount)})
}

// NoteCommittedChunk reports that a put of chunk has committed.
func (c *Collector) NoteCommittedChunk(chunk object.ChunkRef) {
	c.mergeHints(garbageHints{uploadEpochBound: chunk.ID.LeaseEpoch + 1, uncommittedBytes: -int64(chunk.Size)})
}

// NoteRemoval reports that the commit at version may have removed the last reference to a chunk.
func (c *Collector) NoteRemoval(version keyspace.Version) {
	c.mergeHints(garbageHints{removalVersion: version})
}

// NoteReplacement is NoteRemoval if one of keys had chunks before the commit at version, and estimates their size. It finds
// that out later, so that rewriting a manifest neither slows a commit nor causes a scan.
func (c *Collector) NoteReplacement(version keyspace.Version, keys []string) {
	sample := keys
	if len(keys) > maxSampledKeyCount {
		sample = make([]string, maxSampledKeyCount)
		for index := range sample {
			sample[index] = keys[index*len(keys)/len(sample)]
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case c.replacements <- replacement{version, sample, float64(c.skippedCount+1) * float64(len(keys)) / float64(len(sample))}:
		c.skippedCount = 0
	default:
		if c.skippedCount++; c.uncheckedVersion == 0 {
			c.uncheckedSince = time.Now()
		}
		c.uncheckedVersion = max(c.uncheckedVersion, version)
	}
}

func (c *Collector) mergeHints(added garbageHints) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hints = garbageHints{
		max(c.hints.removalVersion, added.removalVersion), max(c.hints.uploadEpochBound, added.uploadEpochBound),
		c.hints.removedBytes + added.removedBytes, c.hints.uncommittedBytes + added.uncommittedBytes, c.hints.isRequired || added.isRequired,
	}
}

func (c *Collector) checkReplacements(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = lifetime.Sleep(ctx, replacementCheckInterval) {
		select {
		case next := <-c.replacements:
			c.mergeHints(c.measureReplacement(ctx, next))
		case <-ctx.Done():
		}
	}
}

// measureReplacement returns no hint if the replaced descriptors have no chunks. Those that are too large to load have many.
func (c *Collector) measureReplacement(ctx context.Context, replaced replacement) garbageHints {
	const maxLoadedBytes = 16 << 20
	loadedBytes := 0
	entries, err := c.config.Shards.GetMetered(ctx, replaced.version-1, replaced.keys, func(byteCount int) error {
		if loadedBytes += byteCount; loadedBytes > maxLoadedBytes {
			return fmt.Errorf("the replaced descriptors have more than %d bytes", maxLoadedBytes)
		}
		return nil
	})
	var descriptor object.Descriptor
	var chunkBytes int64
	for index := 0; index < len(entries) && err == nil; index++ {
		if entries[index].Exists() {
			err = descriptor.Decode(entries[index].Descriptor)
			for _, chunk := range descriptor.Chunks {
				chunkBytes += int64(chunk.Size)
			}
		}
	}
	if err == nil && chunkBytes == 0 {
		return garbageHints{}
	}
	return garbageHints{removalVersion: replaced.version, removedBytes: int64(float64(chunkBytes) * replaced.weight), isRequired: loadedBytes > maxLoadedBytes}
}

func (c *Collector) sendHints(ctx context.Context) {
	readWindow := time.Duration(c.config.View.GetState().Map.Settings.GetReadWindowMs()) * time.Millisecond
	c.mutex.Lock()
	if time.Since(c.uncheckedSince) >= uncheckedWindowCount*readWindow {
		c.hints.removalVersion, c.uncheckedVersion = max(c.hints.removalVersion, c.uncheckedVersion), 0
	}
	hints := c.hints
	c.hints = garbageHints{}
	c.mutex.Unlock()
	if hints == (garbageHints{}) {
		return
	}
	_, err := sequencer.CallLeader(ctx, c.config.Sequencer, false, func(ctx context.Context, peer *transport.Peer) (*collectorpb.Empty, error) {
		return hintMethod.Call(ctx, peer, hints.encodeRequest())
	})
	if err != nil {
		c.mergeHints(hints)
	}
}

// requestSweepProof schedules the cycle that tells the holder whether its damaged packs hide a live chunk.
func (c *Collector) requestSweepProof(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	// The next poll repeats a failed attempt.
	_ = c.config.Holder.BeginSweepProof(func() (uint64, error) {
		// The read round refreshes the cached log time.
		if _, err := c.config.Sequencer.ReadVersion(ctx); err != nil {
			return 0, err
		}
		logTime, err := c.config.Sequencer.GetLogTime(ctx)
		// The leader's clock may be ahead of the log time that it has applied.
		maxEpoch := uint64(logTime/time.Second) + 1
		c.mergeHints(garbageHints{uploadEpochBound: maxEpoch + 1, isRequired: true})
		return maxEpoch + 1, err
	})
}
