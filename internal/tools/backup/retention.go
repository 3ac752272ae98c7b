package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
)

// damagedManifestPrefix and a number name a former latest manifest whose version is unknown.
const damagedManifestPrefix = manifestName + ".damaged."

func formatEarlierManifestName(version quire.Version) string {
	return fmt.Sprintf("%s.%d", manifestName, version)
}

// ListVersions returns the complete versions of a backup in ascending order.
func ListVersions(ctx context.Context, options Options) ([]quire.Version, error) {
	files, err := openStore(ctx, options)
	if err != nil {
		return nil, err
	}
	return files.listVersions()
}

func (s store) listVersions() ([]quire.Version, error) {
	latest, err := s.readManifest(func(string) {})
	if err != nil {
		return nil, err
	}
	versions, err := s.listEarlierVersions(latest.version)
	return append(versions, latest.version), err
}

// listEarlierVersions returns the retained versions other than latestVersion, in ascending order.
func (s store) listEarlierVersions(latestVersion quire.Version) (versions []quire.Version, err error) {
	names, err := s.List("")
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
	versions, err := s.listVersions()
	return nil, errors.Join(err, fmt.Errorf("%w %d: %s has the versions %v", ErrVersionNotRetained, options.Version, s.Locate(""), versions))
}

// retainDamagedManifest keeps a latest manifest that is damaged, or an empty file for a lost one. Another copy
// of the backup may have it intact, so the files of its version must stay.
func (w *writer) retainDamagedManifest() error {
	names, err := w.List("")
	if err != nil {
		return err
	}
	_, err = w.readManifestFile(manifestName)
	isLost := errors.Is(err, fs.ErrNotExist) && hasPackDirectory(names) && !slices.Contains(names, checkpointName)
	if !isLost && !errors.Is(err, ErrDamaged) {
		return nil
	}
	var name string
	for number := 1; name == "" || slices.Contains(names, name); number++ {
		name = damagedManifestPrefix + strconv.Itoa(number)
	}
	if isLost {
		return w.writeFile(name, nil)
	}
	return w.Rename(manifestName, name)
}

// findRecoverableManifests returns, by file name, the damaged manifests that are readable again.
func (s store) findRecoverableManifests() map[string]*manifest {
	manifests := map[string]*manifest{}
	names, _ := s.List("")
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

// hasOnlyRenamedManifest reports whether an unfinished update has renamed a manifest, and every renamed one is readable
// again. The update would have left an unreadable file for a lost one.
func (s store) hasOnlyRenamedManifest() bool {
	names, err := s.List("")
	hasCheckpoint := slices.Contains(names, checkpointName)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, damagedManifestPrefix) })
	return err == nil && hasCheckpoint && len(names) > 0 && len(names) == len(s.findRecoverableManifests())
}

// recoverManifests gives each recoverable manifest the name of its version, unless an intact one has that name.
func (s store) recoverManifests() error {
	for name, m := range s.findRecoverableManifests() {
		_, err := s.readManifestFile(formatEarlierManifestName(m.version))
		if err == nil {
			err = s.Remove(name)
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
			err = s.Rename(name, formatEarlierManifestName(m.version))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readLatestManifest returns the file manifestName, unless that is stale. Each snapshot also has the name of its version,
// so neither a copy that skips a file of unchanged size nor a delayed write hides the latest one.
func (s store) readLatestManifest() (*manifest, error) {
	m, err := s.readManifestFile(manifestName)
	if err != nil || m.clusterID == "" {
		return m, err
	}
	versions, err := s.listEarlierVersions(m.version)
	for _, version := range slices.Backward(versions) {
		if version < m.version {
			break
		}
		name := formatEarlierManifestName(version)
		if later, err := s.readManifestFile(name); err != nil || later.clusterID == m.clusterID {
			return later, s.classifyReadError(name, err)
		}
	}
	return m, err
}

// publishManifest makes w.manifest the latest version, and retains the previous one.
func (w *writer) publishManifest(ctx context.Context) error {
	names, err := w.List("")
	if err != nil {
		return err
	}
	switch previous, err := w.readManifestFile(manifestName); {
	case errors.Is(err, fs.ErrNotExist) && !slices.Contains(names, manifestName):
	case err != nil:
		return err
	case previous.version != w.manifest.version:
		if err := w.retainManifest(previous); err != nil {
			return err
		}
	}
	previous, err := w.readNewestIntactManifest()
	if err != nil {
		return err
	}
	w.manifest.inheritPeak(previous)
	if w.manifest.previousVersion = previous.version; previous.version == w.manifest.version {
		w.manifest.time = cmp.Or(previous.time, w.manifest.time)
		// The running log may have begun at this version, so its position shows nothing about the preceding snapshot.
		w.manifest.previousVersion, w.manifest.logPosition = previous.previousVersion, previous.logPosition
		w.manifest.earlierLogEnd = previous.earlierLogEnd
		if !previous.hasSameContent(w.manifest) {
			if isInUse, err := w.isInUseByRestore(ctx, previous); isInUse || err != nil {
				return err
			}
		}
	}
	if err := w.writeManifestFile(manifestName, &w.manifest); err != nil {
		return err
	}
	return w.writeManifestFile(formatEarlierManifestName(w.manifest.version), &w.manifest)
}

// retainManifest writes m under the name of its version, unless that file has its content.
func (s store) retainManifest(m *manifest) error {
	name := formatEarlierManifestName(m.version)
	if stored, err := s.readManifestFile(name); err == nil && stored.hasSameContent(*m) {
		return nil
	}
	return s.writeManifestFile(name, m)
}

// isInUseByRestore reports, with a warning, whether a restore holds m and the files of m are intact.
func (w *writer) isInUseByRestore(ctx context.Context, m *manifest) (bool, error) {
	names, err := w.List("")
	holdName := findHoldName(names, m.version)
	if holdName == "" {
		return false, err
	}
	if err := w.verifyFiles(ctx, m, w.options); errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	w.options.Warn(fmt.Sprintf("version %d keeps its earlier manifest for an unfinished restore; if that was abandoned, delete %s", m.version, w.Locate(holdName)))
	return true, nil
}
