package shard

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// A measurement is followed by a pause of measurementPauseFactor times its duration, within these bounds.
	minMeasurementPause    = time.Second
	maxMeasurementPause    = 10 * time.Second
	measurementPauseFactor = 1000
	// growthPauseFactor replaces it while a stripe grows, since a new tenant has only its first replicas until it is cut.
	growthPauseFactor = 20
	// An unchanged replica is measured every idleMeasurementInterval, since rows expire and reclamation follows the floors.
	idleMeasurementInterval = time.Minute
)

// measuredState is what a measurement depends on.
type measuredState struct {
	clusterMap    *topology.Map
	checkpoint    *checkpointState
	appendedBytes int64
	isDamaged     bool
}

// measureShards keeps shardReports current.
func (r *Replica) measureShards(ctx context.Context) {
	var meter topology.StripeMeter
	var measured measuredState
	var measuredAt time.Time
	for pause := minMeasurementPause; lifetime.Sleep(ctx, pause); {
		current := measuredState{r.env.View.GetState().Map, r.checkpoint.Load(), r.appendedBytes.Load(), r.isDamaged.Load()}
		if pause = minMeasurementPause; current == measured && time.Since(measuredAt) < idleMeasurementInterval {
			continue
		}
		measured, measuredAt = current, time.Now()
		held := r.ranges.Load().held
		if current.isDamaged {
			held = nil
		}
		r.shardReports.Store(meter.MeasureShards(current.clusterMap, r.env.NodeID, held, r.EstimateRange, measuredAt))
		if pause = measurementPauseFactor * time.Since(measuredAt); meter.HasGrowth {
			pause = growthPauseFactor * time.Since(measuredAt)
		}
		pause = min(max(pause, minMeasurementPause), maxMeasurementPause)
	}
}
