package collector

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A backup's hold replaces its pin. The marks of a cycle at version S have the chunks of every hold at or above S, and of every hold
// that the log created after the scan, since its version was readable until then. For any other, the sweep skips all epochs through its creation.

// getHoldBound returns 0, or the epoch below which the holds of marks keep all chunks from a cycle at version.
func getHoldBound(marks *topologypb.Watermarks, version keyspace.Version) (epochBound uint64) {
	for _, hold := range marks.Holds {
		if hold.Version < version {
			epochBound = max(epochBound, hold.EpochBound)
		}
	}
	return epochBound
}

// readHoldBound follows runPinned, and uses watermarks from after the scan.
func (c *cycle) readHoldBound(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, maxPinCheckGap)
	defer cancel()
	marks, err := c.config.View.WaitForLogTimeAbove(ctx, c.pinCheckTimeMs)
	if err != nil {
		return 0, fmt.Errorf("read the holds of backups: %w", err)
	}
	return getHoldBound(marks, c.marks.Version), nil
}

// addEpochsBelow returns the union of epochs and [0, epochBound).
func addEpochsBelow(epochs topology.EpochSet, epochBound uint64) topology.EpochSet {
	if epochBound == 0 {
		return epochs
	}
	index, _ := slices.BinarySearch(epochs, epochBound+1)
	if index%2 == 1 {
		return slices.Concat([]uint64{0}, epochs[index:])
	}
	return slices.Concat([]uint64{0, epochBound}, epochs[index:])
}

// listHoldNotices explains why deletes free no space on full disks.
func listHoldNotices(state *topology.State) []string {
	if len(state.FullNodes) == 0 || getHoldBound(state.Watermarks, state.Watermarks.Version) == 0 {
		return nil
	}
	return []string{"a backup is running, so deletes free no space of the bodies that precede it; to free that space now, stop the backup"}
}
