package store

import "context"

// DeferringStore is a Store that keeps recent old versions only in memory. A checkpoint must write
// those that its floors need, so it writes none if its Finish is deferred until the floors pass it.
// The caller's replay of later commits rebuilds them after a crash.
type DeferringStore interface {
	Store
	// OpenCheckpoint is a Writer method that starts a checkpoint of metadata and all earlier writes.
	// The caller first completes WriteState of every open checkpoint. It finishes or cancels all of
	// them before BeginCheckpoint or Reset.
	OpenCheckpoint(metadata []byte) Checkpoint
	// GetUnwrittenBytes returns about the size of the old versions that are only in memory.
	GetUnwrittenBytes() int64
	// GetMemoryBytes returns the size of the latest and old versions that are in memory.
	GetMemoryBytes() int64
	// IsMemoryExhausted reports which writes must wait, because a full disk keeps the store far above its memory budgets.
	IsMemoryExhausted() (forPuts, forDeletes bool)
}

// Checkpoint is open until Finish or Cancel. The caller serializes the calls of all checkpoints of a
// store with OpenCheckpoint, BeginCheckpoint and Reset. Other writes may continue meanwhile.
type Checkpoint interface {
	// WriteState writes a small part of the latest versions, and more until minFraction of them are written.
	WriteState(ctx context.Context, minFraction float64) (isDone bool, err error)
	// GetUnwrittenBytes returns the size of the old versions that Finish would write now.
	GetUnwrittenBytes() int64
	// Finish writes the rest and makes the checkpoint durable. No earlier checkpoint may be open.
	Finish(ctx context.Context) error
	Cancel()
}
