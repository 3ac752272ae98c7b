package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	manifestName    = "manifest"
	checkpointName  = "checkpoint"
	lockName        = "lock"
	sourceName      = "source"
	packsName       = "packs-v2"
	bodiesName      = "bodies"
	temporarySuffix = ".tmp"

	copyBufferBytes = 256 << 10
)

// store reads and writes the files of one backup directory.
type store struct {
	fs        vfs.FS
	directory string
}

func (s store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

func (s store) getFilePath(subdirectory string, name digest) string {
	return s.fs.PathJoin(s.directory, subdirectory, hex.EncodeToString(name[:]))
}

func (s store) hasFile(path string) bool {
	_, err := s.fs.Stat(path)
	return err == nil
}

func parseFileName(name string) (parsed digest, isValid bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(parsed) {
		return parsed, false
	}
	return digest(decoded), true
}

// classifyReadError reports an unreadable file as damaged, so that an update replaces it.
func classifyReadError(path string, err error) error {
	if errors.Is(durable.ClassifyReadError(err, ErrDamaged), ErrDamaged) {
		return newDamageError(path, "is unreadable: %v", err)
	}
	return err
}

// openFile opens a file that the backup must have.
func (s store) openFile(path string) (vfs.File, int64, error) {
	file, err := s.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, newDamageError(path, "is missing")
	} else if err != nil {
		return nil, 0, classifyReadError(path, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// readTable returns the verified table of a pack.
func (s store) readTable(name digest) (table, error) {
	objects, _, err := s.readPackFile(name, false)
	return objects, err
}

// readPack returns the verified table and bodies of a pack.
func (s store) readPack(name digest) (table, map[digest][]byte, error) {
	return s.readPackFile(name, true)
}

func (s store) readPackFile(name digest, withBodies bool) (table, map[digest][]byte, error) {
	path := s.findPackPath(name)
	file, remainingBytes, err := s.openFile(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	readBytes := func(length int64) ([]byte, error) {
		if length > min(remainingBytes, maxTableBytes) {
			return nil, newDamageError(path, "is truncated or has a wrong length: expected %d more bytes, found %d", length, remainingBytes)
		}
		remainingBytes -= length
		data := make([]byte, length)
		_, err := io.ReadFull(file, data)
		return data, classifyReadError(path, err)
	}
	encoded, err := readBytes(tableLengthBytes)
	if err == nil {
		encoded, err = readBytes(int64(binary.LittleEndian.Uint32(encoded)))
	}
	if err != nil {
		return nil, nil, err
	}
	if actual := sha256.Sum256(encoded); actual != name {
		return nil, nil, newDamageError(path, "has a table with SHA-256 %x", actual)
	}
	objects, err := decodeTable(encoded)
	if err != nil {
		return nil, nil, newDamageError(path, "has an invalid table: %v", err)
	}
	if !withBodies {
		return objects, nil, nil
	}
	content, err := readBytes(remainingBytes)
	if err != nil {
		return nil, nil, err
	}
	bodies, err := splitBodies(path, objects, content)
	return objects, bodies, err
}

func splitBodies(path string, objects table, content []byte) (map[digest][]byte, error) {
	bodies := make(map[digest][]byte, len(objects))
	for _, info := range objects.listPackedBodies() {
		if int64(len(content)) < info.Size || sha256.Sum256(content[:info.Size]) != info.SHA256 {
			return nil, newDamageError(path, "does not have the body of key %q with SHA-256 %x", info.Key, info.SHA256)
		}
		bodies[info.SHA256], content = content[:info.Size], content[info.Size:]
	}
	if len(content) > 0 {
		return nil, newDamageError(path, "has %d bytes after its last body", len(content))
	}
	return bodies, nil
}

// writePack creates the pack of objects, whose encoding is encodedTable, and reads it back.
func (s store) writePack(objects table, encodedTable []byte, bodies map[digest][]byte) error {
	_, bodyBytes := objects.countPacked()
	content := make([]byte, 0, tableLengthBytes+len(encodedTable)+int(bodyBytes))
	content = append(binary.LittleEndian.AppendUint32(content, uint32(len(encodedTable))), encodedTable...)
	for _, info := range objects.listPackedBodies() {
		content = append(content, bodies[info.SHA256]...)
	}
	name := sha256.Sum256(encodedTable)
	err := s.writeFile(s.getFilePath(packsName, name), content)
	if err == nil {
		_, _, err = s.readPack(name)
	}
	return err
}

// writeFile gives the file its name only once it is synced.
func (s store) writeFile(path string, content []byte) error {
	file, err := s.fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fs.Rename(path+temporarySuffix, path)
	}
	return err
}

// verifyBody checks that the file at path is the body of info, and copies it to observer.
func (s store) verifyBody(path string, info *quire.ObjectInfo, observer io.Writer) error {
	file, size, err := s.openFile(path)
	if err != nil {
		return fmt.Errorf("%w (the body of key %q)", err, info.Key)
	}
	defer file.Close()
	if size != info.Size {
		return newDamageError(path, "has %d bytes, expected %d (the body of key %q)", size, info.Size, info.Key)
	}
	hash := sha256.New()
	if _, err := io.CopyBuffer(io.MultiWriter(hash, observer), io.LimitReader(file, size), make([]byte, copyBufferBytes)); err != nil {
		return classifyReadError(path, err)
	}
	if actual := digest(hash.Sum(nil)); actual != info.SHA256 {
		return newDamageError(path, "has SHA-256 %x (the body of key %q)", actual, info.Key)
	}
	return nil
}

// removeUnreferenced removes the backup's files in subdirectory that referenced does not name.
func (s store) removeUnreferenced(subdirectory string, referenced map[digest]bool) error {
	names, err := s.fs.List(s.getPath(subdirectory))
	if err != nil {
		return err
	}
	for _, name := range names {
		stem, isTemporary := strings.CutSuffix(name, temporarySuffix)
		if parsed, isValid := parseFileName(stem); isValid && (isTemporary || !referenced[parsed]) {
			if err := s.fs.Remove(s.fs.PathJoin(s.directory, subdirectory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
