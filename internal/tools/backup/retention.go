package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// damagedManifestPrefix and a number name a former latest manifest whose version is unknown.
const damagedManifestPrefix = manifestName + ".damaged."

func formatEarlierManifestName(version quire.Version) string {
	return fmt.Sprintf("%s.%d", manifestName, version)
}

// ListVersions returns the complete versions of a backup in ascending order.
func ListVersions(options Options) ([]quire.Version, error) {
	files := store{options.FS, options.Directory}
	latest, err := files.readManifest(func(string) {})
	if err != nil {
		return nil, err
	}
	versions, err := files.listEarlierVersions(latest.version)
	return append(versions, latest.version), err
}

// listEarlierVersions returns the retained versions other than latestVersion, in ascending order.
func (s store) listEarlierVersions(latestVersion quire.Version) (versions []quire.Version, err error) {
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		version, _ := strconv.ParseUint(strings.TrimPrefix(name, manifestName+"."), 10, 64)
		if name == formatEarlierManifestName(version) && version != latestVersion {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

// selectManifest returns the manifest of options.Version. An earlier version does not need the latest manifest.
func (s store) selectManifest(options Options) (*manifest, error) {
	if options.Version == 0 {
		return s.readManifest(options.Warn)
	}
	m, err := s.readManifestFile(formatEarlierManifestName(options.Version))
	if errors.Is(err, fs.ErrNotExist) {
		m, err = s.readManifest(func(string) {})
	}
	if err != nil || m.version == options.Version {
		return m, err
	}
	versions, err := ListVersions(options)
	return nil, errors.Join(err, fmt.Errorf("%w %d: %s has the versions %v", ErrVersionNotRetained, options.Version, s.directory, versions))
}

// retainDamagedManifest keeps a latest manifest that is damaged, or an empty file for a lost one. Another copy
// of the backup may have it intact, so the files of its version must stay.
func (w *writer) retainDamagedManifest() error {
	_, err := w.readManifestFile(manifestName)
	isLost := errors.Is(err, fs.ErrNotExist) && w.hasPackDirectory() && !w.hasFile(w.getPath(checkpointName))
	if !isLost && !errors.Is(err, ErrDamaged) {
		return nil
	}
	var path string
	for number := 1; path == "" || w.hasFile(path); number++ {
		path = w.getPath(damagedManifestPrefix + strconv.Itoa(number))
	}
	if isLost {
		err = w.writeFile(path, nil)
	} else {
		err = w.fs.Rename(w.getPath(manifestName), path)
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(w.fs, w.directory)
}

// publishManifest makes w.manifest the latest version, and retains the previous one.
func (w *writer) publishManifest() error {
	switch previous, err := w.readManifestFile(manifestName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case previous.version != w.manifest.version:
		if err := w.writeManifestFile(formatEarlierManifestName(previous.version), previous); err != nil {
			return err
		}
	}
	return w.writeManifestFile(manifestName, &w.manifest)
}

// removeOldVersions removes the versions beyond Options.KeepCount, and returns the remaining earlier ones.
// It neither counts nor removes a version that may be of another cluster or history.
func (w *writer) removeOldVersions() (retained []quire.Version, err error) {
	versions, err := w.listEarlierVersions(w.manifest.version)
	if err != nil || w.options.KeepCount == 0 {
		return versions, err
	}
	ownCount := uint(1)
	for _, version := range slices.Backward(versions) {
		path := w.getPath(formatEarlierManifestName(version))
		switch isOwn, err := w.isOwnVersion(version); {
		case err != nil:
			return nil, err
		case !isOwn:
			w.options.Warn(fmt.Sprintf("version %d is retained, because it may be of another cluster or history; to remove it, delete %s", version, path))
			retained = append(retained, version)
		case ownCount < w.options.KeepCount:
			retained, ownCount = append(retained, version), ownCount+1
		default:
			if err := w.fs.Remove(path); err != nil {
				return nil, err
			}
		}
	}
	return retained, nil
}

// removeUnretained removes the versions beyond Options.KeepCount, and then the files that no version names.
func (w *writer) removeUnretained(ctx context.Context) error {
	versions, err := w.removeOldVersions()
	if err != nil {
		return err
	}
	if err := durable.SyncDirectory(w.fs, w.directory); err != nil {
		return err
	}
	names, err := w.fs.List(w.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, damagedManifestPrefix) {
			w.options.Warn(fmt.Sprintf("the manifest of an earlier version is damaged or lost; no file is removed while %s exists", w.getPath(name)))
			return nil
		}
	}
	packs := make(map[digest]bool, len(w.manifest.packs))
	for _, name := range w.manifest.packs {
		packs[name] = true
	}
	for _, version := range versions {
		if err := w.markFiles(ctx, version, packs, w.largeBodies); errors.Is(err, ErrDamaged) {
			w.options.Warn(fmt.Sprintf("version %d: %v; no file is removed while %s exists", version, err, w.getPath(formatEarlierManifestName(version))))
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.Join(w.removeUnreferenced(packsName, packs), w.removeUnreferenced(bodiesName, w.largeBodies))
}

// markFiles adds the files of an earlier version to the sets. largeBodies has those of every member of packs.
func (s store) markFiles(ctx context.Context, version quire.Version, packs, largeBodies map[digest]bool) error {
	m, err := s.readManifestFile(formatEarlierManifestName(version))
	if err != nil {
		return err
	}
	for _, name := range m.outcomePages {
		largeBodies[name] = true
	}
	for _, name := range m.packs {
		if packs[name] {
			continue
		}
		objects, err := s.readTable(name)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		packs[name] = true
		for index := range objects {
			if info := &objects[index]; !isPacked(info) {
				largeBodies[info.SHA256] = true
			}
		}
	}
	return nil
}
