package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	// droppedHistoryPrefix begins the name of a subdirectory that is the node's data directory from before it changed histories.
	// Only the operator deletes it.
	droppedHistoryPrefix = "dropped-history-"
	// partialHistoryDirectory gets such a name once it is complete.
	partialHistoryDirectory = "dropped-history.partial"
	// droppedHistoryPollInterval is the delay until the status reflects a deletion.
	droppedHistoryPollInterval = 5 * time.Second
)

// preserveHistory returns the path of a new data directory with the node's identity, its blobs and the subdirectories copiedNames and
// removedNames. The caller then removes the latter without opening them. A repetition after a crash keeps the first result.
func (n *Node) preserveHistory(copiedNames []string, removedNames ...string) (string, error) {
	return n.createDroppedHistory(n.member.GetHistoryName(), func() error {
		return n.cloneEntries(n.config.FS, slices.Concat(copiedNames, removedNames), func(entry, path string) bool {
			return slices.Contains(removedNames, entry) || blob.IsPackFile(n.config.FS, path)
		})
	})
}

// preserveRunningHistory implements membership.Config.PreserveHistory.
func (n *Node) preserveRunningHistory(historyName string) error {
	path, err := n.createDroppedHistory(historyName, func() error {
		return n.disk.PauseWrites(n.tasks.GetContext(), func(fileSystem vfs.FS) error {
			isSealedPack, err := blob.NewSealedPackFilter(fileSystem, n.getPath(blobDirectory))
			if err == nil {
				err = n.cloneEntries(fileSystem, []string{voterDirectory, shardDirectory}, func(_, path string) bool { return isSealedPack(path) })
			}
			if err != nil {
				// The paused writes may need that space.
				return errors.Join(err, fileSystem.RemoveAll(n.getPath(partialHistoryDirectory)))
			}
			return nil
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

// cloneEntries clones the node's blobs and the entries names of the data directory into partialHistoryDirectory.
func (n *Node) cloneEntries(fileSystem vfs.FS, names []string, isImmutable func(entry, path string) bool) error {
	for _, entry := range slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{keyMarkerFileName, blobDirectory}, names)))) {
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

// copyHistory carries out the identity's HistoryCopy before any component runs.
func (n *Node) copyHistory() error {
	path, err := n.preserveHistory([]string{voterDirectory, shardDirectory})
	if err != nil {
		return fmt.Errorf("preserve the log entries that a forced recovery dropped: %w; check the disk and start the node again", err)
	}
	n.config.Logger.Warn("copied the log entries that a forced recovery dropped to another directory", "directory", path)
	return n.member.FinishHistoryCopy()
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
	return fmt.Errorf("the files of an old disk image are now in %s; %w", path, n.emptyDataDirectory())
}

// emptyDataDirectory removes the identity last, and then returns ErrRestartRequired.
func (n *Node) emptyDataDirectory() (err error) {
	for _, name := range []string{voterDirectory, blobDirectory, shardDirectory, indexDirectory} {
		err = errors.Join(err, n.config.FS.RemoveAll(n.getPath(name)))
	}
	if err := errors.Join(err, durable.SyncDirectory(n.config.FS, n.config.DataDirectory)); err != nil {
		return err
	}
	return cmp.Or(n.member.RemoveIdentity(), membership.ErrRestartRequired)
}
