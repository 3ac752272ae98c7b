package quirebackend

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	// A status call visits every builder and stripe.
	minPollInterval          = 200 * time.Millisecond
	pollIntervalPerPartition = 5 * time.Millisecond
	// partitionQuietDuration exceeds the time from the end of a load to the controller's first change of
	// the index partitions: up to 4 s in which reports still show growth, a heartbeat and a pass.
	partitionQuietDuration = 6 * time.Second
)

// Search implements workload.Searcher.
func (b *Backend) Search(ctx context.Context, search workload.Search) (workload.SearchAnswer, error) {
	query := quire.MatchText(search.Pattern)
	switch search.Kind {
	case workload.SearchPath:
		query = quire.MatchPath(search.Pattern)
	case workload.SearchPrefix:
		query = quire.MatchPrefix(search.Pattern)
	}
	options := []quire.SearchOption{quire.InScope(search.Scope), quire.WithMinVersion(search.MinVersion), quire.WithPageSize(search.Limit)}
	if search.WithSnippets {
		options = append(options, quire.WithSnippets())
	}
	result, err := b.client.Search(ctx, query, options...)
	if err != nil {
		return workload.SearchAnswer{}, err
	}
	answer := workload.SearchAnswer{Version: result.Version, Total: result.Total}
	for _, hit := range result.Hits {
		answer.Keys = append(answer.Keys, hit.Key)
	}
	return answer, nil
}

// WaitForIndexes implements workload.Searcher. It does not wait for a partition whose builder is
// unreachable, so that a run can measure a cluster with a node down.
func (b *Backend) WaitForIndexes(ctx context.Context) error {
	version, err := b.GetVersion(ctx)
	if err != nil {
		return err
	}
	isBehind := func(partition quire.IndexPartitionStatus) bool {
		return partition.State != "unreachable" &&
			(partition.Path == nil || partition.Text == nil || min(partition.Path.Through, partition.Text.Through) < version)
	}
	for {
		status, err := b.client.GetIndexStatus(ctx)
		if err != nil || !slices.ContainsFunc(status.Partitions, isBehind) {
			return err
		}
		lifetime.Sleep(ctx, getPollInterval(status.Partitions))
	}
}

// ListIndexPartitions implements workload.PartitionSource.
func (b *Backend) ListIndexPartitions(ctx context.Context) ([]workload.PartitionStatus, error) {
	status, err := b.client.GetIndexStatus(ctx)
	if err != nil {
		return nil, err
	}
	partitions := make([]workload.PartitionStatus, len(status.Partitions))
	for index, partition := range status.Partitions {
		partitions[index] = workload.PartitionStatus{ID: partition.ID, TextLag: workload.InfiniteLatency}
		if partition.Path != nil && partition.Text != nil {
			partitions[index].IndexedVersion = min(partition.Path.Through, partition.Text.Through)
			partitions[index].TextLag = workload.Milliseconds(partition.Text.LagMs)
		}
	}
	return partitions, nil
}

func getPollInterval(partitions []quire.IndexPartitionStatus) time.Duration {
	return max(minPollInterval, time.Duration(len(partitions))*pollIntervalPerPartition)
}

// WaitForRebalancing implements workload.Rebalancer. It returns when every reachable index partition
// has been following on the same builder, and no shard has moved, for partitionQuietDuration.
func (b *Backend) WaitForRebalancing(ctx context.Context) error {
	isUnchanged := func(previous, current quire.IndexPartitionStatus) bool {
		return previous.ID == current.ID && previous.Builder == current.Builder && (current.State == "following" || current.State == "unreachable")
	}
	var previous []quire.IndexPartitionStatus
	for changedAt := time.Now(); time.Since(changedAt) < partitionQuietDuration; lifetime.Sleep(ctx, getPollInterval(previous)) {
		status, err := b.client.GetIndexStatus(ctx)
		if err != nil {
			return err
		}
		cluster, err := b.client.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		if cluster.Repair.MoveCount+cluster.Repair.SurplusRangeCount > 0 || !slices.EqualFunc(previous, status.Partitions, isUnchanged) {
			changedAt = time.Now()
		}
		previous = status.Partitions
	}
	return nil
}
