package collector

import (
	"context"
	"fmt"
	"slices"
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
)

// replacement is the keys to which one commit wrote inline bodies.
type replacement struct {
	version keyspace.Version
	keys    []string
}

// NoteUpload reports that chunks with the given lease epoch were written.
func (c *Collector) NoteUpload(leaseEpoch uint64) { c.mergeHints(0, leaseEpoch+1) }

// NoteRemoval reports that the commit at version may have removed the last reference to a chunk.
func (c *Collector) NoteRemoval(version keyspace.Version) { c.mergeHints(version, 0) }

// NoteReplacement is NoteRemoval if one of keys had chunks before the commit at version. It finds
// that out later, so that rewriting a manifest neither slows a commit nor causes a scan.
func (c *Collector) NoteReplacement(version keyspace.Version, keys []string) {
	select {
	case c.replacements <- replacement{version, keys}:
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.uncheckedVersion == 0 {
			c.uncheckedSince = time.Now()
		}
		c.uncheckedVersion = max(c.uncheckedVersion, version)
	}
}

func (c *Collector) mergeHints(removalVersion, uploadEpochBound uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removalVersion, c.uploadEpochBound = max(c.removalVersion, removalVersion), max(c.uploadEpochBound, uploadEpochBound)
}

func (c *Collector) checkReplacements(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = lifetime.Sleep(ctx, replacementCheckInterval) {
		select {
		case next := <-c.replacements:
			if c.mayHaveReplacedChunks(ctx, next) {
				c.NoteRemoval(next.version)
			}
		case <-ctx.Done():
		}
	}
}

// mayHaveReplacedChunks also returns true if the replaced descriptors are too large to load.
func (c *Collector) mayHaveReplacedChunks(ctx context.Context, replaced replacement) bool {
	const maxLoadedBytes = 16 << 20
	loadedBytes := 0
	entries, err := c.config.Shards.GetMetered(ctx, replaced.version-1, replaced.keys, func(byteCount int) error {
		if loadedBytes += byteCount; loadedBytes > maxLoadedBytes {
			return fmt.Errorf("the replaced descriptors have more than %d bytes", maxLoadedBytes)
		}
		return nil
	})
	return err != nil || slices.ContainsFunc(entries, mayHaveChunks)
}

func mayHaveChunks(entry object.Entry) bool {
	var descriptor object.Descriptor
	return entry.Exists() && (descriptor.Decode(entry.Descriptor) != nil || len(descriptor.Chunks) > 0)
}

func (c *Collector) sendHints(ctx context.Context) {
	readWindow := time.Duration(c.config.View.GetState().Map.Settings.GetReadWindowMs()) * time.Millisecond
	c.mutex.Lock()
	if time.Since(c.uncheckedSince) >= uncheckedWindowCount*readWindow {
		c.removalVersion, c.uncheckedVersion = max(c.removalVersion, c.uncheckedVersion), 0
	}
	request := &collectorpb.HintRequest{RemovalVersion: c.removalVersion, UploadEpochBound: c.uploadEpochBound}
	c.removalVersion, c.uploadEpochBound = 0, 0
	c.mutex.Unlock()
	if request.RemovalVersion == 0 && request.UploadEpochBound == 0 {
		return
	}
	_, err := sequencer.CallLeader(ctx, c.config.Sequencer, false, func(ctx context.Context, peer *transport.Peer) (*collectorpb.Empty, error) {
		return hintMethod.Call(ctx, peer, request)
	})
	if err != nil {
		c.mergeHints(request.RemovalVersion, request.UploadEpochBound)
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
		c.NoteUpload(maxEpoch)
		return maxEpoch + 1, err
	})
}
