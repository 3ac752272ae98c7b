package historyservice

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// A time up to maxFutureMs after the newest commit time is awaited, which covers an idle log and a caller's clock error.
	maxFutureMs       = 2000
	commitTimeTimeout = 5 * time.Second
)

// FenceLister returns all restore fences that may cover version.
type FenceLister func(ctx context.Context, version keyspace.Version) ([]*topologypb.RestoreFence, error)

// ResolveTime returns the version before the first write after the time.
func (s *Service) ResolveTime(ctx context.Context, request *quirev1.ResolveTimeRequest, listFences FenceLister) (*quirev1.ResolveTimeResponse, error) {
	keyRange, err := selectRange(request.Key, request.Prefix)
	if err != nil {
		return nil, err
	}
	through, err := s.waitForCommitTime(ctx, request.TimeMs)
	version := through
	for rest := keyRange; err == nil && !rest.IsEmpty(); {
		var result *retentionpb.Result
		result, err = s.shards.QueryHistory(ctx, &retentionpb.Query{
			Range: topology.EncodeRange(rest), Through: through, Kind: &retentionpb.Query_ResolveTimeMs{ResolveTimeMs: request.TimeMs},
		})
		if version, rest.Start = min(version, result.GetVersion()), string(result.GetNextStart()); rest.Start == "" {
			break
		}
	}
	if err == nil && version < through {
		err = s.checkClockSteps(ctx, request.TimeMs, version)
	}
	if err == nil {
		version, err = s.findUnfencedVersion(ctx, keyRange, version, listFences)
	}
	if err == nil {
		version, err = s.gateway.FindAcceptedVersion(ctx, version)
	}
	return &quirev1.ResolveTimeResponse{Version: version}, err
}

// checkClockSteps refuses a time that a wrong forward step of the clocks has skipped. The commits at that time have later ones.
// If version, which timeMs resolves to, may be of a restored history, the steps of its source count too.
func (s *Service) checkClockSteps(ctx context.Context, timeMs uint64, version keyspace.Version) error {
	state := s.view.GetState()
	jumps := topology.TimeJumps(slices.Clip(state.Watermarks.TimeJumps))
	if version < topology.GetLastGapEnd(state.Map.ClusterMap) {
		// The watermarks of this node may precede the records.
		snapshot, err := s.gateway.ChooseSnapshot(ctx, 0)
		if err != nil {
			return err
		}
		page, err := s.shards.List(ctx, snapshot, shard.ListOptions{
			Range: keyspace.NewPrefixRange(keyspace.SkippedTimesPrefix), Prefix: keyspace.SkippedTimesPrefix, Limit: maxPageItemCount, MaxBytes: maxPageBytes,
		})
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if afterMs, beforeMs, isValid := keyspace.ParseSkippedTimesKey(entry.Key); isValid {
				jumps = append(jumps, &topologypb.TimeJump{EndMs: beforeMs, LengthMs: beforeMs - afterMs, IsReversed: true})
			}
		}
	}
	jump := jumps.FindReversedJump(timeMs)
	if jump == nil {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "the cluster's clocks stepped from %s to %s and back, so no commit has the time %s; use a version, or a time that `quire versions` prints",
		retention.FormatTime(jump.EndMs-jump.LengthMs), retention.FormatTime(jump.EndMs), retention.FormatTime(timeMs))
}

// findUnfencedVersion lowers a version within a restore's fence to the start of the fence, if keyRange has no write in between.
func (s *Service) findUnfencedVersion(ctx context.Context, keyRange keyspace.Range, version keyspace.Version, listFences FenceLister) (keyspace.Version, error) {
	if err := s.gateway.LearnRestoreFences(ctx, version); err != nil {
		return 0, err
	}
	fences, err := listFences(ctx, version)
	index := slices.IndexFunc(fences, func(fence *topologypb.RestoreFence) bool {
		return fence.StartVersion < version && (fence.EndVersion == 0 || version < fence.EndVersion) && keyRange.Overlaps(keyspace.NewPrefixRange(fence.Prefix))
	})
	if index < 0 {
		return version, err
	}
	for rest := keyRange; ; {
		result, err := s.queryChanges(ctx, rest, fences[index].StartVersion, version)
		if len(result.GetEvents()) > 0 || errcode.Has(err, errcode.SnapshotTooOld) {
			return version, nil
		} else if err != nil {
			return 0, err
		}
		if rest.Start = string(result.NextStart); rest.Start == "" || rest.IsEmpty() {
			return s.findUnfencedVersion(ctx, keyRange, fences[index].StartVersion, listFences)
		}
	}
}

// waitForCommitTime returns a version after which every commit has a time above timeMs.
func (s *Service) waitForCommitTime(ctx context.Context, timeMs uint64) (keyspace.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeTimeout)
	defer cancel()
	var freshLogTime *time.Duration
	for state := s.view.GetState(); ; state = s.view.GetState() {
		marks := state.Watermarks
		if marks.CommitTimeMs > timeMs {
			return marks.Version, nil
		}
		// A node that catches up gets old watermarks, so only a read round tells whether they are recent.
		isAhead := marks.CommitTimeMs > 0 && timeMs-marks.CommitTimeMs > maxFutureMs
		if isAhead && freshLogTime == nil {
			logTime, err := s.gateway.ReadLogTime(ctx)
			if err != nil {
				return 0, err
			}
			freshLogTime = &logTime
		}
		if isAhead && marks.LogTimeMs > uint64(freshLogTime.Milliseconds()) {
			return 0, errcode.New(errcode.InvalidArgument, "time %s is in the future: the cluster's time is %s", retention.FormatTime(timeMs), retention.FormatTime(marks.CommitTimeMs))
		}
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return 0, errcode.New(errcode.Unavailable, "the node has not heard that the log has passed the time %s", retention.FormatTime(timeMs))
		}
	}
}
