package placement

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	minWindowMs = 1000
	// maxSettingValue is ten years in milliseconds, and keeps sums of log times from overflowing.
	maxSettingValue = 10 * 365 * 24 * 60 * 60 * 1000
	// minRepairDelayMs is above the time in which the leader sees a node as down.
	minRepairDelayMs = 3000
	minShardBytes    = 64 << 10
	// minIndexPartitionObjects is the lowest value of the setting MaxIndexPartitionObjects.
	minIndexPartitionObjects = 100
	// minConfiguredOutcomeRetention applies to a running cluster, whose clients rely on it.
	minConfiguredOutcomeRetention = 30 * time.Minute
)

// getSettings returns the settings of clusterMap, with defaults for those that it lacks.
func getSettings(clusterMap *topologypb.ClusterMap) *topologypb.Settings {
	settings := topology.NewDefaultSettings()
	proto.Merge(settings, clusterMap.Settings)
	return settings
}

// DescribeSettings returns the public form of the settings of clusterMap.
func DescribeSettings(clusterMap *topologypb.ClusterMap) *quirev1.ClusterSettings {
	s := getSettings(clusterMap)
	return &quirev1.ClusterSettings{
		ConflictWindowMs: s.ConflictWindowMs, ReadWindowMs: s.ReadWindowMs, OutcomeRetentionMs: s.OutcomeRetentionMs,
		JournalRetentionMs: s.JournalRetentionMs, UploadLeaseMs: s.UploadLeaseMs, RepairDelayMs: s.RepairDelayMs,
		MaxShardBytes: s.MaxShardBytes, MaxIndexPartitionObjects: s.MaxIndexPartitionObjects,
	}
}

// ApplySettings overwrites settings with the non-zero fields of requested, and validates the result.
func ApplySettings(settings *topologypb.Settings, requested *quirev1.ClusterSettings) error {
	for _, field := range []struct {
		name, unit          string
		value               *uint64
		requested, minValue uint64
	}{
		{"conflict window", "ms", &settings.ConflictWindowMs, requested.GetConflictWindowMs(), minWindowMs},
		{"read window", "ms", &settings.ReadWindowMs, requested.GetReadWindowMs(), minWindowMs},
		{"outcome retention", "ms", &settings.OutcomeRetentionMs, requested.GetOutcomeRetentionMs(), minWindowMs},
		{"journal retention", "ms", &settings.JournalRetentionMs, requested.GetJournalRetentionMs(), minWindowMs},
		{"upload lease", "ms", &settings.UploadLeaseMs, requested.GetUploadLeaseMs(), minWindowMs},
		{"repair delay", "ms", &settings.RepairDelayMs, requested.GetRepairDelayMs(), minRepairDelayMs},
		{"maximum shard size", "bytes", &settings.MaxShardBytes, requested.GetMaxShardBytes(), minShardBytes},
		{"maximum index partition size", "objects", &settings.MaxIndexPartitionObjects, requested.GetMaxIndexPartitionObjects(), minIndexPartitionObjects},
	} {
		if *field.value = cmp.Or(field.requested, *field.value); *field.value < field.minValue || *field.value > maxSettingValue {
			return errcode.New(errcode.InvalidArgument, "the %s is %d %s; expected %d to %d", field.name, *field.value, field.unit, field.minValue, uint64(maxSettingValue))
		}
	}
	if min(settings.ReadWindowMs, settings.OutcomeRetentionMs) < settings.ConflictWindowMs {
		return errcode.New(errcode.InvalidArgument, "the read window (%d ms) and the outcome retention (%d ms) must be at least the conflict window (%d ms)",
			settings.ReadWindowMs, settings.OutcomeRetentionMs, settings.ConflictWindowMs)
	}
	return nil
}

// ConfigureCluster returns the map with the requested fault tolerance and settings, which is the
// current one if it has them already.
func ConfigureCluster(current *topologypb.ClusterMap, request *quirev1.ConfigureClusterRequest) (*topologypb.ClusterMap, error) {
	if retentionMs := request.Settings.GetOutcomeRetentionMs(); retentionMs != 0 && retentionMs < uint64(minConfiguredOutcomeRetention.Milliseconds()) {
		return nil, errcode.New(errcode.InvalidArgument, "the outcome retention is %v; the minimum is %v", time.Duration(retentionMs)*time.Millisecond, minConfiguredOutcomeRetention)
	}
	next := current.CloneVT()
	next.Settings = getSettings(current)
	if err := ApplySettings(next.Settings, request.Settings); err != nil {
		return nil, err
	}
	if request.FaultTolerance != nil && request.UseDefaultFaultTolerance {
		return nil, errcode.New(errcode.InvalidArgument, "the request both states a fault tolerance and asks for the default")
	}
	if request.FaultTolerance != nil || request.UseDefaultFaultTolerance {
		next.StatedFaultTolerance = request.FaultTolerance
		if err := validateStatedTolerance(next); err != nil {
			return nil, err
		}
	}
	if err := configureCoding(next, request.CodingDelayMs); err != nil {
		return nil, err
	}
	if proto.Equal(current, next) {
		return current, nil
	}
	next.Epoch++
	return next, nil
}

// configureCoding sets the coding delay of next, unless delayMs is nil.
//
// Erasure coding is off by default. It halves the disk space of large bodies, from 3 bytes for each byte to 1.5. It deletes replicas, and
// no independent tester has tried to make it lose data yet. Turn it on to test it, or where a backup can replace the bodies. It becomes the
// default from 12 storage hosts once testers have failed to lose a byte. See journal/erasure-coding.md.
func configureCoding(next *topologypb.ClusterMap, delayMs *uint64) error {
	if delayMs == nil {
		return nil
	} else if next.CodingDelayMs = *delayMs; *delayMs == 0 {
		return nil
	}
	if *delayMs < minWindowMs || *delayMs > maxSettingValue {
		return errcode.New(errcode.InvalidArgument, "the coding delay is %d ms; expected %d to %d", *delayMs, minWindowMs, uint64(maxSettingValue))
	}
	if obstacle := newPlanner(Input{Map: next}, next).describeCodingObstacle(); obstacle != "" {
		return errcode.New(errcode.InvalidArgument, "cannot turn erasure coding on, because %s", obstacle)
	}
	return nil
}
