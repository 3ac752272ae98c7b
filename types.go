package quire

import (
	"crypto/sha256"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Version is a position in the commit order. Each committed transaction gets the next one.
type Version = uint64

// Limits of keys, objects and transactions.
const (
	MaxKeyBytes    = keyspace.MaxKeyBytes
	MaxObjectBytes = keyspace.MaxObjectBytes
	// MaxWriteCount is the number of keys that one transaction can write. A move writes two.
	MaxWriteCount = keyspace.MaxWriteCount
	// MaxMetadataBytes is the total size of the names and values of one object's metadata.
	MaxMetadataBytes = keyspace.MaxMetadataBytes
)

// Range is the half-open interval [Start, End) of keys, in byte order.
type Range struct {
	Start, End string
}

// ObjectInfo describes an object.
type ObjectInfo struct {
	Key    string
	Size   int64
	SHA256 [sha256.Size]byte
	// Version is the commit that last wrote Key, or 0 for a transaction's own write.
	Version     Version
	ContentType string
	Metadata    map[string]string
	// WriteTime is when a node received the put, in UTC by that node's clock, or zero for a
	// transaction's own put. WithWriteTime replaces it, and moves and copies keep it. Only Version
	// orders writes.
	WriteTime time.Time
	// ChangeTime is when a node received the put, move or copy that last wrote Key, in UTC by that
	// node's clock, or zero for a transaction's own write. Only a restore states it.
	ChangeTime time.Time
	// IsTypeDeclared reports that a caller stated ContentType. It is false for an object of release 0.2.0
	// or earlier, and may be for a transaction's own write.
	IsTypeDeclared bool
}

// Object is an object with its whole body.
type Object struct {
	ObjectInfo
	Body []byte
}

// Listing is the result of List, in key order.
type Listing struct {
	// Version is the snapshot that was read.
	Version Version
	Entries []ObjectInfo
	// Prefixes holds the child prefixes, each ending with "/". It is empty for a Recursive listing.
	Prefixes []string
	// NextStart is set if WithLimit ended the listing. Pass it to StartingAt for the remainder,
	// which may be empty.
	NextStart string
}

// ListItem is an object, or a child prefix of which only Key is set.
type ListItem struct {
	ObjectInfo
	IsPrefix bool
}

// Reads names the reads of one call of Read.
type Reads struct {
	// Gets holds the keys to read with their bodies, and Stats those to read without.
	Gets, Stats []string
	// Lists holds the prefixes to list, as List does without options.
	Lists []string
}

// ReadResults holds the results of Read, in the order of Reads. An absent key gives nil.
type ReadResults struct {
	// Version is the snapshot that was read.
	Version Version
	Gets    []*Object
	Stats   []*ObjectInfo
	Lists   []*Listing
}

// Result describes a committed transaction.
type Result struct {
	// ID is empty for a read-only transaction that was not logged.
	ID string
	// Version is the commit version, or Snapshot for a read-only transaction that was not logged.
	Version Version
	// Snapshot is the version that the transaction read, or 0 if an earlier call with the same
	// idempotency key committed it.
	Snapshot Version
	// Attempts is the number of times that this call ran the transaction.
	Attempts int
	// Trace is nil without WithTrace.
	Trace *Trace
}
