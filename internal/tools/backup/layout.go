package backup

import (
	"errors"
	"io/fs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// legacyPacksName is where releases through 0.3.0 keep the packs. They update only a directory that has
// it, and their updates remove versions that this release retains.
const legacyPacksName = "packs"

// findPackPath returns the path of a pack in either layout.
func (s store) findPackPath(name digest) string {
	path, legacyPath := s.getFilePath(packsName, name), s.getFilePath(legacyPacksName, name)
	if !s.hasFile(path) && s.hasFile(s.getPath(legacyPacksName)) {
		return legacyPath
	}
	return path
}

func (s store) hasPackDirectory() bool {
	return s.hasFile(s.getPath(packsName)) || s.hasFile(s.getPath(legacyPacksName))
}

// listPackFiles returns the file names in the pack directories of both layouts.
func (s store) listPackFiles() (names []string, err error) {
	for _, subdirectory := range []string{packsName, legacyPacksName} {
		found, err := s.fs.List(s.getPath(subdirectory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		names = append(names, found...)
	}
	return names, nil
}

// migrateLayout moves the packs out of legacyPacksName. Every version stays readable after each step.
func (s store) migrateLayout() error {
	legacyDirectory, directory := s.getPath(legacyPacksName), s.getPath(packsName)
	names, err := s.fs.List(legacyDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !s.hasFile(directory) {
		err = s.fs.Rename(legacyDirectory, directory)
	} else if err = s.mergePacks(legacyDirectory, directory, names); err == nil {
		err = s.fs.RemoveAll(legacyDirectory)
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, s.directory)
}

// mergePacks moves each named file unless directory has it as an intact pack. A copy of a backup that
// was updated without deleting files has both directories.
func (s store) mergePacks(legacyDirectory, directory string, names []string) error {
	for _, fileName := range names {
		path := s.fs.PathJoin(directory, fileName)
		if name, isPack := parseFileName(fileName); isPack && s.hasFile(path) {
			if _, _, err := s.readPack(name); err == nil {
				continue
			} else if !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		if err := s.fs.Rename(s.fs.PathJoin(legacyDirectory, fileName), path); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(s.fs, directory)
}
