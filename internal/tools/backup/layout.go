package backup

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// legacyPacksName is where releases through 0.3.0 keep the packs. They update only a directory that has
// it, and their updates remove versions that this release retains.
const legacyPacksName = "packs"

// openPack opens a pack in either layout, and returns its file name.
func (s store) openPack(name digest, hints storage.ReadHints) (io.ReadCloser, string, error) {
	fileName, legacyName := formatFileName(packsName, name), formatFileName(legacyPacksName, name)
	file, err := s.OpenWithHints(fileName, hints)
	if errors.Is(err, fs.ErrNotExist) {
		if file, err := s.OpenWithHints(legacyName, hints); !errors.Is(err, fs.ErrNotExist) {
			return file, legacyName, err
		}
	}
	return file, fileName, err
}

func hasPackDirectory(names []string) bool {
	return slices.Contains(names, packsName) || slices.Contains(names, legacyPacksName)
}

// listPackFiles returns the file names in the pack directories of both layouts.
func (s store) listPackFiles() (names []string, err error) {
	for _, subdirectory := range []string{packsName, legacyPacksName} {
		found, err := s.List(subdirectory)
		if err != nil {
			return nil, err
		}
		names = append(names, found...)
	}
	return names, nil
}

// migrateLayout moves each file out of legacyPacksName, unless packsName has it as an intact pack. A copy of a backup that
// was updated without deleting files has both directories. Every version stays readable after each step.
func (s store) migrateLayout() error {
	names, err := s.List(legacyPacksName)
	for _, fileName := range names {
		if err := s.migratePack(fileName); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return s.Remove(legacyPacksName)
}

func (s store) migratePack(fileName string) error {
	from, to := legacyPacksName+"/"+fileName, packsName+"/"+fileName
	isDuplicate, err := s.Exists(to)
	if name, isPack := parseFileName(fileName); isPack && isDuplicate {
		if _, _, err = s.readPack(name); err == nil {
			return s.Remove(from)
		}
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	return s.Rename(from, to)
}
