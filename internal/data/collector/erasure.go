package collector

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Garbage normally stays in a file until enough of it has accumulated, which may be never. After a purge, each node therefore
// rewrites its files that have any. Only a pass that begins after the leader's barrier (barrier.go) is final. Until then the node
// repeats provisional passes, so that an absent node or a pin delays only what it keeps itself. See journal/verified-erasure.md.
const (
	erasurePollInterval = 30 * time.Second
	minErasurePause     = 5 * time.Minute
	maxErasurePause     = 12 * time.Hour
	// Within those bounds, the pause keeps the mean rate of the shard store's rewrites at meanRewriteRate bytes per
	// second, and is erasurePauseFactor times the duration of the last pass.
	meanRewriteRate      = 256 << 10
	erasurePauseFactor   = 20
	erasureFormatVersion = 1
)

// eraser makes the bytes of purged history leave one node's files. Each time is a commit time, and stands for the purges through it.
type eraser struct {
	config      Config
	incarnation uint64

	mutex sync.Mutex
	// erasedTimeMs is stored in Config.ErasurePath.
	erasedTimeMs, barrierTimeMs uint64
	// These are as in collectorpb.ErasureResponse.
	isNew               bool
	obstacle            string
	clusterErasedTimeMs uint64
}

// erasureCheck is one condition of a final pass.
type erasureCheck struct {
	obstacle string
	isMet    func() bool
}

// finalPass is the erasure after one barrier. checks precede the rewrite, unless hasRewritten is set.
type finalPass struct {
	timeMs       uint64
	checks       []erasureCheck
	hasRewritten bool
}

// newEraser treats a missing or unreadable file as no erased purge.
func newEraser(config Config) *eraser {
	e := &eraser{config: config, incarnation: rand.Uint64() | 1, isNew: config.IsFirstStart}
	payload, err := durable.ReadFile(config.FS, config.ErasurePath, erasureFormatVersion)
	if err == nil && !e.isNew {
		e.erasedTimeMs, _ = binary.Uvarint(payload)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("the record of erased purges is unreadable, so the last purge is erased again", "error", err)
	}
	return e
}

func (e *eraser) handlePoll(ctx context.Context, request *collectorpb.ErasureRequest) (*collectorpb.ErasureResponse, error) {
	response := &collectorpb.ErasureResponse{Incarnation: e.incarnation}
	if request.PurgeTimeMs != 0 {
		// No sweep reaches the chunks or fragments of a group that the node has left.
		var report topologypb.NodeReport
		e.config.Holder.FillReport(&report)
		response.IsReleased = len(report.SurplusGroups)+len(report.Coding.GetSurplusSets()) == 0 && e.config.Replica.HasReleasedPurges(ctx, request.PurgeTimeMs, request.Version)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if request.Incarnation == e.incarnation {
		if e.barrierTimeMs, e.clusterErasedTimeMs = max(e.barrierTimeMs, request.BarrierTimeMs), request.ClusterErasedTimeMs; e.isNew {
			e.erasedTimeMs, e.isNew = request.ClusterErasedTimeMs, false
		}
	}
	response.ClusterErasedTimeMs = e.clusterErasedTimeMs
	response.ErasedTimeMs, response.IsNew, response.Obstacle = e.erasedTimeMs, e.isNew, e.obstacle
	return response, nil
}

func (e *eraser) getTimes() (erasedTimeMs, barrierTimeMs uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.erasedTimeMs, e.barrierTimeMs
}

func (e *eraser) setObstacle(obstacle string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.obstacle = obstacle
}

// runPasses has no time limit: it rewrites files as long as erasedTimeMs is below the last purge.
func (e *eraser) runPasses(ctx context.Context) {
	var final *finalPass
	var lastPurgeTimeMs uint64
	storedTimeMs, _ := e.getTimes()
	var pendingSince, earliestProvisionalTime, nextProvisionalTime, nextFinalTime time.Time
	for pollTime := time.Now(); lifetime.Sleep(ctx, erasurePollInterval); {
		erasedTimeMs, barrierTimeMs := e.getTimes()
		// After a failed write, a restart would only repeat the erasure.
		if erasedTimeMs > storedTimeMs && durable.WriteFile(e.config.FS, e.config.ErasurePath, erasureFormatVersion, binary.AppendUvarint(nil, erasedTimeMs)) == nil {
			storedTimeMs = erasedTimeMs
		}
		if time.Since(pollTime) >= minErasurePause {
			table, _ := e.config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{}) // The next poll repeats a failed call.
			if pollTime = time.Now(); table.GetLastPurgeTimeMs() > lastPurgeTimeMs {
				lastPurgeTimeMs, pendingSince, nextProvisionalTime = table.LastPurgeTimeMs, pollTime, earliestProvisionalTime
			}
		}
		if final == nil && barrierTimeMs > erasedTimeMs {
			if isReclaimed, err := e.config.Replica.TrackHistory(ctx); err == nil {
				final = &finalPass{timeMs: barrierTimeMs, checks: []erasureCheck{{"old versions that the read window or a snapshot keeps", isReclaimed}}}
			}
		}
		isReady := final != nil && e.checkPass(final)
		switch {
		case isReady && final.hasRewritten:
			e.mutex.Lock()
			e.erasedTimeMs, e.isNew, final = max(e.erasedTimeMs, final.timeMs), false, nil
			e.mutex.Unlock()
		case isReady && time.Now().Before(nextFinalTime):
			e.setObstacle("the pause after the previous rewrite of its files")
		case isReady:
			e.setObstacle("the rewrite of its files")
			checks, pause, err := e.rewriteFiles(ctx, final.timeMs)
			if nextFinalTime = time.Now().Add(pause); err == nil {
				final.checks, final.hasRewritten = checks, true
			} else {
				e.setObstacle("a rewrite that has failed: " + err.Error())
				lifetime.Sleep(ctx, pause)
			}
		case lastPurgeTimeMs > max(erasedTimeMs, final.getRewrittenTimeMs()) && !time.Now().Before(nextProvisionalTime):
			_, pause, _ := e.rewriteFiles(ctx, lastPurgeTimeMs)
			earliestProvisionalTime = time.Now().Add(pause)
			nextProvisionalTime = time.Now().Add(min(max(pause, time.Since(pendingSince)/2), maxErasurePause))
		}
	}
}

// getRewrittenTimeMs returns 0 if p is nil or has not rewritten the files.
func (p *finalPass) getRewrittenTimeMs() uint64 {
	if p == nil || !p.hasRewritten {
		return 0
	}
	return p.timeMs
}

// checkPass removes the leading checks of pass that are met, and reports whether none is left.
func (e *eraser) checkPass(pass *finalPass) bool {
	for ; len(pass.checks) > 0; pass.checks = pass.checks[1:] {
		if !pass.checks[0].isMet() {
			e.setObstacle(pass.checks[0].obstacle)
			return false
		}
	}
	e.setObstacle("")
	return true
}

// rewriteFiles begins to replace every file that has garbage. It returns the conditions of the end, and the pause before the next pass.
func (e *eraser) rewriteFiles(ctx context.Context, purgeTimeMs uint64) (checks []erasureCheck, pause time.Duration, err error) {
	startTime := time.Now()
	storeBytes, isReplicaErased, replicaErr := e.config.Replica.EraseGarbage(ctx)
	areCopiesErased, copiesErr := e.config.EraseCopies()
	isHolderErased, holderErr := e.config.Holder.EraseGarbage(ctx)
	if err = errors.Join(replicaErr, copiesErr, holderErr); err != nil && ctx.Err() == nil {
		e.config.Logger.Warn("the erasure of purged bytes did not finish, and will be repeated", "error", err)
	}
	pause = max(time.Duration(storeBytes/meanRewriteRate)*time.Second, erasurePauseFactor*time.Since(startTime))
	return []erasureCheck{
		{"the expiry of its change journal and the checkpoints of its shard store", isReplicaErased},
		{"the removal of its bundles", isHolderErased},
		{"the compaction of its Raft log", areCopiesErased},
		{"the rewrite of its indexes", func() bool { return e.config.AreIndexesErased(purgeTimeMs) }},
	}, min(max(pause, minErasurePause), maxErasurePause), err
}
