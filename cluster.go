package quire

import (
	"context"
	"math"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ClusterStatus is the leader's view of the cluster.
type ClusterStatus struct {
	ClusterID string  `json:"cluster_id"`
	Version   Version `json:"version"`
	// ClusterVersion is that of the formats that the nodes write. FinalizeUpgrade raises it.
	ClusterVersion int `json:"cluster_version"`
	// Leader is a node id.
	Leader         uint64 `json:"leader"`
	FaultTolerance int    `json:"fault_tolerance"`
	// TargetFaultTolerance is above FaultTolerance while the additional copies are made.
	TargetFaultTolerance int `json:"target_fault_tolerance"`
	// Healthy is true if all roles and data have full redundancy.
	Healthy bool `json:"healthy"`
	// ToleratedFailures is the number of hosts that can be destroyed now without the loss of data or
	// service. It is negative if some data is unavailable. If all nodes run on one host, it and the fault
	// tolerances count nodes.
	ToleratedFailures int          `json:"tolerated_failures"`
	Nodes             []NodeStatus `json:"nodes"`
	// Problems holds one sentence for each reason that Healthy is false.
	Problems []string `json:"problems"`
	// Notices holds one sentence for each condition that needs an operator and does not reduce redundancy.
	Notices             []string        `json:"notices"`
	ShardCount          uint64          `json:"shard_count"`
	StripeCount         uint64          `json:"stripe_count"`
	LargestStripeBytes  uint64          `json:"largest_stripe_bytes"`
	BlobGroupCount      uint64          `json:"blob_group_count"`
	IndexPartitionCount uint64          `json:"index_partition_count"`
	Repair              RepairStatus    `json:"repair"`
	Coding              CodingStatus    `json:"coding"`
	Settings            ClusterSettings `json:"settings"`
	// MapEpoch rises with each change of membership, placement or settings.
	MapEpoch uint64 `json:"map_epoch"`
	// LogTimeMs is the time for which the cluster has had a leader. It ignores wall clocks, and is not
	// before the commit of Version.
	LogTimeMs uint64 `json:"log_time_ms"`
	// VersionGaps has one element for the creation, and for each restore and forced recovery, oldest first.
	VersionGaps []VersionGap `json:"version_gaps,omitempty"`
}

// CodingStatus describes the space that bodies take. Inline bodies, of up to 32 KiB, are not counted, and deletes show within minutes.
type CodingStatus struct {
	// DelayMs is the age from which large bodies are erasure-coded, or 0 if that is off.
	DelayMs uint64 `json:"delay_ms"`
	// CodedBytes of the BodyBytes are erasure-coded. StoredBytes is the size of all their replicas and fragments on the running nodes.
	BodyBytes   uint64 `json:"body_bytes"`
	CodedBytes  uint64 `json:"coded_bytes"`
	StoredBytes uint64 `json:"stored_bytes"`
	// CodedGroupCount blob groups have fragment holders, and DecodingGroupCount of those are restoring their replicas.
	CodedGroupCount    uint64 `json:"coded_group_count"`
	DecodingGroupCount uint64 `json:"decoding_group_count"`
}

// RepairStatus says how much data lacks copies.
type RepairStatus struct {
	// A degraded shard or blob group has fewer usable copies than the target fault tolerance needs.
	DegradedShardCount     uint64 `json:"degraded_shard_count"`
	DegradedBlobGroupCount uint64 `json:"degraded_blob_group_count"`
	// An unavailable one is degraded, and has data that no running node can supply.
	UnavailableShardCount     uint64 `json:"unavailable_shard_count"`
	UnavailableBlobGroupCount uint64 `json:"unavailable_blob_group_count"`
	// MoveCount counts the shards and blob groups that are being copied, for any reason.
	MoveCount uint64 `json:"move_count"`
	// SurplusRangeCount counts the ranges that former replicas keep until their successors have copied the change journal.
	SurplusRangeCount uint64 `json:"surplus_range_count"`
	// RemainingBodyBytes estimates the bytes of bodies that these and the following moves have yet to copy.
	RemainingBodyBytes uint64 `json:"remaining_body_bytes"`
}

// NodeStatus describes one member. Its counters start with the node's process, and are at most one
// heartbeat old.
type NodeStatus struct {
	ID       uint64 `json:"id"`
	Endpoint string `json:"endpoint"`
	// Release is what `quire version` prints, or empty if the node has not reported to the leader.
	Release string `json:"release"`
	// State is "up", "down", "draining" or "drained".
	State string `json:"state"`
	// Roles holds any of "voter", "gateway", "shard", "blob" and "index".
	Roles          []string `json:"roles"`
	Host           string   `json:"host"`
	Zone           string   `json:"zone"`
	AppliedVersion Version  `json:"applied_version"`
	// These count the commits that the node's voter and its shard replica have yet to apply. Each is 0
	// without that role, and for a node that has not reported to the leader.
	VoterLagCommits   uint64 `json:"voter_lag_commits"`
	ReplicaLagCommits uint64 `json:"replica_lag_commits"`

	// SlowReason is set if the node is up and much slower than its peers. Traffic and leadership then avoid it.
	SlowReason string `json:"slow_reason"`
	// These describe about the last second, and are 0 if unknown: the shortest round trip to another voter,
	// the duration of a disk sync, the fraction of the time in which the process did not run, and its CPU
	// time as a fraction of its cores.
	RoundTripMs    float32 `json:"round_trip_ms"`
	SyncLatencyMs  float32 `json:"sync_latency_ms"`
	PausedFraction float32 `json:"paused_fraction"`
	CPUUtilization float32 `json:"cpu_utilization"`
	// These describe the file system of the data directory.
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`

	CPUSeconds     float64 `json:"cpu_seconds"`
	DiskWriteBytes uint64  `json:"disk_write_bytes"`
	// LogBytes counts the bytes of the Raft entries that the node has appended.
	LogBytes      uint64 `json:"log_bytes"`
	ResidentBytes uint64 `json:"resident_bytes"`
	// These count what the node holds or is copying.
	ShardCount          uint64 `json:"shard_count"`
	BlobGroupCount      uint64 `json:"blob_group_count"`
	IndexPartitionCount uint64 `json:"index_partition_count"`
}

// GetClusterStatus returns the leader's view of the cluster.
func (c *Client) GetClusterStatus(ctx context.Context) (*ClusterStatus, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetClusterStatus.Call, &quirev1.GetClusterStatusRequest{})
	if err != nil {
		return nil, err
	}
	status := &ClusterStatus{
		ClusterID:            response.ClusterId,
		Version:              response.Version,
		Leader:               response.Leader,
		ClusterVersion:       int(response.ClusterVersion),
		FaultTolerance:       int(response.FaultTolerance),
		Healthy:              response.Healthy,
		ToleratedFailures:    int(response.ToleratedFailures),
		Nodes:                make([]NodeStatus, len(response.Nodes)),
		Problems:             append([]string{}, response.Problems...),
		ShardCount:           response.ShardCount,
		StripeCount:          response.StripeCount,
		LargestStripeBytes:   response.LargestStripeBytes,
		BlobGroupCount:       response.BlobGroupCount,
		IndexPartitionCount:  response.IndexPartitionCount,
		TargetFaultTolerance: int(response.TargetFaultTolerance),
		Notices:              append([]string{}, response.Notices...),
		Settings:             convertSettings(response.Settings),
		MapEpoch:             response.MapEpoch,
		LogTimeMs:            response.LogTimeMs,
		VersionGaps:          convertVersionGaps(response.VersionGaps),
		Coding: CodingStatus{
			DelayMs: response.Coding.GetDelayMs(), BodyBytes: response.Coding.GetBodyBytes(), CodedBytes: response.Coding.GetCodedBytes(), StoredBytes: response.Coding.GetStoredBytes(),
			CodedGroupCount: response.Coding.GetCodedGroupCount(), DecodingGroupCount: response.Coding.GetDecodingGroupCount(),
		},
		Repair: RepairStatus{
			DegradedShardCount:        response.Repair.GetDegradedShardCount(),
			DegradedBlobGroupCount:    response.Repair.GetDegradedBlobGroupCount(),
			UnavailableShardCount:     response.Repair.GetUnavailableShardCount(),
			UnavailableBlobGroupCount: response.Repair.GetUnavailableBlobGroupCount(),
			MoveCount:                 response.Repair.GetMoveCount(),
			SurplusRangeCount:         response.Repair.GetSurplusRangeCount(),
			RemainingBodyBytes:        response.Repair.GetRemainingBodyBytes(),
		},
	}
	for index, node := range response.Nodes {
		status.Nodes[index] = NodeStatus{
			ID:                  node.Id,
			Endpoint:            node.Endpoint,
			Release:             node.Release,
			State:               node.State,
			Roles:               append([]string{}, node.Roles...),
			Host:                node.Host,
			Zone:                node.Zone,
			AppliedVersion:      node.AppliedVersion,
			VoterLagCommits:     node.VoterLagCommits,
			ReplicaLagCommits:   node.ReplicaLagCommits,
			SlowReason:          node.SlowReason,
			RoundTripMs:         node.RoundTripMs,
			SyncLatencyMs:       node.SyncLatencyMs,
			PausedFraction:      node.PausedFraction,
			CPUUtilization:      node.CpuUtilization,
			DiskFreeBytes:       node.DiskFreeBytes,
			DiskTotalBytes:      node.DiskTotalBytes,
			CPUSeconds:          node.CpuSeconds,
			DiskWriteBytes:      node.DiskWriteBytes,
			LogBytes:            node.LogBytes,
			ResidentBytes:       node.ResidentBytes,
			ShardCount:          node.ShardCount,
			BlobGroupCount:      node.BlobGroupCount,
			IndexPartitionCount: node.IndexPartitionCount,
		}
	}
	return status, nil
}

// InitOptions holds the settings of a new cluster. A zero field takes its default.
type InitOptions struct {
	// FaultTolerance is required above 9 nodes. The default is (node count - 1) / 2.
	FaultTolerance *int
	// ConflictWindow is the age up to which a snapshot can commit.
	ConflictWindow time.Duration
	// ReadWindow is the age up to which a snapshot without a pin can be read.
	ReadWindow time.Duration
	// OutcomeRetention applies to generated ids. Other ids and idempotency keys never expire.
	OutcomeRetention time.Duration
	JournalRetention time.Duration
	UploadLease      time.Duration
	// RepairDelay is how long a node may be down before its roles and data move to other nodes.
	RepairDelay time.Duration
	// A stripe of about MaxShardBytes, and an index partition above MaxIndexPartitionObjects, always split.
	MaxShardBytes, MaxIndexPartitionObjects uint64
	// CountFromOne gives the first commit version 2, for a disposable cluster. Otherwise the version first
	// jumps to a random range, so that the cluster refuses the versions of any that it replaces.
	CountFromOne bool
}

// InitResult describes a new cluster.
type InitResult struct {
	ClusterID      string `json:"cluster_id"`
	FaultTolerance int    `json:"fault_tolerance"`
}

// InitCluster makes a cluster of the nodes whose advertised addresses are config.Endpoints. They
// must be running on empty data directories.
func InitCluster(ctx context.Context, config Config, options InitOptions) (InitResult, error) {
	request, err := buildInitRequest(config.Endpoints, options)
	if err != nil {
		return InitResult{}, err
	}
	client, err := newClient(config)
	if err != nil {
		return InitResult{}, err
	}
	defer client.Close()
	// Every attempt goes to the first endpoint, because two coordinators would compete for the nodes.
	client.router = routing.NewRouter(client.pool, client.tasks, config.Endpoints[:1], client.timeout)
	response, err := sendRequest(ctx, client, &routing.Options{}, api.InitCluster.Call, request)
	if err != nil {
		return InitResult{}, err
	}
	return InitResult{ClusterID: response.ClusterId, FaultTolerance: int(response.FaultTolerance)}, nil
}

func buildInitRequest(endpoints []string, options InitOptions) (*quirev1.InitClusterRequest, error) {
	settings := &quirev1.ClusterSettings{MaxShardBytes: options.MaxShardBytes, MaxIndexPartitionObjects: options.MaxIndexPartitionObjects}
	request := &quirev1.InitClusterRequest{Endpoints: endpoints, Settings: settings, CountFromOne: options.CountFromOne}
	if faultTolerance := options.FaultTolerance; faultTolerance != nil {
		if *faultTolerance < 0 || *faultTolerance > math.MaxUint16 {
			return nil, newError(CodeInvalidArgument, "fault tolerance is %d; expected 0 to %d", *faultTolerance, math.MaxUint16)
		}
		request.FaultTolerance = new(uint32(*faultTolerance))
	}
	for _, setting := range []struct {
		name         string
		duration     time.Duration
		milliseconds *uint64
	}{
		{"conflict window", options.ConflictWindow, &settings.ConflictWindowMs},
		{"read window", options.ReadWindow, &settings.ReadWindowMs},
		{"outcome retention", options.OutcomeRetention, &settings.OutcomeRetentionMs},
		{"journal retention", options.JournalRetention, &settings.JournalRetentionMs},
		{"upload lease", options.UploadLease, &settings.UploadLeaseMs},
		{"repair delay", options.RepairDelay, &settings.RepairDelayMs},
	} {
		if setting.duration != 0 && setting.duration < time.Millisecond {
			return nil, newError(CodeInvalidArgument, "%s %v is below the minimum of 1ms", setting.name, setting.duration)
		}
		*setting.milliseconds = uint64(setting.duration.Milliseconds())
	}
	return request, nil
}
