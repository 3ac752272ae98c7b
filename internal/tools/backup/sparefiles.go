package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// A pack or a large body has the name of its content, so a late DELETE of an earlier prune could remove it after it was
// saved again. While that is possible, the file also gets a spare copy, under a name that no DELETE has had.
const spareDirectoryPrefix = "spare-"

// splitContentName returns false unless name is that of a pack or a large body.
func splitContentName(name string) (subdirectory, fileName string, isContent bool) {
	subdirectory, fileName = path.Dir(name), path.Base(name)
	return subdirectory, fileName, subdirectory == packsName || subdirectory == bodiesName
}

// parseSpareName returns the name of the file that the spare copy name has.
func parseSpareName(name string) (digest, bool) {
	_, fileName, _ := strings.Cut(name, "-")
	return parseFileName(fileName)
}

func (s store) Open(name string) (io.ReadCloser, error) {
	return s.OpenWithHints(name, storage.ReadHints{})
}

// OpenWithHints returns the spare copy of a file that is absent.
func (s store) OpenWithHints(name string, hints storage.ReadHints) (io.ReadCloser, error) {
	file, err := s.Storage.OpenWithHints(name, hints)
	subdirectory, fileName, isContent := splitContentName(name)
	if !isContent || !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	spareNames, listErr := s.listSpareCopies(subdirectory, fileName)
	for _, spareName := range spareNames {
		if file, err = s.Storage.OpenWithHints(spareName, hints); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return file, cmp.Or(listErr, err)
}

func (s store) listSpareCopies(subdirectory, fileName string) (spareNames []string, err error) {
	names, err := s.List(spareDirectoryPrefix + subdirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, "-"+fileName) {
			spareNames = append(spareNames, spareDirectoryPrefix+subdirectory+"/"+name)
		}
	}
	return spareNames, nil
}

// Exists counts a file whose removal may still take effect only if it has a spare copy for which that is not so.
func (s store) Exists(name string) (bool, error) {
	isPresent, err := s.Storage.Exists(name)
	if subdirectory, fileName, _ := splitContentName(name); isPresent && s.HasPendingRemoval(name) {
		spareNames, err := s.listSpareCopies(subdirectory, fileName)
		return slices.ContainsFunc(spareNames, func(spareName string) bool { return !s.HasPendingRemoval(spareName) }), err
	}
	return isPresent, err
}

// Write first saves a spare copy of a file whose removal may still take effect.
func (s store) Write(name string, content io.Reader) error {
	subdirectory, fileName, isContent := splitContentName(name)
	if !isContent || !s.HasPendingRemoval(name) {
		return s.Storage.Write(name, content)
	}
	spareName := spareDirectoryPrefix + subdirectory + "/" + rand.Text() + "-" + fileName
	if err := s.Storage.Write(spareName, content); err != nil {
		return err
	}
	spare, err := s.Storage.Open(spareName)
	if err != nil {
		return err
	}
	defer spare.Close()
	return s.Storage.Write(name, spare)
}

// removeUnreferencedSpares is removeUnreferenced for the spare copies of the files in subdirectory.
func (u *updater) removeUnreferencedSpares(ctx context.Context, subdirectory string, referenced map[digest]bool) error {
	return u.removeMatching(ctx, spareDirectoryPrefix+subdirectory, func(name string) bool {
		parsed, isValid := parseSpareName(name)
		return isValid && !referenced[parsed]
	})
}
