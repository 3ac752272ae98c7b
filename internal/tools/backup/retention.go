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
		for _, recovered := range s.findRecoverableManifests() {
			if recovered.version == options.Version {
				return recovered, nil
			}
		}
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

// findRecoverableManifests returns, by file name, the damaged manifests that are readable again.
func (s store) findRecoverableManifests() map[string]*manifest {
	manifests := map[string]*manifest{}
	names, _ := s.fs.List(s.directory)
	for _, name := range names {
		if !strings.HasPrefix(name, damagedManifestPrefix) {
			continue
		}
		if m, err := s.readManifestFile(name); err == nil {
			manifests[name] = m
		}
	}
	return manifests
}

// recoverManifests gives each recoverable manifest the name of its version.
func (w *writer) recoverManifests() (err error) {
	for name, m := range w.findRecoverableManifests() {
		if path := w.getPath(formatEarlierManifestName(m.version)); !w.hasFile(path) {
			err = errors.Join(err, w.fs.Rename(w.getPath(name), path))
		}
	}
	return err
}

// publishManifest makes w.manifest the latest version, and retains the previous one.
func (w *writer) publishManifest(ctx context.Context) error {
	switch previous, err := w.readManifestFile(manifestName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case previous.version != w.manifest.version:
		if err := w.writeManifestFile(formatEarlierManifestName(previous.version), previous); err != nil {
			return err
		}
	case !previous.hasSameContent(w.manifest):
		if isInUse, err := w.isInUseByRestore(ctx, previous); isInUse || err != nil {
			return err
		}
	}
	return w.writeManifestFile(manifestName, &w.manifest)
}

// isInUseByRestore reports, with a warning, whether a restore holds m and the files of m are intact.
func (w *writer) isInUseByRestore(ctx context.Context, m *manifest) (bool, error) {
	names, err := w.fs.List(w.directory)
	holdName := findHoldName(names, m.version)
	if holdName == "" {
		return false, err
	}
	if err := w.verifyFiles(ctx, m, w.options); errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	w.options.Warn(fmt.Sprintf("version %d keeps its earlier manifest for an unfinished restore; if that was abandoned, delete %s", m.version, w.getPath(holdName)))
	return true, nil
}

// isSharpShrink reports whether later has at most half of the objects or of the bytes of earlier.
func isSharpShrink(earlier, later *manifest) bool {
	return earlier.objectCount > 0 && later.objectCount <= earlier.objectCount/2 || earlier.byteCount > 0 && later.byteCount <= earlier.byteCount/2
}

// removeOldVersions removes the versions beyond Options.KeepCount.
// It neither counts nor removes a version that may be of another cluster or history.
func (w *writer) removeOldVersions() error {
	versions, err := w.listEarlierVersions(w.manifest.version)
	if err != nil || w.options.KeepCount == 0 {
		return err
	}
	names, err := w.fs.List(w.directory)
	if err != nil {
		return err
	}
	// oldestKept is the oldest version that stays so far.
	ownCount, oldestKept := uint(1), &w.manifest
	for _, version := range slices.Backward(versions) {
		path := w.getPath(formatEarlierManifestName(version))
		m, err := w.readManifestFile(formatEarlierManifestName(version))
		if errors.Is(err, ErrDamaged) {
			m = oldestKept
		} else if err != nil {
			return err
		}
		switch isOwn, err := w.isOwnVersion(version); {
		case err != nil:
			return err
		case !isOwn:
			w.options.Warn(fmt.Sprintf("version %d is retained, because it may be of another cluster or history; to remove it, delete %s", version, path))
		case ownCount < w.options.KeepCount:
			ownCount, oldestKept = ownCount+1, m
		case isSharpShrink(m, oldestKept):
			w.options.Warn(fmt.Sprintf("version %d is retained, because it has %d objects of %d bytes and version %d has only %d of %d; to remove it, delete %s",
				version, m.objectCount, m.byteCount, oldestKept.version, oldestKept.objectCount, oldestKept.byteCount, path))
			oldestKept = m
		case findHoldName(names, version) != "":
			w.options.Warn(fmt.Sprintf("version %d is retained for an unfinished restore; if that was abandoned, delete %s", version, w.getPath(findHoldName(names, version))))
		default:
			if err := w.fs.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeUnretained removes the versions beyond Options.KeepCount, and then the files that no version names.
func (w *writer) removeUnretained(ctx context.Context) error {
	if err := w.recoverManifests(); err != nil {
		return err
	}
	if err := w.removeOldVersions(); err != nil {
		return err
	}
	packs := make(map[digest]bool, len(w.manifest.packs))
	for _, name := range w.manifest.packs {
		packs[name] = true
	}
	return w.removeUnnamedFiles(ctx, w.options.Warn, packs, w.largeBodies)
}

// removeUnnamedFiles removes the packs and bodies that no manifest names, unless a manifest or a table is
// damaged. The sets are those of markFiles.
func (s store) removeUnnamedFiles(ctx context.Context, warn func(string), packs, largeBodies map[digest]bool) error {
	if err := durable.SyncDirectory(s.fs, s.directory); err != nil {
		return err
	}
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, manifestName) && !slices.Contains(names, checkpointName) {
		return nil // The latest manifest may be lost.
	}
	for _, name := range names {
		if name != manifestName && !strings.HasPrefix(name, manifestName+".") || strings.HasSuffix(name, temporarySuffix) {
			continue
		}
		if err := s.markFiles(ctx, name, packs, largeBodies); errors.Is(err, ErrDamaged) {
			warn(fmt.Sprintf("%v; no file is removed while %s exists", err, s.getPath(name)))
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.Join(s.removeUnreferenced(packsName, packs), s.removeUnreferenced(bodiesName, largeBodies))
}

// markFiles adds the files of the named manifest to the sets. largeBodies has those of every member of packs.
func (s store) markFiles(ctx context.Context, manifestFileName string, packs, largeBodies map[digest]bool) error {
	m, err := s.readManifestFile(manifestFileName)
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
