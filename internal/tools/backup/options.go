package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const (
	// DefaultWorkerCount applies if Options.WorkerCount is 0.
	DefaultWorkerCount = 32
	maxWorkerCount     = 256
)

// These errors are returned before anything is written, unless ErrUnfinished is wrapped too.
var (
	ErrNotBackup          = errcode.New(errcode.InvalidArgument, "not a backup directory")
	ErrIncomplete         = errcode.New(errcode.InvalidArgument, "the backup is incomplete")
	ErrDamaged            = errcode.New(errcode.ChecksumMismatch, "the backup is damaged")
	ErrBackupExists       = errcode.New(errcode.AlreadyExists, "a complete backup exists")
	ErrOtherCluster       = errcode.New(errcode.InvalidArgument, "the backup belongs to another cluster or history")
	ErrVersionNotRetained = errcode.New(errcode.NotFound, "the backup has no version")
	ErrRestoreInProgress  = errcode.New(errcode.InvalidArgument, "the cluster has an unfinished restore")
	ErrClusterNotEmpty    = errcode.New(errcode.AlreadyExists, "the cluster is not empty")
	ErrPrefixNotEmpty     = errcode.New(errcode.AlreadyExists, "the destination prefix is not empty")
	ErrNoObjects          = errcode.New(errcode.NotFound, "the backup has no object")
	ErrAlreadyRestored    = errcode.New(errcode.AlreadyExists, "this restore has already finished")
	ErrPartialState       = errcode.New(errcode.InvalidArgument, "the backup has only a part of a prefix")
	ErrErasureNotAllowed  = errcode.New(errcode.PreconditionFailed, "a whole restore erases the cluster's retentions, retained history and quotas")
)

// ErrUnfinished is wrapped by the error of a backup or restore that may have had an effect. The
// same call resumes it.
var ErrUnfinished = errors.New("stopped before the end")

// ErrStillFenced is wrapped by the error of a whole restore that has begun its fence, and written nothing.
var ErrStillFenced = errors.New("the cluster stays unavailable until a restore finishes, or `quire restore --abandon`")

// ErrRestoreEnded reports that the call cannot continue its restore, and that the same call would not resume it.
var ErrRestoreEnded = errors.New("another client has abandoned or finished this restore")

// ErrClusterChanged reports a write by another client during a restore.
var ErrClusterChanged = errors.New("the cluster differs from the backup")

// Options configures Create, Follow, Prune, Verify and Restore.
type Options struct {
	// isFollowing is set by Follow.
	isFollowing bool
	// cachesDownloads is set by Restore and Verify.
	cachesDownloads bool

	// Directory is a path in FS, or an s3:// URL. Both are required.
	FS        vfs.FS
	Directory string
	// S3Endpoint replaces the server of the AWS configuration.
	S3Endpoint string
	// Key encrypts the backup, unless it is nil.
	Key *storage.Key
	// WorkerCount is the number of packs in flight. It also bounds the memory of the large bodies in flight.
	WorkerCount uint
	// CanReplace lets Create add the latest version to a complete backup.
	CanReplace bool
	// KeepCount makes Create remove all but this many of the newest versions. 0 retains all.
	KeepCount uint
	// KeepDuration is the alternative to KeepCount that retains what is needed to restore any instant of that period.
	KeepDuration time.Duration
	// Version or Time selects the state for Verify and Restore. Without either it is the latest.
	Version quire.Version
	Time    time.Time
	// Prefix makes Restore write only the objects under it, into a running cluster. Into replaces it in their keys.
	Prefix, Into string
	// CanOverwrite lets the Restore of a prefix replace and delete the objects of its destination.
	CanOverwrite bool
	// RepeatAfter lets the Restore of a prefix run although the same call has finished one at or before this version.
	RepeatAfter quire.Version
	// CanErase lets a whole Restore replace the retentions, the retained history and the quotas of an empty cluster.
	CanErase bool
	// SnapshotInterval is the longest time between two snapshots of Follow.
	SnapshotInterval time.Duration
	// OnSnapshot receives each complete snapshot of Follow, which requires it.
	OnSnapshot func(Summary)
	// Connect, unless it is nil, gives Follow a new client with the current credentials, which may also use knownEndpoints.
	Connect func(ctx context.Context, knownEndpoints []string) (*quire.Client, error)
	// Metrics receives the metrics of Follow, unless it is nil.
	Metrics prometheus.Registerer
	// ShouldCountObjects makes Create list the snapshot one more time, for the totals of Progress.
	ShouldCountObjects bool
	// Warn receives the events that do not stop the work. Required.
	Warn func(message string)
	// Progress is updated during the work. Required.
	Progress *progress.Counters
}

// Summary describes a backup or a restore.
type Summary struct {
	// Version is the version that the backup has, or after a restore a version of the new cluster
	// that includes every object.
	Version quire.Version `json:"version"`
	// BackupVersion is set by a restore.
	BackupVersion quire.Version `json:"backup_version,omitempty"`
	// Time is that of the backup's state, or zero if it is unknown.
	Time        time.Time `json:"time,omitzero"`
	ObjectCount int64     `json:"object_count"`
	ByteCount   int64     `json:"byte_count"`
	// TransferredByteCount is the size of the bodies that this call read from or sent to the cluster.
	TransferredByteCount int64 `json:"transferred_byte_count"`
}

func (o Options) getDestination() string { return cmp.Or(o.Into, o.Prefix) }

func (o Options) isPartial() bool { return o.getDestination() != "" }

func (o Options) getWorkerCount() int {
	return int(min(cmp.Or(o.WorkerCount, DefaultWorkerCount), maxWorkerCount))
}
