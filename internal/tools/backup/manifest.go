package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// manifest describes a complete backup.
type manifest struct {
	version                quire.Version
	objectCount, byteCount int64
	// packs is in key order.
	packs []digest
}

func (m *manifest) encodeManifest() []byte {
	var buffer []byte
	for _, value := range []uint64{m.version, uint64(m.objectCount), uint64(m.byteCount), uint64(len(m.packs))} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, name := range m.packs {
		buffer = append(buffer, name[:]...)
	}
	return buffer
}

func decodeManifest(encoded []byte) (*manifest, error) {
	reader := codec.NewReader(encoded)
	m := &manifest{version: reader.ReadUvarint(), objectCount: int64(reader.ReadUvarint()), byteCount: int64(reader.ReadUvarint())}
	m.packs = make([]digest, reader.ReadCount())
	for index := range m.packs {
		copy(m.packs[index][:], reader.ReadFixed(sha256.Size))
	}
	return m, reader.Finish()
}

func (m *manifest) buildSummary() Summary {
	return Summary{Version: m.version, ObjectCount: m.objectCount, ByteCount: m.byteCount}
}

func (s store) readManifest(warn func(string)) (*manifest, error) {
	path := s.getPath(manifestName)
	payload, err := durable.ReadFile(s.fs, path, formatVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist) && (s.hasFile(s.getPath(checkpointName)) || s.hasFile(s.getPath(packsName))):
		return nil, fmt.Errorf("%w: %s is missing", ErrIncomplete, path)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s does not exist", ErrNotBackup, path)
	case errors.Is(err, durable.ErrCorrupt):
		return nil, newDamageError(path, "fails its checksum")
	case err != nil:
		return nil, err
	}
	m, err := decodeManifest(payload)
	if err != nil {
		return nil, newDamageError(path, "is invalid: %v", err)
	}
	if version := s.readCheckpoint(); version != 0 && version != m.version {
		warn(fmt.Sprintf("an update of the backup to version %d is unfinished; using the complete version %d", version, m.version))
	}
	return m, nil
}

// readCheckpoint returns the version of an unfinished backup, or 0. A lost checkpoint only makes the
// backup continue at a newer version.
func (s store) readCheckpoint() quire.Version {
	payload, _ := durable.ReadFile(s.fs, s.getPath(checkpointName), formatVersion)
	version, _ := binary.Uvarint(payload)
	return version
}

func (s store) writeCheckpoint(version quire.Version) error {
	return durable.WriteFile(s.fs, s.getPath(checkpointName), formatVersion, binary.AppendUvarint(nil, version))
}
