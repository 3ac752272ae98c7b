package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// replicaRecoveryTimeout is how long after an outage the reads that take a turn wait for the local replica.
	replicaRecoveryTimeout  = time.Second
	replicaRecoveryInterval = 25 * time.Millisecond
)

// waitForTurnReplica reports whether the local replica can serve the turns of folder. Without a leader no replica is
// current. The backlog of such an outage waits here, since without turns it would read one snapshot and nearly all abort.
func (g *Gateway) waitForTurnReplica(ctx context.Context, folder string) (isCurrent bool, err error) {
	shards, leader := g.config.Shards, g.config.Sequencer
	if isCurrent = shards.IsLocalCurrent(folder); isCurrent || shards.GetLocalVersion(folder) == 0 || g.config.Disk.IsStalled() {
		return isCurrent, nil
	}
	if !leader.IsVersionConfirmed(leader.GetKnownVersion()) {
		if _, err := g.ChooseSnapshot(ctx, 0); err != nil {
			return false, err
		}
		g.outageEndTime.Store(new(time.Now()))
	}
	for endTime := g.outageEndTime.Load(); endTime != nil && time.Since(*endTime) < replicaRecoveryTimeout; {
		if shards.IsLocalCurrent(folder) || !lifetime.Sleep(ctx, replicaRecoveryInterval) {
			break
		}
	}
	return shards.IsLocalCurrent(folder), nil
}
