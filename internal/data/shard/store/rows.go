package store

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// RowPrefix is above every ordinary and hidden key, and starts the keys of rows. A row is an entry that the store
// derives from a write, and has the version of that write. It is never replaced, and its delete leaves no old version.
const RowPrefix = "\xfe\xff"

// RowEncoder derives rows. One goroutine uses it at a time.
type RowEncoder interface {
	// IsEnabled reports whether any write may have a row.
	IsEnabled() bool
	// AppendRow appends the key and then the value of the row for a mutation of commit, which replaces previous.
	// It appends nothing if the write has no row. The rows of one commit have the order of their mutations.
	AppendRow(buffer []byte, commit *object.Commit, mutation object.Mutation, previous object.Entry) (extended []byte, keyBytes int)
}

// RowStore is a Store whose Apply also writes the rows of Config.NewRowEncoder.
type RowStore interface {
	Store
	// DeleteRows is a Writer method that removes the rows with the ascending keys.
	DeleteRows(keys []string) error
	// ReplaceRows is a Writer method that gives exported rows new values.
	ReplaceRows(rows []object.Entry) error
	// RetireFiles makes the following checkpoints move the live data out of all existing files, and delete those. It
	// returns about the size of that data, and does not run concurrently with a checkpoint or Reset.
	RetireFiles() (liveBytes int64, err error)
	// HasSkippedWrites reports whether damage has delayed a write in keyRange, whose row is then missing.
	HasSkippedWrites(keyRange keyspace.Range) bool
}
