package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// tagSegmentOutages is optional, and has segmentContent.outages.
const tagSegmentOutages codec.Tag = 6

// outageExportTimeout bounds the delay of a segment by the export that states the outages.
const outageExportTimeout = 2 * time.Second

// getTimeMs returns the time of the commit of m, or else m.latestTime, which may be 0.
func (m commitMark) getTimeMs() uint64 {
	if m.value >= firstTimeMark {
		return m.value - firstTimeMark
	}
	return encodeTime(m.latestTime)
}

// listOutages returns the time jumps between previousTimeMs, which may be 0, and the last of commits. Only a long interval
// between two commits can contain one. If the cluster has not stated the jumps of such an interval, all of it counts.
func listOutages(ctx context.Context, client *quire.Client, previousTimeMs uint64, commits []quire.WatchEvent) (outages topology.TimeJumps) {
	var intervals topology.TimeJumps
	timeMs := previousTimeMs
	for _, commit := range commits {
		nextMs := encodeTime(commit.Time)
		if nextMs >= timeMs+topology.MinTimeJumpMs {
			intervals = append(intervals, &topologypb.TimeJump{EndMs: nextMs, LengthMs: nextMs - timeMs})
		}
		timeMs = max(timeMs, nextMs)
	}
	if len(intervals) == 0 {
		return nil
	}
	page, err := exportFirstPage(ctx, client, commits[len(commits)-1].Version)
	if page == nil && err == nil {
		return nil
	}
	outages = topology.TimeJumps(page.GetTimeJumps()).ClipToInterval(previousTimeMs, timeMs)
	statedTimeMs := cmp.Or(page.GetTimeMs(), previousTimeMs, intervals[0].EndMs)
	for _, unstated := range intervals.ClipToInterval(statedTimeMs, timeMs) {
		if unstated.LengthMs >= topology.MinTimeJumpMs {
			outages = append(outages, unstated)
		}
	}
	return outages
}

// exportFirstPage returns nil if the cluster has no retention, and after an error.
func exportFirstPage(ctx context.Context, client *quire.Client, version quire.Version) (*retentionpb.Archive, error) {
	ctx, cancel := context.WithTimeout(ctx, outageExportTimeout)
	defer cancel()
	for encodedPage, err := range client.ExportHistory(ctx, version) {
		page := new(retentionpb.Archive)
		if err = cmp.Or(err, page.UnmarshalVT(encodedPage)); err != nil {
			return nil, err
		}
		return page, nil
	}
	return nil, nil
}

func encodeOutages(outages topology.TimeJumps) (encoded []byte) {
	for _, outage := range outages {
		encoded = appendUvarints(encoded, outage.EndMs, outage.LengthMs)
	}
	return encoded
}

func decodeOutages(encoded []byte) (outages topology.TimeJumps) {
	for values := decodeUvarints(encoded); len(values) >= 2; values = values[2:] {
		outages = append(outages, &topologypb.TimeJump{EndMs: values[0], LengthMs: values[1]})
	}
	return outages
}
