package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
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

// Open returns the spare copy of a file that is absent.
func (s store) Open(name string) (io.ReadCloser, error) {
	file, err := s.Storage.Open(name)
	subdirectory, fileName, isContent := splitContentName(name)
	if !isContent || !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	spareNames, listErr := s.List(spareDirectoryPrefix + subdirectory)
	if listErr != nil {
		return nil, listErr
	}
	for _, spareName := range spareNames {
		if strings.HasSuffix(spareName, "-"+fileName) {
			if file, err = s.Storage.Open(spareDirectoryPrefix + subdirectory + "/" + spareName); !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
	}
	return file, err
}

// Exists returns false for a file that must be written again, because its removal may still take effect.
func (s store) Exists(name string) (bool, error) {
	if s.HasPendingRemoval(name) {
		return false, nil
	}
	return s.Storage.Exists(name)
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
