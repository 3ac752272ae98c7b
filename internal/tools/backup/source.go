package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// checkSource returns ErrOtherCluster unless the directory has no backup, or may have one of an earlier
// state of client's cluster.
func (s store) checkSource(ctx context.Context, client *quire.Client, options Options) error {
	saved, err := s.readNewestIntactManifest()
	if err != nil {
		return err
	}
	clusterID := cmp.Or(saved.clusterID, s.readPosition(sourceName).clusterID, s.readCheckpoint().clusterID)
	if clusterID != "" && clusterID != client.GetClusterID() {
		return fmt.Errorf("%w: %s is of cluster %s, and the endpoint is in cluster %s", ErrOtherCluster, s.Locate(""), clusterID, client.GetClusterID())
	}
	segments, err := s.listSegmentsFrom(saved.version)
	if err != nil {
		return err
	}
	lastVersion := saved.version
	for _, name := range segments {
		lastVersion = max(lastVersion, name.through)
	}
	snapshot, err := client.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if _, err := checkRestoreState(ctx, client, snapshot, options); err != nil {
		return err
	}
	switch names, err := s.List(""); {
	case err != nil:
		return err
	case snapshot.Version() < lastVersion:
		if saved.clusterID != "" {
			err = s.recordRevert(saved)
		}
		return errors.Join(fmt.Errorf("%w: %s has version %d, and the cluster is only at version %d", ErrOtherCluster, s.Locate(""), lastVersion, snapshot.Version()), err)
	case snapshot.Version() == saved.version && saved.clusterID == "":
		return s.checkAllObjects(ctx, snapshot, saved)
	case clusterID != "" || !hasPackDirectory(names):
		return nil
	case !keyspace.IsSameHistory(saved.version, snapshot.Version()):
		return fmt.Errorf("%w: %s names no cluster id, and the cluster has been restored or recovered", ErrOtherCluster, s.Locate(""))
	}
	return s.checkCommonObject(ctx, snapshot)
}

// readNewestIntactManifest returns an empty manifest if there is none.
func (s store) readNewestIntactManifest() (*manifest, error) {
	for m, err := range s.scanIntactManifests() {
		return m, err
	}
	return &manifest{}, nil
}

// scanIntactManifests yields the snapshots, newest first.
func (s store) scanIntactManifests() iter.Seq2[*manifest, error] {
	return func(yield func(*manifest, error) bool) {
		yieldIntact := func(m *manifest, err error) bool {
			return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || yield(m, err)
		}
		latest, err := s.readLatestManifest()
		if !yieldIntact(latest, err) {
			return
		} else if err != nil {
			latest = &manifest{}
		}
		versions, err := s.listEarlierVersions(latest.version)
		if err != nil {
			yield(nil, err)
			return
		}
		// One read error renames the latest manifest, which may be the only file of the snapshot that the log continues.
		recovered := map[quire.Version]*manifest{}
		for _, m := range s.findRecoverableManifests() {
			if m.version != latest.version {
				recovered[m.version], versions = m, append(versions, m.version)
			}
		}
		slices.Sort(versions)
		for _, version := range slices.Backward(slices.Compact(versions)) {
			m, err := s.readManifestFile(formatEarlierManifestName(version))
			if err != nil && recovered[version] != nil {
				m, err = recovered[version], nil
			}
			if !yieldIntact(m, err) {
				return
			}
		}
	}
}

// recordSource names the cluster in a file of its own, which identifies the versions whose manifests get damaged.
func (w *writer) recordSource() error {
	if w.readPosition(sourceName).clusterID == w.clusterID {
		return nil
	}
	return w.writePosition(sourceName, checkpoint{version: w.snapshot.Version(), clusterID: w.clusterID})
}

// checkAllObjects refuses a snapshot that lacks an object of saved, whose manifest it would replace.
func (s store) checkAllObjects(ctx context.Context, snapshot quire.Reader, saved *manifest) error {
	for _, name := range saved.packs {
		commonCount, objectCount, err := s.countCommonObjects(ctx, snapshot, name)
		if err != nil {
			return err
		} else if commonCount < objectCount {
			return fmt.Errorf("%w: %s and the cluster have different objects at version %d", ErrOtherCluster, s.Locate(""), saved.version)
		}
	}
	return nil
}

// checkCommonObject refuses a cluster that has none of the backup's objects with the same write time.
func (s store) checkCommonObject(ctx context.Context, reader quire.Reader) error {
	saved, err := s.loadSavedPacks(ctx)
	if err != nil || len(saved.upcoming) == 0 {
		return err
	}
	for _, pack := range saved.upcoming {
		if commonCount, _, err := s.countCommonObjects(ctx, reader, pack.name); err != nil || commonCount > 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %s names no cluster id, and the cluster has none of its objects", ErrOtherCluster, s.Locate(""))
}

// countCommonObjects returns how many of a pack's objects reader has unchanged.
func (s store) countCommonObjects(ctx context.Context, reader quire.Reader, name digest) (commonCount, objectCount int, err error) {
	objects, err := s.readTable(name)
	if err != nil {
		return 0, 0, err
	}
	keys := make([]string, len(objects))
	for index := range objects {
		keys[index] = objects[index].Key
	}
	results, err := reader.Read(ctx, quire.Reads{Stats: keys})
	if err != nil {
		return 0, 0, err
	}
	for index, stored := range results.Stats {
		if stored != nil && isSameObject(stored, &objects[index]) {
			commonCount++
		}
	}
	return commonCount, len(objects), nil
}
