package quire

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ClusterStatus is the leader's view of the cluster.
type ClusterStatus struct {
	ClusterID string  `json:"cluster_id"`
	Version   Version `json:"version"`
	// Leader is a node id.
	Leader         uint64 `json:"leader"`
	FaultTolerance int    `json:"fault_tolerance"`
	// Healthy is true if every node is up and all data has full redundancy.
	Healthy bool `json:"healthy"`
	// ToleratedFailures is the number of nodes that can be destroyed now without the loss of data or
	// service. It is negative if some data is unavailable.
	ToleratedFailures int          `json:"tolerated_failures"`
	Nodes             []NodeStatus `json:"nodes"`
	// Problems holds one sentence for each reason that Healthy is false.
	Problems       []string `json:"problems"`
	ShardCount     uint64   `json:"shard_count"`
	BlobGroupCount uint64   `json:"blob_group_count"`
}

// NodeStatus describes one member. Its counters start with the node's process, and are at most one
// heartbeat old.
type NodeStatus struct {
	ID       uint64 `json:"id"`
	Endpoint string `json:"endpoint"`
	// State is "up", "down" or "draining".
	State string `json:"state"`
	// Roles holds any of "voter", "gateway", "shard", "blob" and "index".
	Roles          []string `json:"roles"`
	Host           string   `json:"host"`
	Zone           string   `json:"zone"`
	AppliedVersion Version  `json:"applied_version"`
	CPUSeconds     float64  `json:"cpu_seconds"`
	DiskWriteBytes uint64   `json:"disk_write_bytes"`
	// LogBytes counts the bytes of the Raft entries that the node has appended.
	LogBytes      uint64 `json:"log_bytes"`
	ResidentBytes uint64 `json:"resident_bytes"`
}

// GetClusterStatus returns the leader's view of the cluster.
func (c *Client) GetClusterStatus(ctx context.Context) (*ClusterStatus, error) {
	response, err := invoke(ctx, c, &callOptions{}, api.GetClusterStatus.Call, &quirev1.GetClusterStatusRequest{})
	if err != nil {
		return nil, err
	}
	status := &ClusterStatus{
		ClusterID:         response.ClusterId,
		Version:           response.Version,
		Leader:            response.Leader,
		FaultTolerance:    int(response.FaultTolerance),
		Healthy:           response.Healthy,
		ToleratedFailures: int(response.ToleratedFailures),
		Nodes:             make([]NodeStatus, len(response.Nodes)),
		Problems:          append([]string{}, response.Problems...),
		ShardCount:        response.ShardCount,
		BlobGroupCount:    response.BlobGroupCount,
	}
	for index, node := range response.Nodes {
		status.Nodes[index] = NodeStatus{
			ID:             node.Id,
			Endpoint:       node.Endpoint,
			State:          node.State,
			Roles:          append([]string{}, node.Roles...),
			Host:           node.Host,
			Zone:           node.Zone,
			AppliedVersion: node.AppliedVersion,
			CPUSeconds:     node.CpuSeconds,
			DiskWriteBytes: node.DiskWriteBytes,
			LogBytes:       node.LogBytes,
			ResidentBytes:  node.ResidentBytes,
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
	ReadWindow       time.Duration
	OutcomeRetention time.Duration
	JournalRetention time.Duration
	UploadLease      time.Duration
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
	client.gateways = newGatewaySet(client.pool, config.Endpoints[:1])
	response, err := invoke(ctx, client, &callOptions{}, api.InitCluster.Call, request)
	if err != nil {
		return InitResult{}, err
	}
	return InitResult{ClusterID: response.ClusterId, FaultTolerance: int(response.FaultTolerance)}, nil
}

func buildInitRequest(endpoints []string, options InitOptions) (*quirev1.InitClusterRequest, error) {
	settings := &quirev1.ClusterSettings{}
	request := &quirev1.InitClusterRequest{Endpoints: endpoints, Settings: settings}
	if faultTolerance := options.FaultTolerance; faultTolerance != nil {
		if *faultTolerance < 0 || *faultTolerance > len(endpoints) {
			return nil, newError(CodeInvalidArgument, "fault tolerance %d is impossible with %d nodes", *faultTolerance, len(endpoints))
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
	} {
		if setting.duration != 0 && setting.duration < time.Millisecond {
			return nil, newError(CodeInvalidArgument, "%s %v is below the minimum of 1ms", setting.name, setting.duration)
		}
		*setting.milliseconds = uint64(setting.duration.Milliseconds())
	}
	return request, nil
}
