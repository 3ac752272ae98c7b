package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
)

// Errors that a Backend returns, matched with errors.Is.
var (
	// ErrNotFound reports an absent key.
	ErrNotFound = errors.New("key not found")
	// ErrConflict reports the abort of a FolderTransaction that has a Snapshot.
	ErrConflict = errors.New("transaction aborted by a conflict")
)

// Backend is a store under test. It is safe for concurrent use. A write that returns an error
// had no effect, unless the error is an *UnknownOutcomeError.
type Backend interface {
	// Get returns the body of key, or ErrNotFound.
	Get(ctx context.Context, key string) ([]byte, error)
	// Stat reads the metadata of key, or returns ErrNotFound.
	Stat(ctx context.Context, key string) error
	// List appends the objects directly under prefix to entries.
	List(ctx context.Context, prefix string, entries []Entry) ([]Entry, error)
	// Write applies writes atomically and returns the commit version.
	Write(ctx context.Context, writes []Write) (uint64, error)
	// TransactFolder runs transaction, retrying on a conflict, and returns the commit version.
	TransactFolder(ctx context.Context, transaction *FolderTransaction) (uint64, error)
	// OpenSnapshot returns a snapshot that includes every acknowledged commit.
	OpenSnapshot(ctx context.Context) (Snapshot, error)
}

// Snapshot reads one version of the store. It is safe for concurrent use.
type Snapshot interface {
	// ReadFolders returns the contents of each folder in prefixes, in the same order.
	ReadFolders(ctx context.Context, prefixes []string) ([]FolderContents, error)
	// VisitKeys calls visit for every key under prefix.
	VisitKeys(ctx context.Context, prefix string, visit func(key string)) error
	Close()
}

// Entry is one object of a listing.
type Entry struct {
	Key string
	// Checksum is GetChecksum of the body.
	Checksum uint64
}

// GetChecksum returns the first 8 bytes of the SHA-256 of body.
func GetChecksum(body []byte) uint64 { return TruncateSHA256(sha256.Sum256(body)) }

// TruncateSHA256 returns the Entry.Checksum of a body whose SHA-256 is sum.
func TruncateSHA256(sum [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(sum[:]) }

// FolderContents is a folder at one version.
type FolderContents struct {
	// Entries are the objects directly in the folder, with or without the manifest.
	Entries []Entry
	// Manifest is the body of the folder's ManifestName, or nil if that is absent.
	Manifest []byte
}

// Write is a put, or a delete if IsDelete is set.
type Write struct {
	Key      string
	Body     []byte
	IsDelete bool
	// IsManifest marks a key that folder transactions will read and rewrite.
	IsManifest bool
}

// FolderTransaction describes one folder transaction. In each attempt the backend reads the
// folder Source at a fresh snapshot, calls BuildPlan and commits the plan.
type FolderTransaction struct {
	// Source and Destination are folder prefixes. Destination is not read.
	Source, Destination string
	// BuildPlan's error ends the transaction without a commit, and is returned.
	BuildPlan func(FolderContents) (Plan, error)
	// EntryBuffer is spare capacity for FolderContents.Entries, which the backend may replace.
	EntryBuffer []Entry
	// Snapshot, if not 0, is a version from VersionSource. The backend makes exactly one
	// attempt, at that version.
	Snapshot uint64
	// Attachment, if not nil, comes from Uploader and is put at AttachmentKey in the same commit.
	Attachment    *Attachment
	AttachmentKey string
	// IsTraced asks the backend to set Stages, if it can, also after a failure.
	IsTraced bool
	Stages   []TracedStage
}

// Plan is the writes of one attempt.
type Plan struct {
	// Moves have absent destinations.
	Moves []Move
	// Manifest is the new body of the source folder's ManifestName.
	Manifest []byte
}

// Move renames the key From to To.
type Move struct{ From, To string }

// UnknownOutcomeError reports a write that may or may not have committed.
type UnknownOutcomeError struct {
	Cause error
	// Resolve returns the final outcome; afterwards an uncommitted write can never commit.
	Resolve func(ctx context.Context) (isCommitted bool, err error)
}

func (e *UnknownOutcomeError) Error() string { return "outcome unknown: " + e.Cause.Error() }

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// Uploader is the optional interface of a Backend that the large-bodies scenario needs.
type Uploader interface {
	Upload(ctx context.Context, body io.Reader) (*Attachment, error)
}

// Attachment is an uploaded body that no key references yet.
type Attachment struct {
	Checksum uint64
	// Handle belongs to the backend.
	Handle  any
	Release func()
}

// VersionSource is the optional interface of a Backend that the old-snapshots scenario needs.
type VersionSource interface {
	// GetVersion returns the version of a fresh snapshot.
	GetVersion(ctx context.Context) (uint64, error)
}

// Searcher is the optional interface of a Backend with indexes. Without it, the peak mix has no
// searches and the index lag is not measured.
type Searcher interface {
	// Search returns the first page of an answer. It waits until search.MinVersion is covered.
	Search(ctx context.Context, search Search) (SearchAnswer, error)
	// WaitForIndexes returns once the indexes cover every commit acknowledged before the call.
	WaitForIndexes(ctx context.Context) error
}

// Rebalancer is the optional interface of a Backend that redistributes its indexes after a load.
type Rebalancer interface {
	// WaitForRebalancing returns once the placement of the indexes has stopped changing.
	WaitForRebalancing(ctx context.Context) error
}

// PartitionSource is the optional interface of a Backend whose indexes have partitions.
type PartitionSource interface {
	VersionSource
	ListIndexPartitions(ctx context.Context) ([]PartitionStatus, error)
}

// PartitionStatus describes one index partition. One without a generation has IndexedVersion 0 and an infinite TextLag.
type PartitionStatus struct {
	ID             uint64
	IndexedVersion uint64
	TextLag        Milliseconds
}

// ErrorClassifier is the optional interface of a Backend whose errors have codes.
type ErrorClassifier interface {
	// GetErrorCode returns "" for an error without one.
	GetErrorCode(err error) string
}

// SearchKind is the meaning of Search.Pattern.
type SearchKind int

// The kinds of searches: a glob, a key prefix and a full-text query.
const (
	SearchPath SearchKind = iota
	SearchPrefix
	SearchText
)

// Search is one query.
type Search struct {
	Kind    SearchKind
	Pattern string
	// Scope is a key prefix that restricts a path or text search.
	Scope        string
	MinVersion   uint64
	Limit        int
	WithSnippets bool
}

// SearchAnswer is the first page of an answer. Total counts the hits of all pages.
type SearchAnswer struct {
	Version uint64
	Total   int64
	Keys    []string
}

// StatusSource is the optional interface of a Backend that reports server costs and lag.
type StatusSource interface {
	GetStatus(ctx context.Context) (ServerStatus, error)
}

// AddressSource is the optional interface of a Backend whose round trip can be measured.
type AddressSource interface {
	// ListServerAddresses returns the TCP addresses of the servers, as HOST:PORT.
	ListServerAddresses(ctx context.Context) ([]string, error)
}

// CounterProvider is the optional interface of a Backend whose processes count their work.
type CounterProvider interface {
	// ListCounterSources returns one source for each server.
	ListCounterSources(ctx context.Context) ([]CounterSource, error)
	// ReadClientCounters returns the counters of this process in a new map.
	ReadClientCounters() map[CounterID]float64
}

// ServerStatus is one sample of the servers' counters.
type ServerStatus struct {
	// Version increases by 1 with each commit.
	Version uint64
	// Leader is the id of a node, or 0.
	Leader uint64
	// Nodes omits the nodes that are down.
	Nodes []NodeStatus
}

// NodeStatus holds the counters of one node since its process started.
type NodeStatus struct {
	ID uint64
	// AppliedVersion is 0 for a node that applies no commits.
	AppliedVersion uint64
	CPUSeconds     float64
	DiskBytes      uint64
	LogBytes       uint64
}
