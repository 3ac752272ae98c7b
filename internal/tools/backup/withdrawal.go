package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
)

// A prune renames each manifest that it removes, and then lists the holds. A restore writes its hold, and then looks for
// such a manifest. So one of them sees the other. The renamed file stays until the log of its snapshot is removed.
const withdrawnManifestPrefix = "expired."

func formatWithdrawnName(version quire.Version) string {
	return withdrawnManifestPrefix + strconv.FormatUint(version, 10)
}

func listWithdrawnVersions(names []string) []quire.Version {
	return listNamedVersions(names, withdrawnManifestPrefix)
}

// listNamedVersions returns the number of each of names that is prefix and a number.
func listNamedVersions(names []string, prefix string) (versions []quire.Version) {
	for _, name := range names {
		if version, _ := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); name == prefix+strconv.FormatUint(version, 10) {
			versions = append(versions, version)
		}
	}
	return versions
}

// withdrawManifests returns removed with the versions of an interrupted prune, and a listing that follows their withdrawal.
// It returns errNewHold after it has put back a manifest that a restore holds.
func (s store) withdrawManifests(removed []quire.Version) (withdrawn []quire.Version, names []string, err error) {
	for _, version := range removed {
		if err := s.Rename(formatEarlierManifestName(version), formatWithdrawnName(version)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
	}
	if names, err = s.List(""); err != nil {
		return nil, nil, err
	}
	withdrawn = slices.Clone(removed)
	for _, version := range listWithdrawnVersions(names) {
		switch hasBothNames, isHeld := slices.Contains(names, formatEarlierManifestName(version)), findHoldName(names, version) != ""; {
		case hasBothNames && isHeld:
			// See reinstateManifest.
		case hasBothNames:
			err = errors.Join(err, s.Remove(formatWithdrawnName(version)))
		case isHeld:
			err = errors.Join(err, s.reinstateManifest(version), fmt.Errorf("%w at version %d", errNewHold, version))
		default:
			withdrawn = append(withdrawn, version)
		}
	}
	return withdrawn, names, err
}

// reinstateManifest undoes a withdrawal. An unanswered DELETE of that may still remove the manifest from a remote
// location, so the withdrawn name stays there until the hold ends, and the next prune can reinstate it again.
func (s store) reinstateManifest(version quire.Version) error {
	if !s.IsRemote() {
		return s.Rename(formatWithdrawnName(version), formatEarlierManifestName(version))
	}
	content, err := s.readFile(formatWithdrawnName(version))
	if err != nil {
		return err
	}
	return s.writeFile(formatEarlierManifestName(version), content)
}

// checkNotWithdrawn fails if a prune may be removing a file of point. A restore calls it after it has written its hold.
func (s store) checkNotWithdrawn(point *restorePoint) error {
	names, err := s.List("")
	if err != nil {
		return err
	}
	for _, version := range listWithdrawnVersions(names) {
		if point.base.version <= version && version < point.version && !slices.Contains(names, formatEarlierManifestName(version)) {
			return fmt.Errorf("%w %d: a prune is removing the log after version %d", ErrVersionNotRetained, point.version, version)
		}
	}
	if _, err := s.selectManifest(Options{Version: point.base.version}); errors.Is(err, ErrVersionNotRetained) {
		return err
	}
	return nil
}
