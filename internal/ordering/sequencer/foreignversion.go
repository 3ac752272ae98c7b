package sequencer

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// mayBeForeign reports whether only the map can tell that version is of this history. The initial version
// is the empty store in every history.
func mayBeForeign(version, lastGapEnd keyspace.Version) bool {
	return version < lastGapEnd && version != keyspace.InitialVersion
}

// CheckOwnVersion returns SnapshotTooOld if version may name a state of another history. version is at
// most one that ReadVersion has returned.
func (c *Client) CheckOwnVersion(ctx context.Context, version keyspace.Version) error {
	c.mutex.Lock()
	lastGapEnd := c.lastGapEnd
	c.mutex.Unlock()
	if !mayBeForeign(version, lastGapEnd) {
		return nil
	}
	timeout := time.NewTimer(callTimeout)
	defer timeout.Stop()
	state := c.leader.view.GetState()
	for ; topology.GetLastGapEnd(state.Map.ClusterMap) < lastGapEnd; state = c.leader.view.GetState() {
		select {
		case <-state.Superseded:
			continue
		case <-timeout.C:
		case <-ctx.Done():
		}
		return errcode.New(errcode.Unavailable, "node %d has not yet received the cluster map of version %d", c.nodeID, lastGapEnd)
	}
	if !topology.IsForeignVersion(state.Map.ClusterMap, version) {
		return nil
	}
	err := errcode.New(errcode.SnapshotTooOld,
		"version %d may belong to another history: after its creation, a restore or a forced recovery, this cluster continued at version %d", version, lastGapEnd)
	err.OldestVersion = max(lastGapEnd, state.Watermarks.ReadFloor)
	return err
}
