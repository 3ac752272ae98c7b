package api

import (
	"context"
	"math"
)

// FreshHistorySnapshot is the history_snapshot of a read that applies every erasure and purge before it.
const FreshHistorySnapshot = math.MaxUint64

type historySnapshotKey struct{}

// WithHistorySnapshot returns a context in which the Go client's SnapshotAt, ReadAt and transactions with
// AtSnapshot ignore the erasures and purges after version while a pin keeps that version.
func WithHistorySnapshot(ctx context.Context, version uint64) context.Context {
	return context.WithValue(ctx, historySnapshotKey{}, version)
}

// GetHistorySnapshot returns the argument of WithHistorySnapshot, or FreshHistorySnapshot.
func GetHistorySnapshot(ctx context.Context) uint64 {
	if version, isSet := ctx.Value(historySnapshotKey{}).(uint64); isSet {
		return version
	}
	return FreshHistorySnapshot
}
