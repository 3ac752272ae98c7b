package topology

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// These bound one report.
	maxReportedPieceCount      = 512
	maxReportedUndersizedCount = 16
	// A folder stays whole up to folderSizeRatio times ClusterMap.MaxStripeBytes.
	folderSizeRatio = 8
	// A stripe is growing if it has gained 1/growthDivisor of its size in the last one or two growthPeriods. Another is cut only
	// at 3/2 of the limit. Otherwise steady traffic would keep copying the stripes that a load has left just below it.
	growthPeriod  = 15 * time.Second
	growthDivisor = 5
)

// StripeMeter derives a replica's ShardReports from the sizes of its stripes. The zero value is usable.
type StripeMeter struct {
	// HasGrowth means that the last measurement found a stripe to cut, or a stripe's worth of new data.
	HasGrowth bool

	totalBytes uint64
	// recentSizes were measured at rotatedAt, and olderSizes at least growthPeriod earlier.
	olderSizes, recentSizes map[keyspace.Range]uint64
	rotatedAt               time.Time
}

// MeasureShards reports on the permanent shards of the replica id that lie in held. estimateRange is that of stripe.Cutter.
func (s *StripeMeter) MeasureShards(clusterMap *Map, id NodeID, held keyspace.RangeSet, estimateRange func(keyspace.Range) (uint64, string), now time.Time) *topologypb.ShardReports {
	limit := clusterMap.MaxStripeBytes
	cutter := stripe.Cutter{EstimateRange: estimateRange, MaxBytes: limit, MaxFolderBytes: min(folderSizeRatio*limit, max(limit, clusterMap.Settings.GetMaxShardBytes()))}
	reports, sizes := &topologypb.ShardReports{MaxStripeBytes: limit}, make(map[keyspace.Range]uint64, len(s.recentSizes))
	pieceCount, undersizedCount := 0, 0
	previousTotalBytes := s.totalBytes
	s.totalBytes = 0
	for _, shard := range clusterMap.Shards {
		if shard.DestinationId != 0 || !slices.Contains(shard.Replicas, id) || !held.CoversSet(clusterMap.GetShardRanges(shard.Id)) {
			continue
		}
		report, ranges := &topologypb.ShardReport{Id: shard.Id}, clusterMap.GetShardRanges(shard.Id)
		for _, keyRange := range ranges {
			byteCount, _ := estimateRange(keyRange)
			reports.LargestStripeBytes = max(reports.LargestStripeBytes, byteCount)
			isGrowing := byteCount-byteCount/growthDivisor > s.olderSizes[keyRange]
			sizes[keyRange], s.totalBytes = byteCount, s.totalBytes+byteCount
			if isOversized := byteCount > limit && isGrowing || 2*byteCount > 3*limit; isOversized && limit > 0 && shard.MoveEpoch == 0 {
				// Each stripe leaves some of the report to the others.
				pieces := cutter.CutRange(keyRange, max(2, (maxReportedPieceCount-pieceCount)*3/4))
				if len(pieces) > 1 {
					if byteCount, pieceCount = limit, pieceCount+len(pieces); pieceCount <= maxReportedPieceCount {
						reports.Stripes = append(reports.Stripes, encodePieces(keyRange.Start, pieces...))
					}
				}
			} else if cutter.IsUndersized(byteCount) && len(ranges) > 1 && undersizedCount < maxReportedUndersizedCount {
				reports.Stripes = append(reports.Stripes, encodePieces(keyRange.Start, stripe.Piece{End: keyRange.End, ByteCount: byteCount}))
				undersizedCount++
			}
			report.ByteCount += byteCount
		}
		reports.Reports = append(reports.Reports, report)
	}
	s.HasGrowth = pieceCount > 0 || s.totalBytes > previousTotalBytes+limit
	if now.Sub(s.rotatedAt) >= growthPeriod {
		s.olderSizes, s.recentSizes, s.rotatedAt = s.recentSizes, sizes, now
	}
	return reports
}

func encodePieces(start string, pieces ...stripe.Piece) *topologypb.StripeReport {
	report := &topologypb.StripeReport{Start: []byte(start)}
	for _, piece := range pieces {
		report.Pieces = append(report.Pieces, &topologypb.StripePiece{End: []byte(piece.End), ByteCount: piece.ByteCount})
	}
	return report
}
