package quirebackend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// Backend implements workload.Backend and all of its optional interfaces.
type Backend struct {
	client *quire.Client
}

var _ interface {
	workload.Backend
	workload.Uploader
	workload.VersionSource
	workload.StatusSource
	workload.Searcher
	workload.PartitionSource
	workload.ErrorClassifier
} = (*Backend)(nil)

// New returns a backend on client, which the caller closes.
func New(client *quire.Client) *Backend { return &Backend{client: client} }

// Get implements workload.Backend.
func (b *Backend) Get(ctx context.Context, key string) ([]byte, error) {
	object, err := b.client.Get(ctx, key)
	if err != nil {
		return nil, convertReadError(err)
	}
	return object.Body, nil
}

// Stat implements workload.Backend.
func (b *Backend) Stat(ctx context.Context, key string) error {
	_, err := b.client.Stat(ctx, key)
	return convertReadError(err)
}

// List implements workload.Backend.
func (b *Backend) List(ctx context.Context, prefix string, entries []workload.Entry) ([]workload.Entry, error) {
	listing, err := b.client.List(ctx, prefix)
	if err != nil {
		return entries, err
	}
	return appendEntries(entries, listing), nil
}

// Write implements workload.Backend. It reads each manifest key first, because Quire stores a
// small object inline if its transaction read the key.
func (b *Backend) Write(ctx context.Context, writes []workload.Write) (uint64, error) {
	var manifestKeys []string
	for _, write := range writes {
		if write.IsManifest {
			manifestKeys = append(manifestKeys, write.Key)
		}
	}
	result, err := b.client.Transact(ctx, func(tx *quire.Tx) error {
		if len(manifestKeys) > 0 {
			if _, err := tx.Read(ctx, quire.Reads{Stats: manifestKeys}); err != nil {
				return err
			}
		}
		for _, write := range writes {
			if write.IsDelete {
				tx.Delete(write.Key)
			} else {
				tx.Put(write.Key, write.Body)
			}
		}
		return nil
	})
	return result.Version, b.convertCommitError(err)
}

// TransactFolder implements workload.Backend.
func (b *Backend) TransactFolder(ctx context.Context, transaction *workload.FolderTransaction) (uint64, error) {
	manifestKey := transaction.Source + workload.ManifestName
	reads := quire.Reads{Lists: []string{transaction.Source}, Gets: []string{manifestKey}}
	runAttempt := func(tx *quire.Tx) error {
		results, err := tx.Read(ctx, reads)
		if err != nil {
			return err
		}
		contents := buildContents(transaction.EntryBuffer[:0], results.Lists[0], results.Gets[0])
		transaction.EntryBuffer = contents.Entries
		plan, err := transaction.BuildPlan(contents)
		if err != nil {
			return err
		}
		for _, move := range plan.Moves {
			tx.Move(move.From, move.To)
		}
		tx.Put(manifestKey, plan.Manifest)
		if transaction.Attachment != nil {
			tx.PutUpload(transaction.AttachmentKey, transaction.Attachment.Handle.(*quire.Upload))
		}
		return nil
	}
	if transaction.Snapshot != 0 {
		return b.commitAtSnapshot(ctx, transaction.Snapshot, runAttempt)
	}
	var options []quire.TransactOption
	if transaction.IsTraced {
		options = append(options, quire.WithTrace())
	}
	result, err := b.client.Transact(ctx, runAttempt, options...)
	if result.Trace != nil {
		for _, stage := range result.Trace.GetStages() {
			transaction.Stages = append(transaction.Stages, workload.TracedStage(stage))
		}
	}
	return result.Version, b.convertCommitError(err)
}

func (b *Backend) commitAtSnapshot(ctx context.Context, version uint64, runAttempt func(*quire.Tx) error) (uint64, error) {
	tx := b.client.Begin(quire.AtSnapshot(version))
	if err := runAttempt(tx); err != nil {
		tx.Rollback()
		return 0, err
	}
	result, err := tx.Commit(ctx)
	// A snapshot that has left the conflict window counts as an abort too.
	if errors.Is(err, quire.ErrAborted) {
		return 0, fmt.Errorf("%w: %w", workload.ErrConflict, err)
	}
	return result.Version, b.convertCommitError(err)
}

// Upload implements workload.Uploader.
func (b *Backend) Upload(ctx context.Context, body io.Reader) (*workload.Attachment, error) {
	upload, err := b.client.Upload(ctx, body)
	if err != nil {
		return nil, err
	}
	return &workload.Attachment{Checksum: workload.TruncateSHA256(upload.SHA256), Handle: upload, Release: upload.Release}, nil
}

// GetVersion implements workload.VersionSource.
func (b *Backend) GetVersion(ctx context.Context) (uint64, error) {
	snapshot, err := b.client.Snapshot(ctx)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	return snapshot.Version(), nil
}

// GetStatus implements workload.StatusSource.
func (b *Backend) GetStatus(ctx context.Context) (workload.ServerStatus, error) {
	cluster, err := b.client.GetClusterStatus(ctx)
	if err != nil {
		return workload.ServerStatus{}, err
	}
	status := workload.ServerStatus{Version: cluster.Version, Leader: cluster.Leader}
	for _, node := range cluster.Nodes {
		if node.State == "down" {
			continue
		}
		converted := workload.NodeStatus{ID: node.ID, CPUSeconds: node.CPUSeconds, DiskBytes: node.DiskWriteBytes, LogBytes: node.LogBytes}
		if slices.Contains(node.Roles, "shard") {
			converted.AppliedVersion = node.AppliedVersion
		}
		status.Nodes = append(status.Nodes, converted)
	}
	return status, nil
}

// OpenSnapshot implements workload.Backend.
func (b *Backend) OpenSnapshot(ctx context.Context) (workload.Snapshot, error) {
	opened, err := b.client.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot{opened}, nil
}

type snapshot struct {
	source *quire.Snapshot
}

func (s snapshot) ReadFolders(ctx context.Context, prefixes []string) ([]workload.FolderContents, error) {
	reads := quire.Reads{Lists: prefixes}
	for _, prefix := range prefixes {
		reads.Gets = append(reads.Gets, prefix+workload.ManifestName)
	}
	results, err := s.source.Read(ctx, reads)
	if err != nil {
		return nil, err
	}
	folders := make([]workload.FolderContents, len(prefixes))
	for index := range folders {
		folders[index] = buildContents(nil, results.Lists[index], results.Gets[index])
	}
	return folders, nil
}

func (s snapshot) VisitKeys(ctx context.Context, prefix string, visit func(key string)) error {
	for item, err := range s.source.Scan(ctx, prefix, quire.Recursive()) {
		if err != nil {
			return err
		}
		visit(item.Key)
	}
	return nil
}

func (s snapshot) Close() { s.source.Close() }

func buildContents(buffer []workload.Entry, listing *quire.Listing, manifest *quire.Object) workload.FolderContents {
	contents := workload.FolderContents{Entries: appendEntries(buffer, listing)}
	if manifest != nil {
		contents.Manifest = manifest.Body
	}
	return contents
}

func appendEntries(entries []workload.Entry, listing *quire.Listing) []workload.Entry {
	entries = slices.Grow(entries, len(listing.Entries))
	for index := range listing.Entries {
		info := &listing.Entries[index]
		entries = append(entries, workload.Entry{Key: info.Key, Checksum: workload.TruncateSHA256(info.SHA256)})
	}
	return entries
}

// GetErrorCode implements workload.ErrorClassifier. The client reports an expired deadline as unavailable, which is not the store's code.
func (*Backend) GetErrorCode(err error) string {
	failure, isQuireError := errors.AsType[*quire.Error](err)
	if !isQuireError || failure.Code == quire.CodeUnavailable && errors.Is(err, context.DeadlineExceeded) {
		return ""
	}
	return string(failure.Code)
}

func convertReadError(err error) error {
	if errors.Is(err, quire.ErrNotFound) {
		return workload.ErrNotFound
	}
	return err
}

func (b *Backend) convertCommitError(err error) error {
	failure, isQuireError := errors.AsType[*quire.Error](err)
	if !isQuireError || !errors.Is(err, quire.ErrOutcomeUnknown) && !errors.Is(err, quire.ErrOutcomeExpired) {
		return err
	}
	return &workload.UnknownOutcomeError{Cause: err, Resolve: func(ctx context.Context) (bool, error) {
		outcome, err := b.client.ResolveOutcome(ctx, failure.ID, failure.Snapshot)
		return outcome.Committed, err
	}}
}
