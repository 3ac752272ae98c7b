package collector

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// Garbage normally stays in a file until enough of it has accumulated, which may be never. For erasureWindow after the
// last purge, each node therefore repeatedly rewrites its files that have any. The repetition covers purged data that
// becomes garbage late, and needs no state that must survive a restart.
const (
	erasureWindow = 48 * time.Hour
	// A node that was down learns of a purge late, and its window starts then, unless the purge is older than this.
	maxPurgeAgeMs   = 7 * 24 * 60 * 60 * 1000
	minErasurePause = 5 * time.Minute
	maxErasurePause = 12 * time.Hour
	// Within those bounds, the pause keeps the mean rate of the shard store's rewrites at meanRewriteRate bytes per
	// second, and is erasurePauseFactor times the duration of the last pass.
	meanRewriteRate    = 256 << 10
	erasurePauseFactor = 20
)

// runErasures makes the bytes of purged history leave the node's files.
func runErasures(ctx context.Context, config Config) {
	var lastPurgeTimeMs uint64
	var windowStart, earliestPass, nextPass time.Time
	for lifetime.Sleep(ctx, minErasurePause) {
		table, err := config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{})
		if err == nil && table.LastPurgeTimeMs > lastPurgeTimeMs && config.View.GetState().Watermarks.CommitTimeMs < table.LastPurgeTimeMs+maxPurgeAgeMs {
			lastPurgeTimeMs, windowStart, nextPass = table.LastPurgeTimeMs, time.Now(), earliestPass
		}
		startTime := time.Now()
		if lastPurgeTimeMs == 0 || startTime.Sub(windowStart) > erasureWindow || startTime.Before(nextPass) {
			continue
		}
		storeBytes, err := config.Replica.EraseGarbage(ctx)
		if config.EraseCopies != nil {
			err = errors.Join(err, config.EraseCopies())
		}
		if err = errors.Join(err, config.Holder.EraseGarbage(ctx)); err != nil && ctx.Err() == nil {
			config.Logger.Warn("the erasure of purged bytes did not finish", "error", err)
		}
		pause := max(time.Duration(storeBytes/meanRewriteRate)*time.Second, erasurePauseFactor*time.Since(startTime))
		earliestPass = time.Now().Add(min(pause, maxErasurePause))
		nextPass = time.Now().Add(min(max(pause, time.Since(windowStart)/2), maxErasurePause))
	}
}
