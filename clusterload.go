package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ClusterLoad estimates the requests of the last WindowMs from a sample.
type ClusterLoad struct {
	WindowMs uint32 `json:"window_ms"`
	// Tenants and Folders hold the ten busiest top-level prefixes and folders: first those whose requests took
	// at least WindowMs in total, by that time, and then the others by request count. A request counts under its first key.
	Tenants []PrefixLoad `json:"tenants"`
	Folders []PrefixLoad `json:"folders"`
	// Nodes is indexed by the id of the node that received the requests.
	Nodes map[uint64]RequestLoad `json:"nodes"`
}

// PrefixLoad is the load of one tenant or folder.
type PrefixLoad struct {
	Prefix string `json:"prefix"`
	// IsHidden means that the caller may not read the prefix. Prefix is then empty.
	IsHidden bool `json:"is_hidden"`
	RequestLoad
}

// RequestLoad describes a set of requests.
type RequestLoad struct {
	// CommitsPerSecond includes the commits that abort, and ReadsPerSecond includes searches.
	CommitsPerSecond float32 `json:"commits_per_second"`
	ReadsPerSecond   float32 `json:"reads_per_second"`
	// FailuresPerSecond counts those of them that the cluster could not serve.
	FailuresPerSecond float32 `json:"failures_per_second"`
	MeanLatencyMs     float32 `json:"mean_latency_ms"`
	// MeanTurnWaitMs is how long a transaction waits behind others on the same folder.
	MeanTurnWaitMs float32 `json:"mean_turn_wait_ms"`
}

// GetClusterLoad returns the recent load by tenant, folder and node. It needs one voter, and no leader.
func (c *Client) GetClusterLoad(ctx context.Context) (*ClusterLoad, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetStatistics.Call, &quirev1.GetStatisticsRequest{})
	if err != nil {
		return nil, err
	}
	load := &ClusterLoad{
		WindowMs: response.LoadWindowMs, Tenants: convertPrefixLoads(response.Tenants), Folders: convertPrefixLoads(response.Folders),
		Nodes: make(map[uint64]RequestLoad, len(response.Nodes)),
	}
	for _, node := range response.Nodes {
		load.Nodes[node.NodeId] = convertRequestLoad(node.Load)
	}
	return load, nil
}

func convertPrefixLoads(entries []*quirev1.PrefixLoad) []PrefixLoad {
	loads := make([]PrefixLoad, len(entries))
	for index, entry := range entries {
		loads[index] = PrefixLoad{Prefix: entry.GetPrefix(), IsHidden: entry.Prefix == nil, RequestLoad: convertRequestLoad(entry.Load)}
	}
	return loads
}

func convertRequestLoad(load *quirev1.RequestLoad) RequestLoad {
	return RequestLoad{
		CommitsPerSecond: load.GetCommitsPerSecond(), ReadsPerSecond: load.GetReadsPerSecond(), FailuresPerSecond: load.GetFailuresPerSecond(),
		MeanLatencyMs: load.GetMeanLatencyMs(), MeanTurnWaitMs: load.GetMeanTurnWaitMs(),
	}
}
