package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	// droppedHistoryPrefix begins the name of a subdirectory that is the node's data directory from before it changed histories.
	// Only the operator deletes it, unless the name ends with optionalHistorySuffix.
	droppedHistoryPrefix = "dropped-history-"
	// optionalHistorySuffix marks the result of an optional HistoryCopy, which a purge erases.
	optionalHistorySuffix = "-uncommitted"
	// partialHistoryDirectory gets such a name once it is complete.
	partialHistoryDirectory = "dropped-history.partial"
	// droppedHistoryPollInterval is the delay until the status reflects a deletion.
	droppedHistoryPollInterval = 5 * time.Second
)

var errNoSpaceForCopy = errors.New("the disk has no room for a copy of the node's metadata")

// preserveHistory returns the path of a new data directory with the node's identity, its blobs and the subdirectories copiedNames and
// removedNames. The caller then removes the latter without opening them. A repetition after a crash keeps the first result.
func (n *Node) preserveHistory(copiedNames []string, removedNames ...string) (string, error) {
	return n.preserveStoppedHistory(n.member.GetHistoryName(), 0, copiedNames, removedNames)
}

// preserveStoppedHistory is preserveHistory into the directory for historyName. It fails unless spareBytes stay free.
func (n *Node) preserveStoppedHistory(historyName string, spareBytes uint64, copiedNames, removedNames []string) (string, error) {
	return n.createDroppedHistory(historyName, func() error {
		// No component runs that could free space.
		return n.cloneEntries(disk.DisableSpaceWaits(n.config.FS), slices.Concat(copiedNames, removedNames), spareBytes, func(entry, path string) bool {
			return slices.Contains(removedNames, entry) || blob.IsPackFile(n.config.FS, path)
		})
	})
}

// preserveRunningHistory implements membership.Config.PreserveHistory.
func (n *Node) preserveRunningHistory(historyName string) error {
	path, err := n.createDroppedHistory(historyName, func() error {
		return n.disk.PauseWrites(n.tasks.GetContext(), func(fileSystem vfs.FS) error {
			isSealedPack, err := blob.NewSealedPackFilter(fileSystem, n.getPath(blobDirectory))
			if err != nil {
				return err
			}
			return n.cloneEntries(fileSystem, []string{voterDirectory, shardDirectory}, 0, func(_, path string) bool { return isSealedPack(path) })
		})
	})
	if err != nil {
		n.config.Logger.Error("the node adopts no forced recovery until it can copy its metadata; check the disk and its free space", "error", err)
		return errcode.New(errcode.Unavailable, "node %s cannot preserve the commits that the recovery may drop: %v; check its disk and free space", n.config.AdvertiseAddress, err)
	}
	n.config.Logger.Warn("copied the state before a forced recovery to another directory", "directory", path)
	n.droppedHistorySignal.Send()
	return nil
}

// cloneEntries clones the node's blobs and the entries names of the data directory into partialHistoryDirectory. It returns
// errNoSpaceForCopy unless spareBytes would stay free. After any failure it removes that directory, whose space other writes may need.
func (n *Node) cloneEntries(fileSystem vfs.FS, names []string, spareBytes uint64, isImmutable func(entry, path string) bool) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, fileSystem.RemoveAll(n.getPath(partialHistoryDirectory)))
		}
	}()
	entries, requiredBytes := slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{keyMarkerFileName, blobDirectory}, names)))), spareBytes
	for _, entry := range entries {
		byteCount, err := durable.MeasureCloneBytes(fileSystem, n.getPath(entry), func(path string) bool { return isImmutable(entry, path) })
		if err != nil {
			return err
		}
		requiredBytes += byteCount
	}
	if usage, err := fileSystem.GetDiskUsage(n.config.DataDirectory); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("%w: it needs %d free bytes in %s, and has %d", errNoSpaceForCopy, requiredBytes, n.config.DataDirectory, usage.AvailBytes)
	}
	for _, entry := range entries {
		err := durable.CloneTree(fileSystem, n.getPath(entry), n.getPath(partialHistoryDirectory, entry), func(path string) bool { return isImmutable(entry, path) })
		if err != nil {
			return err
		}
	}
	return nil
}

// createDroppedHistory returns the path of the directory for historyName. Unless that exists, cloneFiles fills partialHistoryDirectory for it.
func (n *Node) createDroppedHistory(historyName string, cloneFiles func() error) (string, error) {
	fileSystem, name := n.config.FS, droppedHistoryPrefix+historyName
	path, partialPath := n.getPath(name), n.getPath(partialHistoryDirectory)
	if n.hasPath(name) {
		return path, durable.SyncDirectory(fileSystem, n.config.DataDirectory)
	}
	if err := fileSystem.RemoveAll(partialPath); err != nil {
		return "", err
	}
	if err := durable.MakeDirectory(fileSystem, partialPath); err != nil {
		return "", err
	}
	if err := cloneFiles(); err != nil {
		return "", err
	}
	// This also syncs partialPath.
	if err := n.member.ExportIdentity(partialPath); err != nil {
		return "", err
	}
	if err := fileSystem.Rename(partialPath, path); err != nil {
		return "", err
	}
	return path, durable.SyncDirectory(fileSystem, n.config.DataDirectory)
}

// copyHistory carries out the identity's HistoryCopy before any component runs. It skips an optional one that would make the disk refuse puts.
func (n *Node) copyHistory(isOptional bool) error {
	name, spareBytes := n.member.GetHistoryName(), uint64(0)
	if isOptional {
		usage, _ := n.config.FS.GetDiskUsage(n.config.DataDirectory) // An unknown usage has no reserve.
		name, spareBytes = name+optionalHistorySuffix, disk.GetReservedBytes(usage)
	}
	switch path, err := n.preserveStoppedHistory(name, spareBytes, []string{voterDirectory, shardDirectory}, nil); {
	case err == nil:
		n.config.Logger.Warn("copied the log entries that a forced recovery dropped to another directory", "directory", path)
	case isOptional && (errors.Is(err, errNoSpaceForCopy) || errors.Is(err, syscall.ENOSPC)):
		n.config.Logger.Warn("rejoining without a copy of the last log entries, which were not committed unless a voter resumed on an old image", "error", err)
	default:
		return fmt.Errorf("preserve the log entries that a forced recovery dropped: %w; check the disk and start the node again", err)
	}
	return n.member.FinishHistoryCopy()
}

// removeOptionalHistories implements collector.Config.EraseCopies.
func (n *Node) removeOptionalHistories() error {
	paths, err := n.listDroppedHistories()
	for _, path := range paths {
		if strings.HasSuffix(path, optionalHistorySuffix) {
			n.config.Logger.Info("removing a copy with uncommitted log entries, because it may have purged bytes", "directory", path)
			err = errors.Join(err, n.config.FS.RemoveAll(path), durable.SyncDirectory(n.config.FS, n.config.DataDirectory))
		}
	}
	return err
}

// erasureFileName is the file of collector.Config.ErasurePath.
const erasureFileName = "erased-purges"

// minRetirementBytes exceeds a segment of the Raft log, which must not wait for space.
const minRetirementBytes = 64 << 20

// erasePurgedCopies is collector.Config.EraseCopies. The entries of the Raft log have the names of keys.
func (n *Node) erasePurgedCopies() (isErased func() bool, err error) {
	running, err := n.voter.Load(), n.removeOptionalHistories()
	if running == nil {
		return func() bool { return true }, err
	}
	if !n.disk.AdmitPuts(minRetirementBytes) {
		return nil, errors.Join(err, errors.New("the disk has no room for a new segment of the Raft log"))
	}
	areRemoved := running.log.RetireFiles()
	return func() bool { return n.voter.Load() != running || areRemoved() }, err
}

// listDroppedHistories returns the sorted results of preserveHistory that still exist.
func (n *Node) listDroppedHistories() (paths []string, err error) {
	names, err := n.config.FS.List(n.config.DataDirectory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, droppedHistoryPrefix) {
			paths = append(paths, n.getPath(name))
		}
	}
	return paths, err
}

// watchDroppedHistories returns a function that gives a recent result of listDroppedHistories without any disk access.
func (n *Node) watchDroppedHistories() func() []string {
	var latest atomic.Pointer[[]string]
	latest.Store(new([]string))
	n.tasks.Start(func(ctx context.Context) {
		for ctx.Err() == nil {
			paths, err := n.listDroppedHistories()
			if err == nil {
				latest.Store(&paths)
			}
			if err == nil && len(paths) == 0 {
				n.droppedHistorySignal.Wait(ctx)
			} else {
				lifetime.Sleep(ctx, droppedHistoryPollInterval)
			}
		}
	})
	return func() []string { return *latest.Load() }
}

// abandonHistory moves the node's state to the result of preserveHistory. It returns ErrRestartRequired once the data directory has no identity.
func (n *Node) abandonHistory() error {
	path, err := n.preserveHistory(nil, voterDirectory, blobDirectory, shardDirectory)
	if err != nil {
		return err
	}
	return fmt.Errorf("the files of the abandoned history are now in %s; %w", path, n.emptyDataDirectory())
}

// emptyDataDirectory removes the identity last, and then returns ErrRestartRequired.
func (n *Node) emptyDataDirectory() (err error) {
	for _, name := range stateDirectories {
		err = errors.Join(err, n.config.FS.RemoveAll(n.getPath(name)))
	}
	if err := errors.Join(err, durable.SyncDirectory(n.config.FS, n.config.DataDirectory)); err != nil {
		return err
	}
	return cmp.Or(n.member.RemoveIdentity(), membership.ErrRestartRequired)
}
