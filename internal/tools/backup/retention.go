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

// publishManifest makes w.manifest the latest version, and retains the previous one.
func (w *writer) publishManifest() error {
	switch previous, err := w.readManifestFile(manifestName); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged):
	case err != nil:
		return err
	case previous.version != w.manifest.version:
		if err := w.writeManifestFile(formatEarlierManifestName(previous.version), previous); err != nil {
			return err
		}
	}
	return w.writeManifestFile(manifestName, &w.manifest)
}

// removeUnretained removes the versions beyond Options.KeepCount, and then the files that no version names.
func (w *writer) removeUnretained(ctx context.Context) error {
	versions, err := w.listEarlierVersions(w.manifest.version)
	if err != nil {
		return err
	}
	for keepCount := w.options.KeepCount; keepCount > 0 && uint(len(versions)) >= keepCount; versions = versions[1:] {
		if err := w.fs.Remove(w.getPath(formatEarlierManifestName(versions[0]))); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(w.fs, w.directory); err != nil {
		return err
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
