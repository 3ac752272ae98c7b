package filetree

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// maxFileNameBytes is the limit for one path segment on common file systems.
const maxFileNameBytes = 255

// pathMapper maps keys, which must arrive in ascending order, to relative file paths.
type pathMapper struct {
	prefix string
	// fileKeys holds the accepted keys that are prefixes of the latest key, shortest first. Any
	// other earlier key cannot be a prefix of a later one.
	fileKeys []string
}

// mapKey returns the path of key below the export directory, or why key has none.
func (m *pathMapper) mapKey(key string) (string, error) {
	path, err := m.mapRelativeKey(key, key[len(m.prefix):])
	if err == nil {
		m.fileKeys = append(m.fileKeys, key)
	}
	return path, err
}

func (m *pathMapper) mapRelativeKey(key, relativeKey string) (string, error) {
	if err := validateSegments(relativeKey); err != nil {
		return "", fmt.Errorf("key %q: %w", key, err)
	}
	path, err := filepath.Localize(relativeKey)
	if err != nil {
		return "", fmt.Errorf("key %q: it has a character that a file name cannot contain", key)
	}
	for len(m.fileKeys) > 0 && !strings.HasPrefix(key, m.fileKeys[len(m.fileKeys)-1]) {
		m.fileKeys = m.fileKeys[:len(m.fileKeys)-1]
	}
	for _, fileKey := range m.fileKeys {
		if key[len(fileKey)] == '/' {
			return "", fmt.Errorf("key %q: the object %q would be both a file and a directory", key, fileKey)
		}
	}
	return path, nil
}

// mapFolderMarker returns the directory for which an empty object stands whose key ends with a slash.
func (m *pathMapper) mapFolderMarker(key string) (string, error) {
	if key == m.prefix {
		return ".", nil
	}
	return m.mapRelativeKey(key, strings.TrimSuffix(key[len(m.prefix):], "/"))
}

func validateSegments(relativeKey string) error {
	for segment := range strings.SplitSeq(relativeKey, "/") {
		switch {
		case segment == "":
			return errors.New("it has an empty path segment")
		case segment == "." || segment == "..":
			return fmt.Errorf("it has the path segment %q", segment)
		case len(segment) > maxFileNameBytes:
			return fmt.Errorf("it has a path segment of %d bytes; the limit for a file name is %d", len(segment), maxFileNameBytes)
		}
	}
	return nil
}
