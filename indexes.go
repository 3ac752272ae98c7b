package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// IndexStatus describes the indexes.
type IndexStatus struct {
	// Version is the store's version.
	Version    Version                `json:"version"`
	Partitions []IndexPartitionStatus `json:"partitions"`
}

// IndexPartitionStatus describes the indexes of the keys in [Start, End).
type IndexPartitionStatus struct {
	ID    uint64 `json:"id"`
	Start string `json:"start"`
	// End is empty for the last partition.
	End string `json:"end"`
	// IsRangeHidden means that Start and End are empty because the caller lacks RightRead.
	IsRangeHidden bool `json:"is_range_hidden,omitempty"`
	// Builder and Standby are node ids. Standby is 0 if there is none.
	Builder uint64 `json:"builder"`
	Standby uint64 `json:"standby"`
	// State is "following", "loading", "comparing", "rebuilding", "waiting_for_memory", "out_of_memory", "failed" or "unreachable".
	State string `json:"state"`
	// Path serves path and prefix queries. Path and Text are nil while there is no generation.
	Path *GenerationStatus `json:"path"`
	Text *GenerationStatus `json:"text"`
	// PersistedVersion is the version of the generation on the builder's disk, and StandbyVersion
	// that of the standby's copy.
	PersistedVersion Version `json:"persisted_version"`
	StandbyVersion   Version `json:"standby_version"`
	ObjectCount      uint64  `json:"object_count"`
	MemoryBytes      uint64  `json:"memory_bytes"`
	DiskBytes        uint64  `json:"disk_bytes"`
	// TokenizedCount counts the bodies read since the builder started. A move or a copy inside the
	// partition adds none.
	TokenizedCount uint64 `json:"tokenized_count"`
	// LastRecovery is "journal", "standby", "comparison" or "rebuild".
	LastRecovery string `json:"last_recovery"`
	// Progress is set during a rebuild or a comparison.
	Progress *RebuildProgress `json:"progress,omitempty"`
}

// GenerationStatus describes a generation, which answers at the versions From through Through.
type GenerationStatus struct {
	Number  uint64  `json:"number"`
	From    Version `json:"from"`
	Through Version `json:"through"`
	// LagMs is how long the builder has known of the oldest commit that the generation lacks.
	LagMs uint64        `json:"lag_ms"`
	Stamp []SourceStamp `json:"stamp"`
}

// SourceStamp states how far a generation has read one shard's change journal, and on which node.
type SourceStamp struct {
	Shard   uint64  `json:"shard"`
	Node    uint64  `json:"node"`
	Through Version `json:"through"`
}

// RebuildProgress counts objects. TotalCount and RemainingMs are estimates. RemainingMs is 0 while it is unknown.
type RebuildProgress struct {
	DoneCount   uint64 `json:"done_count"`
	TotalCount  uint64 `json:"total_count"`
	RemainingMs uint64 `json:"remaining_ms"`
}

// GetIndexStatus returns the state of every index partition.
func (c *Client) GetIndexStatus(ctx context.Context) (*IndexStatus, error) {
	response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.GetIndexStatus.Call, &quirev1.GetIndexStatusRequest{})
	if err != nil {
		return nil, err
	}
	status := &IndexStatus{Version: response.Version, Partitions: make([]IndexPartitionStatus, len(response.Partitions))}
	for index, partition := range response.Partitions {
		converted := IndexPartitionStatus{
			ID: partition.Id, Start: string(partition.Range.GetStart()), Builder: partition.Builder, Standby: partition.Standby,
			State: partition.State, Path: convertGeneration(partition.Path), Text: convertGeneration(partition.Text),
			PersistedVersion: partition.PersistedVersion, StandbyVersion: partition.StandbyVersion, ObjectCount: partition.ObjectCount,
			MemoryBytes: partition.MemoryBytes, DiskBytes: partition.DiskBytes, TokenizedCount: partition.TokenizedCount,
			LastRecovery: partition.LastRecovery, IsRangeHidden: partition.Range == nil,
		}
		if index < len(response.Partitions)-1 {
			converted.End = string(partition.Range.GetEnd())
		}
		if progress := partition.Progress; progress != nil {
			converted.Progress = &RebuildProgress{DoneCount: progress.DoneCount, TotalCount: progress.TotalCount, RemainingMs: progress.RemainingMs}
		}
		status.Partitions[index] = converted
	}
	return status, nil
}

func convertGeneration(generation *quirev1.GenerationStatus) *GenerationStatus {
	if generation == nil {
		return nil
	}
	converted := &GenerationStatus{
		Number: generation.Number, From: generation.From, Through: generation.Through, LagMs: generation.LagMs,
		Stamp: make([]SourceStamp, len(generation.Stamp)),
	}
	for index, stamp := range generation.Stamp {
		converted.Stamp[index] = SourceStamp{Shard: stamp.Shard, Node: stamp.Node, Through: stamp.Through}
	}
	return converted
}

// DropIndexes deletes every generation. No object is affected. The indexes rebuild by themselves,
// and searches wait or fail with ErrIndexUnavailable meanwhile.
func (c *Client) DropIndexes(ctx context.Context) error {
	_, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.DropIndexes.Call, &quirev1.DropIndexesRequest{})
	return err
}

// RebuildIndexes starts to build new generations from a snapshot. The old ones answer until then.
func (c *Client) RebuildIndexes(ctx context.Context) error {
	_, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.RebuildIndexes.Call, &quirev1.RebuildIndexesRequest{})
	return err
}
