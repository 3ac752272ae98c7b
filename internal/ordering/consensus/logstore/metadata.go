package logstore

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Version 2 has the layout of version 1. It keeps release 0.1.0 from opening a log with proposals that
// its state machine would reject.
const (
	oldestMetadataFormatVersion = 1
	metadataFormatVersion       = 2
)

// The copy is written after the metadata file, and before anything depends on the new content. So an older copy
// equals the metadata after a crash before that write.
const metadataCopySuffix = ".copy"

// readMetadata returns the content of the file at path, or of its copy if that file is missing or damaged.
// After it succeeds, both have that content.
func (r *replayer) readMetadata(disk vfs.FS, path string) (encoded []byte, version uint32, err error) {
	encoded, version, err = durable.ReadFileSince(disk, path, oldestMetadataFormatVersion, metadataFormatVersion)
	copied, copyErr := durable.ReadFile(disk, path+metadataCopySuffix, metadataFormatVersion)
	switch {
	case err == nil && (copyErr != nil || !bytes.Equal(encoded, copied)):
		if errors.Is(copyErr, durable.ErrCorrupt) {
			r.repairedDamage = copyErr
		}
		err = durable.WriteFile(disk, path+metadataCopySuffix, metadataFormatVersion, encoded)
	case copyErr == nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt)):
		r.repairedDamage = err
		return copied, metadataFormatVersion, durable.WriteFile(disk, path, metadataFormatVersion, copied)
	}
	return encoded, version, err
}

func (f *Files) writeMetadata() error {
	encoded, err := f.metadata.MarshalVT()
	if err != nil {
		return err
	}
	if err := durable.WriteFile(f.fs, f.metadataPath, metadataFormatVersion, encoded); err != nil {
		return err
	}
	return durable.WriteFile(f.fs, f.metadataPath+metadataCopySuffix, metadataFormatVersion, encoded)
}
