// Package memorybackend is an in-memory workload.Backend for tests, with simulated latency and
// injectable faults. Without faults it is strictly serializable.
package memorybackend

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

// Fault is an incorrect or failed handling of one folder transaction.
type Fault int

// The faults up to FaultUnknownAborted leave the store correct.
const (
	FaultNone Fault = iota
	FaultRefused
	FaultUnknownCommitted
	FaultUnknownAborted
	FaultUnresolvable
	FaultLostCommit
	FaultUnreportedCommit
	FaultLostFile
	FaultDuplicatedFile
	FaultCorruptedFile
	FaultLostManifest
	FaultCorruptedManifest
	FaultSkippedMoves
	FaultSkippedConflictCheck
	FaultSpuriousAbort
)

var errInjected = errors.New("injected fault")

// Backend is the store. Set its exported fields while no call is running.
type Backend struct {
	// Latency delays each read and each commit.
	Latency time.Duration
	// ServiceTime is the time for which a folder transaction's commit occupies a serial stage.
	ServiceTime time.Duration
	// ChooseFault, if not nil, is called for each commit attempt of a folder transaction, one at a time.
	ChooseFault func(transaction *workload.FolderTransaction) Fault

	mutex       sync.Mutex
	version     uint64
	folders     map[string]*folder
	stageFreeAt time.Time
}

// folder holds the objects directly under one prefix.
type folder struct {
	objects map[string]object
	version uint64
}

type object struct {
	body     []byte
	checksum uint64
}

// New returns an empty store whose calls take latency.
func New(latency time.Duration) *Backend {
	return &Backend{Latency: latency, version: 1, folders: map[string]*folder{}}
}

func getPrefix(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

func (b *Backend) getFolder(prefix string) *folder {
	if b.folders[prefix] == nil {
		b.folders[prefix] = &folder{objects: map[string]object{}}
	}
	return b.folders[prefix]
}

func (b *Backend) putObject(key string, value object) {
	parent := b.getFolder(getPrefix(key))
	parent.objects[key], parent.version = value, b.version
}

func (b *Backend) removeObject(key string) object {
	parent := b.getFolder(getPrefix(key))
	removed := parent.objects[key]
	delete(parent.objects, key)
	parent.version = b.version
	return removed
}

func (b *Backend) readFolder(prefix string, entries []workload.Entry) workload.FolderContents {
	objects := b.getFolder(prefix).objects
	for key, value := range objects {
		entries = append(entries, workload.Entry{Key: key, Checksum: value.checksum})
	}
	slices.SortFunc(entries, func(a, b workload.Entry) int { return strings.Compare(a.Key, b.Key) })
	return workload.FolderContents{Entries: entries, Manifest: objects[prefix+workload.ManifestName].body}
}

// Get implements workload.Backend.
func (b *Backend) Get(_ context.Context, key string) ([]byte, error) {
	time.Sleep(b.Latency)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	value, exists := b.getFolder(getPrefix(key)).objects[key]
	if !exists {
		return nil, workload.ErrNotFound
	}
	return value.body, nil
}

// Stat implements workload.Backend.
func (b *Backend) Stat(ctx context.Context, key string) error {
	_, err := b.Get(ctx, key)
	return err
}

// List implements workload.Backend.
func (b *Backend) List(_ context.Context, prefix string, entries []workload.Entry) ([]workload.Entry, error) {
	time.Sleep(b.Latency)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readFolder(prefix, entries).Entries, nil
}

// Write implements workload.Backend.
func (b *Backend) Write(_ context.Context, writes []workload.Write) (uint64, error) {
	time.Sleep(b.Latency)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.version++
	for _, write := range writes {
		if write.IsDelete {
			b.removeObject(write.Key)
		} else {
			b.putObject(write.Key, object{body: write.Body, checksum: workload.GetChecksum(write.Body)})
		}
	}
	return b.version, nil
}

// TransactFolder implements workload.Backend.
func (b *Backend) TransactFolder(ctx context.Context, transaction *workload.FolderTransaction) (uint64, error) {
	for ctx.Err() == nil {
		time.Sleep(b.Latency)
		b.mutex.Lock()
		contents, snapshot := b.readFolder(transaction.Source, transaction.EntryBuffer[:0]), b.version
		b.mutex.Unlock()
		if transaction.Snapshot != 0 {
			// The store keeps no history. If the contents differ from the old ones, the commit aborts.
			snapshot = transaction.Snapshot
		}
		transaction.EntryBuffer = contents.Entries
		plan, err := transaction.BuildPlan(contents)
		if err != nil {
			return 0, err
		}
		time.Sleep(b.Latency + b.reserveStage())
		version, err := b.commitPlan(transaction, snapshot, plan)
		if !errors.Is(err, workload.ErrConflict) || transaction.Snapshot != 0 {
			return version, err
		}
	}
	return 0, ctx.Err()
}

// reserveStage returns the time until the serial stage has served one more commit.
func (b *Backend) reserveStage() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delay := max(0, time.Until(b.stageFreeAt)) + b.ServiceTime
	b.stageFreeAt = time.Now().Add(delay)
	return delay
}

func (b *Backend) commitPlan(transaction *workload.FolderTransaction, snapshot uint64, plan workload.Plan) (uint64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	fault := FaultNone
	if b.ChooseFault != nil {
		fault = b.ChooseFault(transaction)
	}
	if fault == FaultSpuriousAbort || b.getFolder(transaction.Source).version > snapshot && fault != FaultSkippedConflictCheck {
		return 0, workload.ErrConflict
	}
	if fault != FaultRefused && fault != FaultUnknownAborted && fault != FaultLostCommit {
		b.applyPlan(transaction, plan, fault)
	}
	switch fault {
	case FaultRefused, FaultUnreportedCommit:
		return 0, errInjected
	case FaultUnknownCommitted, FaultUnknownAborted, FaultUnresolvable:
		return 0, &workload.UnknownOutcomeError{Cause: errInjected, Resolve: func(context.Context) (bool, error) {
			if fault == FaultUnresolvable {
				return false, errInjected
			}
			return fault == FaultUnknownCommitted, nil
		}}
	}
	return b.version, nil
}

func (b *Backend) applyPlan(transaction *workload.FolderTransaction, plan workload.Plan, fault Fault) {
	b.version++
	for index, move := range plan.Moves {
		if fault == FaultSkippedMoves {
			break
		}
		moved := b.removeObject(move.From)
		switch {
		case index == 0 && fault == FaultLostFile:
			continue
		case index == 0 && fault == FaultDuplicatedFile:
			b.putObject(move.From, moved)
		case index == 0 && fault == FaultCorruptedFile:
			moved.checksum++
		}
		b.putObject(move.To, moved)
	}
	manifest := slices.Clone(plan.Manifest)
	if fault == FaultCorruptedManifest {
		manifest[len(manifest)-3]++
	}
	if fault != FaultLostManifest {
		b.putObject(transaction.Source+workload.ManifestName, object{body: manifest, checksum: workload.GetChecksum(manifest)})
	}
	if transaction.Attachment != nil {
		b.putObject(transaction.AttachmentKey, object{checksum: transaction.Attachment.Checksum})
	}
}

// Upload implements workload.Uploader. It keeps only the checksum.
func (b *Backend) Upload(_ context.Context, body io.Reader) (*workload.Attachment, error) {
	hash := sha256.New()
	if _, err := io.Copy(hash, body); err != nil {
		return nil, err
	}
	return &workload.Attachment{Checksum: workload.TruncateSHA256([sha256.Size]byte(hash.Sum(nil))), Release: func() {}}, nil
}

// GetVersion implements workload.VersionSource.
func (b *Backend) GetVersion(context.Context) (uint64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.version, nil
}

// GetStatus implements workload.StatusSource. Each commit costs 100 us of CPU, 2,000 disk bytes
// and 500 log bytes.
func (b *Backend) GetStatus(ctx context.Context) (workload.ServerStatus, error) {
	version, err := b.GetVersion(ctx)
	node := workload.NodeStatus{ID: 1, AppliedVersion: version, CPUSeconds: 100e-6 * float64(version), DiskBytes: 2000 * version, LogBytes: 500 * version}
	return workload.ServerStatus{Version: version, Nodes: []workload.NodeStatus{node}}, err
}

// OpenSnapshot implements workload.Backend by copying the store.
func (b *Backend) OpenSnapshot(context.Context) (workload.Snapshot, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	copied := New(0)
	for prefix, original := range b.folders {
		copied.folders[prefix] = &folder{objects: maps.Clone(original.objects)}
	}
	return snapshot{copied}, nil
}

type snapshot struct {
	store *Backend
}

func (s snapshot) ReadFolders(_ context.Context, prefixes []string) ([]workload.FolderContents, error) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	folders := make([]workload.FolderContents, len(prefixes))
	for index, prefix := range prefixes {
		folders[index] = s.store.readFolder(prefix, nil)
	}
	return folders, nil
}

func (s snapshot) VisitKeys(_ context.Context, prefix string, visit func(key string)) error {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for _, parent := range s.store.folders {
		for key := range parent.objects {
			if strings.HasPrefix(key, prefix) {
				visit(key)
			}
		}
	}
	return nil
}

func (snapshot) Close() {}
