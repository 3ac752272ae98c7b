package retention

import (
	"math"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// historyJumps are the intervals of commit time that do not count toward a duration: those of this cluster, and those
// of the history that it has imported.
type historyJumps struct{ own, imported topology.TimeJumps }

// getJumps needs mutex.
func (t *Table) getJumps() historyJumps {
	return historyJumps{own: t.jumps, imported: t.GetImport().GetTimeJumps()}
}

// SubtractDuration applies the imported jumps to the result for the own ones, so an outage in both lists counts twice.
// In one merged list, results could fall when the cluster merges its old jumps.
func (j historyJumps) SubtractDuration(timeMs, durationMs uint64) uint64 {
	earlierMs := j.own.SubtractDuration(timeMs, durationMs)
	if count := len(j.imported); count > 0 && earlierMs < j.imported[count-1].EndMs {
		endMs := j.imported[count-1].EndMs
		return j.imported.SubtractDuration(endMs, endMs-earlierMs)
	}
	return earlierMs
}

// ListTimeJumps returns the own and the imported jumps as one list.
func (t *Table) ListTimeJumps() topology.TimeJumps {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.jumps.MergeJumps(t.GetImport().GetTimeJumps())
}

// ListRetainedTimeJumps returns the part of ListTimeJumps after the oldest horizon. The rest extends no retention of t.
func (t *Table) ListRetainedTimeJumps() topology.TimeJumps {
	oldestTimeMs := uint64(math.MaxUint64)
	for _, next := range t.Encode().GetRules() {
		oldestTimeMs = min(oldestTimeMs, next.OldestTimeMs)
	}
	return t.ListTimeJumps().ClipToInterval(oldestTimeMs, math.MaxUint64)
}

// EstimateTimeJumps returns a jump that ends at the export of page, and by which no exported horizon has expired then.
// It stands in for the jumps that release 0.5.0 omits, and is nil if no outage had extended a retention.
func EstimateTimeJumps(page *retentionpb.Archive) topology.TimeJumps {
	startMs := page.TimeMs
	for _, exported := range page.Rules {
		if exported.DurationMs > 0 {
			startMs = min(startMs, exported.OldestTimeMs+exported.DurationMs)
		}
	}
	if startMs == page.TimeMs {
		return nil
	}
	return topology.TimeJumps{{EndMs: page.TimeMs, LengthMs: page.TimeMs - startMs}}
}
