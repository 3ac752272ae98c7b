package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

// indexDirectory is the subdirectory of a data directory whose contents may be deleted at any time.
const indexDirectory = "index"

// DiskCluster is a Cluster that supports FaultIndexFileLoss.
type DiskCluster interface {
	Cluster
	// GetDataDirectory returns the current file system and the data directory of a node.
	GetDataDirectory(index int) (disk vfs.FS, dataDirectory string)
}

// drawIndexFault returns a fault that the cluster must heal by itself.
func (s *scheduler) drawIndexFault(ctx context.Context, kind FaultKind, victims []int) fault {
	drawn := fault{heal: func() error { return nil }}
	store := s.load.clients[0].store
	switch kind {
	case FaultIndexDrop:
		drawn.description, drawn.inject = "drop the indexes", func() error { return ignoreTransientError(store.DropIndexes(ctx)) }
	case FaultIndexRebuild:
		drawn.description, drawn.inject = "rebuild the indexes", func() error { return ignoreTransientError(store.RebuildIndexes(ctx)) }
	default:
		affected, percent := victims[:1+s.random.IntN(len(victims))], []int{30, 100}[s.random.IntN(2)]
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		drawn.description = fmt.Sprintf("delete %d%% of the index files of nodes %v", percent, affected)
		drawn.inject = applyToNodes(affected, func(index int) error { return DeleteIndexFiles(s.cluster.(DiskCluster), index, percent, random) })
	}
	return drawn
}

// ignoreTransientError accepts the failures that the recovery from an earlier fault can cause.
func ignoreTransientError(err error) error {
	if errors.Is(err, quire.ErrUnavailable) || errors.Is(err, quire.ErrOutcomeUnknown) {
		return nil
	}
	return err
}

// DeleteIndexFiles deletes each index file of a node, which may be running, with a chance of percent.
// At 100 percent it deletes the directories too.
func DeleteIndexFiles(cluster DiskCluster, index, percent int, random *rand.Rand) error {
	disk, dataDirectory := cluster.GetDataDirectory(index)
	return deleteFiles(disk, disk.PathJoin(dataDirectory, indexDirectory), percent, random)
}

func deleteFiles(disk vfs.FS, path string, percent int, random *rand.Rand) error {
	info, err := disk.Stat(path)
	switch {
	case err != nil:
	case info.IsDir():
		var names []string
		names, err = disk.List(path)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if err := deleteFiles(disk, disk.PathJoin(path, name), percent, random); err != nil {
				return err
			}
		}
		if percent == 100 {
			_ = disk.Remove(path) // The node may have created another file in it.
		}
	case random.IntN(100) < percent:
		err = disk.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
