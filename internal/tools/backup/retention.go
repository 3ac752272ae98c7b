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
	"time"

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

// recoverManifests gives each recoverable manifest the name of its version.
func (w *writer) recoverManifests() error {
	for name, m := range w.findRecoverableManifests() {
		isPresent, err := w.Exists(formatEarlierManifestName(m.version))
		if err == nil && !isPresent {
			err = w.Rename(name, formatEarlierManifestName(m.version))
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	case previous.hasSameContent(w.manifest):
		w.manifest.time = cmp.Or(previous.time, w.manifest.time)
	default:
		w.manifest.time = cmp.Or(previous.time, w.manifest.time)
		if isInUse, err := w.isInUseByRestore(ctx, previous); isInUse || err != nil {
			return err
		}
	}
	return w.writeManifestFile(manifestName, &w.manifest)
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

// isSharpShrink reports whether earlier has more objects or bytes than next, and at least twice those of one of later.
// So a version that was saved during a mistaken delete does not displace the one before it.
func isSharpShrink(earlier, next *manifest, later []*manifest) bool {
	return slices.ContainsFunc(later, func(m *manifest) bool {
		return earlier.objectCount > next.objectCount && m.objectCount <= earlier.objectCount/2 || earlier.byteCount > next.byteCount && m.byteCount <= earlier.byteCount/2
	})
}

// removeOldVersions removes the versions beyond Options.KeepCount or Options.KeepDuration.
// It neither counts nor removes a version that may be of another cluster or history.
func (w *writer) removeOldVersions(ctx context.Context) error {
	versions, err := w.listEarlierVersions(w.manifest.version)
	if err != nil || w.options.KeepCount == 0 && w.options.KeepDuration == 0 {
		return err
	}
	names, err := w.List("")
	if err != nil {
		return err
	}
	// oldestKept is the oldest version that stays so far.
	ownCount, oldestKept := uint(1), &w.manifest
	kept := []*manifest{oldestKept}
	nextVersions := append(slices.Clone(versions), w.manifest.version)[1:]
	for index, version := range slices.Backward(versions) {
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
			w.options.Warn(fmt.Sprintf("version %d is retained, because it may be of another cluster or history; `backup --remove %[1]d` removes it", version))
		case ownCount < w.options.KeepCount || w.options.KeepDuration > 0 && (oldestKept.time.IsZero() || time.Since(oldestKept.time) < w.options.KeepDuration):
			ownCount, oldestKept, kept = ownCount+1, m, append(kept, m)
		case isSharpShrink(m, oldestKept, kept):
			w.options.Warn(fmt.Sprintf("version %d is retained, because it has %d objects of %d bytes and version %d has only %d of %d; `backup --remove %[1]d` removes it",
				version, m.objectCount, m.byteCount, oldestKept.version, oldestKept.objectCount, oldestKept.byteCount))
			oldestKept, kept = m, append(kept, m)
		case findHoldName(names, version) != "":
			w.options.Warn(fmt.Sprintf("version %d is retained for an unfinished restore; if that was abandoned, delete %s", version, w.Locate(findHoldName(names, version))))
		default:
			if err := w.removeVersion(ctx, version, nextVersions[index]); err != nil {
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
	if err := w.removeOldVersions(ctx); err != nil {
		return err
	}
	packs := make(map[digest]bool, len(w.manifest.packs))
	for _, name := range w.manifest.packs {
		packs[name] = true
	}
	return w.removeUnnamedFiles(ctx, packs, w.largeBodies)
}

// removeUnnamedFiles removes the packs and bodies that no manifest names, unless a manifest or a table is
// damaged. The sets are those of markFiles.
func (u *updater) removeUnnamedFiles(ctx context.Context, packs, largeBodies map[digest]bool) error {
	// This also makes the removals of an interrupted run durable.
	if err := u.Remove(manifestName + temporarySuffix); err != nil {
		return err
	}
	names, err := u.List("")
	if err != nil {
		return err
	}
	if !slices.Contains(names, manifestName) && !slices.Contains(names, checkpointName) {
		return nil // The latest manifest may be lost.
	}
	var versions []quire.Version
	for _, name := range names {
		if name != manifestName && !strings.HasPrefix(name, manifestName+".") || strings.HasSuffix(name, temporarySuffix) {
			continue
		}
		m, err := u.readManifestFile(name)
		if err == nil {
			versions, err = append(versions, m.version), u.markFiles(ctx, m, packs, largeBodies)
		}
		if errors.Is(err, ErrDamaged) {
			u.options.Warn(fmt.Sprintf("%v; no file is removed while %s exists", err, u.Locate(name)))
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.Join(u.removeUnreferenced(ctx, packsName, packs), u.removeUnreachableLog(ctx, versions), u.removeUnreferencedBodies(ctx, largeBodies))
}

// markFiles adds the files of m to the sets. largeBodies has those of every member of packs.
func (s store) markFiles(ctx context.Context, m *manifest, packs, largeBodies map[digest]bool) error {
	for _, name := range slices.Concat(m.outcomePages, m.history.pages) {
		largeBodies[name] = true
	}
	unmarked := slices.DeleteFunc(slices.Concat(m.packs, m.history.packs), func(name digest) bool { return packs[name] })
	return prefetchInOrder(ctx, unmarked, tablePrefetchCount, s.readTable, func(name digest, objects table) error {
		packs[name] = true
		for index := range objects {
			if info := &objects[index]; !isPacked(info) {
				largeBodies[info.SHA256] = true
			}
		}
		return nil
	})
}
