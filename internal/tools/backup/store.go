package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

const (
	manifestName    = "manifest"
	checkpointName  = "checkpoint"
	sourceName      = "source"
	packsName       = "packs-v2"
	bodiesName      = "bodies"
	temporarySuffix = storage.TemporarySuffix

	copyBufferBytes = 256 << 10
	// maxFileBytes bounds each file but a large body.
	maxFileBytes = 256 << 20
	// maxRemovalBatchCount bounds the files whose removal a killed prune leaves pending.
	maxRemovalBatchCount = 1000
)

// store reads and writes the files of one backup.
type store struct {
	storage.Storage
	// scratch has the derived packs. It is nil except after replayPoint.
	scratch *scratch
	// rereadsPacks and rereadsLargeBodies make a remote storage cache those files whole. It caches tables and all other files anyway.
	rereadsPacks, rereadsLargeBodies bool
	// defersBodyChecks makes a verification require only the presence of bodies, since each is checked when it is restored.
	defersBodyChecks bool
	// discardCache is the result of storage.EnableDownloadCache, or nil.
	discardCache func()
}

// openStore returns a store for use until ctx ends.
func openStore(ctx context.Context, options Options) (files store, err error) {
	if files.Storage = storage.NewDirectory(options.FS, options.Directory); storage.IsS3URL(options.Directory) {
		files.Storage, err = storage.OpenS3(ctx, options.Directory, options.S3Endpoint)
	}
	if err == nil && options.cachesDownloads {
		files.discardCache = storage.EnableDownloadCache(files.Storage, os.TempDir())
	}
	if err == nil {
		files.Storage, err = storage.ApplyKey(files.Storage, options.Key, sourceName, checkpointName, manifestName)
	}
	return files, err
}

func formatFileName(subdirectory string, name digest) string {
	return subdirectory + "/" + hex.EncodeToString(name[:])
}

func parseFileName(name string) (parsed digest, isValid bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(parsed) {
		return parsed, false
	}
	return digest(decoded), true
}

func (s store) newDamageError(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, s.Locate(name), fmt.Sprintf(format, arguments...))
}

// classifyReadError reports a missing or unreadable file as damaged, so that an update replaces it.
func (s store) classifyReadError(name string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s.newDamageError(name, "is missing")
	case errors.Is(err, storage.ErrCorrupt):
		return s.newDamageError(name, "is unreadable: %v", err)
	}
	return err
}

// readFile returns up to maxFileBytes of a file.
func (s store) readFile(name string) ([]byte, error) {
	file, err := s.OpenWithHints(name, storage.ReadHints{MayRepeat: true})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// readHashedFile returns a file that the backup must have, with the expected SHA-256.
func (s store) readHashedFile(name string, expected digest) ([]byte, error) {
	content, err := s.readFile(name)
	if actual := sha256.Sum256(content); err == nil && actual != expected {
		return nil, s.newDamageError(name, "has SHA-256 %x", actual)
	}
	return content, s.classifyReadError(name, err)
}

// readVersionedFile decodes a result of durable.EncodeFile. The error wraps fs.ErrNotExist for an absent file.
func (s store) readVersionedFile(name string, oldestFormat, newestFormat uint32) (payload []byte, format uint32, err error) {
	content, err := s.readFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	} else if err == nil {
		payload, format, err = durable.DecodeFile(s.Locate(name), content, oldestFormat, newestFormat)
	}
	if errors.Is(err, durable.ErrCorrupt) {
		return nil, 0, s.newDamageError(name, "fails its checksum")
	}
	return payload, format, s.classifyReadError(name, err)
}

// readTable returns the verified table of a pack.
func (s store) readTable(name digest) (table, error) {
	objects, _, err := s.readAnyPack(name, false)
	return objects, err
}

// readPack returns the verified table and bodies of a pack.
func (s store) readPack(name digest) (table, map[digest][]byte, error) {
	return s.readAnyPack(name, true)
}

func (s store) readPackFile(name digest, withBodies bool) (table, map[digest][]byte, error) {
	file, path, err := s.openPack(name, storage.ReadHints{IsPartial: !withBodies, MayRepeat: !withBodies || s.rereadsPacks})
	if err != nil {
		return nil, nil, s.classifyReadError(path, err)
	}
	defer file.Close()
	readAtMost := func(length int64) ([]byte, error) {
		length = min(length, maxTableBytes)
		data := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
		_, err := data.ReadFrom(io.LimitReader(file, length))
		return data.Bytes(), s.classifyReadError(path, err)
	}
	readBytes := func(length int64) ([]byte, error) {
		data, err := readAtMost(length)
		if err == nil && int64(len(data)) < length {
			return nil, s.newDamageError(path, "is truncated or has a wrong length: expected %d more bytes, found %d", length, len(data))
		}
		return data, err
	}
	encoded, err := readBytes(tableLengthBytes)
	if err == nil {
		encoded, err = readBytes(int64(binary.LittleEndian.Uint32(encoded)))
	}
	if err != nil {
		return nil, nil, err
	}
	if actual := sha256.Sum256(encoded); actual != name {
		return nil, nil, s.newDamageError(path, "has a table with SHA-256 %x", actual)
	}
	objects, err := decodeTable(encoded)
	if err != nil {
		return nil, nil, s.newDamageError(path, "has an invalid table: %v", err)
	}
	if !withBodies {
		return objects, nil, nil
	}
	_, bodyBytes := objects.countPacked()
	content, err := readAtMost(bodyBytes + 1)
	if err != nil {
		return nil, nil, err
	}
	bodies, err := s.splitBodies(path, objects, content)
	return objects, bodies, err
}

func (s store) splitBodies(path string, objects table, content []byte) (map[digest][]byte, error) {
	bodies := make(map[digest][]byte, len(objects))
	for _, info := range objects.listPackedBodies() {
		if int64(len(content)) < info.Size || sha256.Sum256(content[:info.Size]) != info.SHA256 {
			return nil, s.newDamageError(path, "does not have the body of key %q with SHA-256 %x", info.Key, info.SHA256)
		}
		bodies[info.SHA256], content = content[:info.Size], content[info.Size:]
	}
	if len(content) > 0 {
		return nil, s.newDamageError(path, "has bytes after its last body")
	}
	return bodies, nil
}

// writePack creates the pack of objects, whose encoding is encodedTable, and reads a local one back.
func (s store) writePack(objects table, encodedTable []byte, bodies map[digest][]byte) error {
	_, bodyBytes := objects.countPacked()
	content := make([]byte, 0, tableLengthBytes+len(encodedTable)+int(bodyBytes))
	content = append(binary.LittleEndian.AppendUint32(content, uint32(len(encodedTable))), encodedTable...)
	for _, info := range objects.listPackedBodies() {
		content = append(content, bodies[info.SHA256]...)
	}
	name := sha256.Sum256(encodedTable)
	err := s.writeFile(formatFileName(packsName, name), content)
	if err == nil && !s.IsRemote() {
		_, _, err = s.readPack(name)
	}
	return err
}

func (s store) writeFile(name string, content []byte) error {
	return s.Write(name, bytes.NewReader(content))
}

// writeVerifiedFile is writeFile that reads a local file back.
func (s store) writeVerifiedFile(name string, content []byte) error {
	expected := sha256.Sum256(content)
	err := s.writeFile(name, content)
	if err == nil && !s.IsRemote() {
		_, err = s.readHashedFile(name, expected)
	}
	return err
}

// removeUnreferenced removes the backup's files in subdirectory that referenced does not name.
func (u *updater) removeUnreferenced(ctx context.Context, subdirectory string, referenced map[digest]bool) error {
	err := u.removeMatching(ctx, subdirectory, func(name string) bool {
		parsed, isValid := parseFileName(name)
		return isValid && !referenced[parsed]
	})
	if _, _, isContent := splitContentName(subdirectory + "/"); err == nil && isContent {
		err = u.removeUnreferencedSpares(ctx, subdirectory, referenced)
	}
	return err
}

// removeMatching removes the files in subdirectory, finished or not, whose final names satisfy isRemoved.
func (u *updater) removeMatching(ctx context.Context, subdirectory string, isRemoved func(name string) bool) error {
	names, err := u.List(subdirectory)
	if err != nil {
		return err
	}
	var removed []string
	for _, name := range names {
		if isRemoved(strings.TrimSuffix(name, temporarySuffix)) {
			removed = append(removed, subdirectory+"/"+name)
		}
	}
	for batch := range slices.Chunk(removed, maxRemovalBatchCount) {
		if err := u.removeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (u *updater) removeBatch(ctx context.Context, names []string) error {
	removal, err := u.BeginRemoval(names)
	if err != nil {
		return err
	}
	err = u.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		for _, name := range names {
			if ctx.Err() == nil {
				submit(func() error { return u.Remove(name) })
			}
		}
		return ctx.Err()
	})
	return cmp.Or(err, removal.Close())
}
