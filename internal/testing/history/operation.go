package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"
)

// Header states the conditions under which a history was recorded.
type Header struct {
	FormatVersion int `json:"quire_history_format"`
	// Prefix contains every key of the history. No other client writes under it.
	Prefix string `json:"prefix"`
	// StartVersion precedes every operation. No key under Prefix exists at it.
	StartVersion uint64 `json:"start_version"`
	// IsExclusive means that no other client commits, so every later version is in the history.
	IsExclusive bool `json:"is_exclusive"`
	// SnapshotWindow is the shorter of the cluster's conflict and read windows, or 0 if unknown.
	SnapshotWindow time.Duration `json:"snapshot_window_ns"`
	// OutcomeRetention is a lower bound on the cluster's outcome retention.
	OutcomeRetention time.Duration `json:"outcome_retention_ns"`
	// JournalRetention is the cluster's journal retention, or 0 if unknown.
	JournalRetention time.Duration `json:"journal_retention_ns"`
	// IsRetained means that a retention keeps every version of Prefix from StartVersion on.
	IsRetained bool `json:"is_retained,omitempty"`
	// IgnoresWitnessOverwrites means that only a deletion of a child prefix's first key may abort a listing, as from cluster version 7 on.
	IgnoresWitnessOverwrites bool `json:"ignores_witness_overwrites,omitempty"`
}

// Kind is the type of an Operation.
type Kind string

// The kinds of operations.
const (
	// KindRead has Reads. Without any, it only takes or opens a snapshot.
	KindRead Kind = "read"
	// KindFinalRead lists Header.Prefix and reads every body. At least one includes the last commit.
	KindFinalRead Kind = "final_read"
	// KindUpload stores a body for a later commit.
	KindUpload Kind = "upload"
	// KindCommit has ID, Dependencies and Writes.
	KindCommit Kind = "commit"
	// KindRollback spans a call of Transact that returned an error of its function, not_found or
	// already_exists. It has the Snapshot, Dependencies and Writes of the last attempt.
	KindRollback Kind = "rollback"
	// KindLookup and KindResolve have ID.
	KindLookup  Kind = "lookup"
	KindResolve Kind = "resolve"
	// KindSearch has Search, and KindWatch has Watch.
	KindSearch Kind = "search"
	KindWatch  Kind = "watch"
	// KindVersions and KindChanges have Past.
	KindVersions Kind = "versions"
	KindChanges  Kind = "changes"
	// KindEvent has only a Message, such as the description of a fault. It is not checked.
	KindEvent Kind = "event"
)

// The values of Operation.Error that the checker distinguishes. All but ErrorRetried are error
// codes of the public API.
const (
	ErrorNotFound         = "not_found"
	ErrorAlreadyExists    = "already_exists"
	ErrorInvalidArgument  = "invalid_argument"
	ErrorSnapshotTooOld   = "snapshot_too_old"
	ErrorUploadExpired    = "upload_expired"
	ErrorUnavailable      = "unavailable"
	ErrorOverloaded       = "overloaded"
	ErrorNoSpace          = "no_space"
	ErrorIndexUnavailable = "index_unavailable"
	ErrorJournalTruncated = "journal_truncated"
	ErrorIDReused         = "id_reused"
	ErrorOutcomeUnknown   = "outcome_unknown"
	ErrorOutcomeExpired   = "outcome_expired"
	// ErrorRetried marks an attempt that Transact followed with another, without showing the reply.
	// The attempt was aborted or refused.
	ErrorRetried = "retried"
)

// The values of Outcome.Reason that the checker distinguishes.
const (
	ReasonConflict       = "conflict"
	ReasonSnapshotTooOld = "snapshot_too_old"
	ReasonResolved       = "resolved"
)

// Operation is one request and its reply.
type Operation struct {
	Kind   Kind   `json:"kind"`
	Client string `json:"client,omitempty"`
	// Start precedes the request and End follows the reply. Both come from Writer.GetTime.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// Snapshot is the version that was read. It is 0 if the server chose one and did not report it.
	Snapshot uint64 `json:"snapshot,omitempty"`
	// IsFresh means that the server chose Snapshot after Start.
	IsFresh bool    `json:"is_fresh,omitempty"`
	Reads   []Read  `json:"reads,omitempty"`
	Search  *Search `json:"search,omitempty"`
	Watch   *Watch  `json:"watch,omitempty"`
	Past    *Past   `json:"past,omitempty"`
	// ActionVersions, in a final read, are the commits in which the cluster recorded administrative calls.
	ActionVersions []uint64 `json:"action_versions,omitempty"`
	// VersionGaps, in an event, are those that the preceding fault has caused, oldest first.
	VersionGaps []VersionGap `json:"version_gaps,omitempty"`

	ID             string `json:"id,omitempty"`
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	// Dependencies holds the reads of a commit. The checker derives their ranges from its model.
	Dependencies []Query `json:"dependencies,omitempty"`
	Writes       []Write `json:"writes,omitempty"`
	// Outcome is the decision of ID, if the reply had one. An abort has no Error.
	Outcome     *Outcome `json:"outcome,omitempty"`
	ConflictKey string   `json:"conflict_key,omitempty"`

	Error   string `json:"error,omitempty"`
	Message string `json:"message,omitempty"`

	// line is the operation's line number in its file.
	line int
}

// IsCommitted reports whether the reply stated that the transaction id is committed.
func (o *Operation) IsCommitted() bool { return o.Outcome != nil && o.Outcome.Version != 0 }

// getObservedVersion returns the newest version that the reply proves to exist, or 0.
func (o *Operation) getObservedVersion() uint64 {
	switch {
	case o.IsCommitted():
		return o.Outcome.Version
	case o.Kind == KindSearch && len(o.Search.Pages) > 0:
		return o.Search.Pages[0].Version
	case o.Kind == KindWatch && len(o.Watch.Events) > 0:
		return o.getWatchPosition()
	case o.Error == "" && (o.IsFresh || o.Kind == KindRead || o.Kind == KindFinalRead):
		return o.Snapshot
	default:
		return 0
	}
}

// Outcome is the decision of a transaction id: a commit version, or the reason of an abort.
type Outcome struct {
	Version uint64 `json:"version,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

func (o Outcome) String() string {
	if o.Version != 0 {
		return fmt.Sprintf("committed at version %d", o.Version)
	}
	return "aborted (" + o.Reason + ")"
}

// Query is a get or a listing.
type Query struct {
	// Key is the key of a get, or the prefix of a listing.
	Key      string `json:"key"`
	WithBody bool   `json:"with_body,omitempty"`

	IsListing   bool   `json:"is_listing,omitempty"`
	IsRecursive bool   `json:"is_recursive,omitempty"`
	StartKey    string `json:"start_key,omitempty"`
	Limit       int    `json:"limit,omitempty"`
}

func (q Query) String() string {
	if !q.IsListing {
		return fmt.Sprintf("get of %q", q.Key)
	}
	return fmt.Sprintf("listing of %q (recursive %t, start %q, limit %d)", q.Key, q.IsRecursive, q.StartKey, q.Limit)
}

// Read is a Query and its answer. The get of an absent key has no Objects.
type Read struct {
	Query
	Objects   []Object `json:"objects,omitempty"`
	Prefixes  []string `json:"prefixes,omitempty"`
	NextStart string   `json:"next_start,omitempty"`
	// BodyHash is the hash of the bytes that a get with a body received.
	BodyHash string `json:"body_hash,omitempty"`
}

// Content is what a put stores and what a move or a copy preserves.
type Content struct {
	Size int64  `json:"size,omitempty"`
	Hash string `json:"hash,omitempty"`
	// Tag is the value of the object's one metadata entry.
	Tag string `json:"tag,omitempty"`
	// IsText means that the content type starts with "text/".
	IsText bool `json:"is_text,omitempty"`
}

// FormatHash returns the form in which a history holds a SHA-256: its first 8 bytes in hexadecimal.
func FormatHash(digest [sha256.Size]byte) string { return hex.EncodeToString(digest[:8]) }

// Object is a key with its content and the version that wrote it.
type Object struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	Content
}

func (o Object) String() string {
	return fmt.Sprintf("%q (version %d, size %d, hash %s, tag %q, text %t)", o.Key, o.Version, o.Size, o.Hash, o.Tag, o.IsText)
}

// WriteKind is the type of a Write.
type WriteKind string

// The kinds of writes.
const (
	WritePut    WriteKind = "put"
	WriteDelete WriteKind = "delete"
	WriteMove   WriteKind = "move"
	WriteCopy   WriteKind = "copy"
)

// Write is one write of a commit request.
type Write struct {
	Kind WriteKind `json:"kind"`
	// Key is the source of a move or a copy. With IsRecursive, Key and Destination are prefixes.
	Key         string `json:"key"`
	Destination string `json:"destination,omitempty"`
	IsRecursive bool   `json:"is_recursive,omitempty"`
	IsOverwrite bool   `json:"is_overwrite,omitempty"`
	Content
	// ContentType is the declared type of a put.
	ContentType string `json:"content_type,omitempty"`
	// Terms holds the terms of the body of a text put, separated by spaces.
	Terms string `json:"terms,omitempty"`
}
