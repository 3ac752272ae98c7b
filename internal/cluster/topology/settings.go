package topology

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// NewDefaultSettings returns the settings that a cluster has unless its operator sets others.
func NewDefaultSettings() *topologypb.Settings {
	return &topologypb.Settings{
		ConflictWindowMs:         uint64((30 * time.Second).Milliseconds()),
		ConflictKeyLimit:         16_000_000,
		ReadWindowMs:             uint64((2 * time.Minute).Milliseconds()),
		OutcomeRetentionMs:       uint64((6 * time.Hour).Milliseconds()),
		JournalRetentionMs:       uint64((10 * time.Minute).Milliseconds()),
		UploadLeaseMs:            uint64((10 * time.Minute).Milliseconds()),
		RepairDelayMs:            uint64(time.Minute.Milliseconds()),
		MaxShardBytes:            64 << 20,
		MaxIndexPartitionObjects: 1_000_000,
	}
}
