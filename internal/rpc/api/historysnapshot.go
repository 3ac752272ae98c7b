package api

import (
	"context"
	"math"
)

// FreshHistorySnapshot is the history_snapshot of a read that applies every erasure and purge before it.
const FreshHistorySnapshot = math.MaxUint64

type historySnapshotKey struct{}

// WithHistorySnapshot returns a context in which the Go client's SnapshotAt, ReadAt and transactions with
// AtSnapshot ignore the erasures after version while a pin keeps that version.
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

type readTicketKey struct{}

// WithReadTicket returns a context in which the Go client's reads at a stated version begin with ticket as their read_ticket.
func WithReadTicket(ctx context.Context, ticket []byte) context.Context {
	return context.WithValue(ctx, readTicketKey{}, ticket)
}

// GetReadTicket returns the argument of WithReadTicket, or nil.
func GetReadTicket(ctx context.Context) []byte {
	ticket, _ := ctx.Value(readTicketKey{}).([]byte)
	return ticket
}
