package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/palisade-docs/quire"
)

// checkSource returns ErrOtherCluster unless the directory has no backup, or one of an earlier state of
// client's cluster.
func (s store) checkSource(ctx context.Context, client *quire.Client) error {
	saved, err := s.readManifestFile(manifestName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		saved = &manifest{}
	} else if err != nil {
		return err
	}
	clusterID := cmp.Or(saved.clusterID, s.readCheckpoint().clusterID)
	if clusterID != "" && clusterID != client.GetClusterID() {
		return fmt.Errorf("%w: %s is of cluster %s, and the endpoint is in cluster %s", ErrOtherCluster, s.directory, clusterID, client.GetClusterID())
	}
	snapshot, err := client.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	switch {
	case snapshot.Version() < saved.version:
		return fmt.Errorf("%w: %s has version %d, and the cluster is only at version %d", ErrOtherCluster, s.directory, saved.version, snapshot.Version())
	case clusterID == "":
		return s.checkCommonObject(ctx, snapshot)
	}
	return nil
}

// checkCommonObject identifies the source of a backup whose cluster id is unknown: that cluster has one of
// its objects, with the same write time.
func (s store) checkCommonObject(ctx context.Context, reader quire.Reader) error {
	saved, err := s.loadSavedPacks(ctx)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(saved.upcoming) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	for _, pack := range saved.upcoming {
		objects, err := s.readTable(pack.name)
		if err != nil {
			return err
		}
		keys := make([]string, len(objects))
		for index := range objects {
			keys[index] = objects[index].Key
		}
		results, err := reader.Read(ctx, quire.Reads{Stats: keys})
		if err != nil {
			return err
		}
		for index, stored := range results.Stats {
			if stored != nil && isSameObject(stored, &objects[index]) {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: %s names no cluster id, and the cluster has none of its objects", ErrOtherCluster, s.directory)
}
