package generationstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	manifestName          = "MANIFEST"
	manifestFormatVersion = 1
	spillDirectoryName    = "spill"
	bufferBytes           = 256 << 10
	// writebackBytes bounds each write-back of a file, during which the syncs of commits wait for the disk.
	writebackBytes = 256 << 10
)

// ErrDamaged reports a file that differs from its manifest entry.
var ErrDamaged = errors.New("damaged index file")

var fileNamePattern = regexp.MustCompile(`^[0-9a-f]{16}\.[a-z]+$`)

// NewFileName returns a name that no other file on any node has.
func NewFileName(extension string) string { return fmt.Sprintf("%016x.%s", rand.Uint64(), extension) }

// ListFiles returns every file that manifest names. manifest may be nil.
func ListFiles(manifest *builderpb.Manifest) []*builderpb.File {
	if manifest == nil {
		return nil
	}
	return append([]*builderpb.File{manifest.Bindings, manifest.ContentTable}, manifest.Segments...)
}

// Directory holds the files of one lineage.
type Directory struct {
	Location Location
	store    *Store
	fs       vfs.FS
	path     string
}

// GetPath returns the path of the file with the given name.
func (d *Directory) GetPath(name string) string { return d.fs.PathJoin(d.path, name) }

// EnsureExists creates the directory if it has not been created yet or was deleted.
func (d *Directory) EnsureExists() error {
	if _, err := d.fs.Stat(d.path); err == nil {
		return nil
	}
	return durable.MakeDirectory(d.fs, d.path)
}

// GetSpillPath returns the subdirectory for temporary files, which need not exist.
func (d *Directory) GetSpillPath() string { return d.GetPath(spillDirectoryName) }

// ReadManifest returns the current manifest.
func (d *Directory) ReadManifest() (*builderpb.Manifest, error) {
	payload, err := durable.ReadFile(d.fs, d.GetPath(manifestName), manifestFormatVersion)
	if err != nil {
		return nil, err
	}
	manifest := &builderpb.Manifest{}
	if err := manifest.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	return manifest, nil
}

// WriteManifest replaces the manifest. The files that it names have been synced.
func (d *Directory) WriteManifest(manifest *builderpb.Manifest) error {
	payload, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	if err := durable.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	return durable.WriteFile(d.fs, d.GetPath(manifestName), manifestFormatVersion, payload)
}

// RemoveOtherFiles deletes every generation file that is not in kept. A file that cannot be deleted
// costs only space until the next call.
func (d *Directory) RemoveOtherFiles(kept []*builderpb.File) {
	names, _ := d.fs.List(d.path)
	for _, name := range names {
		if fileNamePattern.MatchString(name) && !slices.ContainsFunc(kept, func(file *builderpb.File) bool { return file.GetName() == name }) {
			_ = d.fs.Remove(d.GetPath(name))
		}
	}
}

// checksumWriter sums and throttles the bytes that pass through it.
type checksumWriter struct {
	ctx         context.Context
	limiter     *throttle.Limiter
	destination io.Writer
	file        *builderpb.File
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	if err := w.limiter.WaitForBytes(w.ctx, len(data)); err != nil {
		return 0, err
	}
	w.file.Size += uint64(len(data))
	w.file.Checksum = codec.UpdateChecksum(w.file.Checksum, data)
	return w.destination.Write(data)
}

// pacedWriter starts a write-back after every writebackBytes, once the previous one has ended.
type pacedWriter struct {
	file                    vfs.File
	length, writebackLength int64
}

func (w *pacedWriter) Write(data []byte) (byteCount int, err error) {
	for part := range slices.Chunk(data, writebackBytes) {
		if _, err := w.file.Write(part); err != nil {
			return byteCount, err
		}
		byteCount += len(part)
		if w.length += int64(len(part)); w.length-w.writebackLength >= writebackBytes {
			w.writebackLength = w.length
			if _, err := w.file.SyncTo(w.length); err != nil {
				return byteCount, err
			}
		}
	}
	return byteCount, nil
}

// WriteFile creates and syncs a file with the output of write. limiter may be nil.
func (d *Directory) WriteFile(ctx context.Context, limiter *throttle.Limiter, name string, write func(io.Writer) error) (*builderpb.File, error) {
	output, err := d.fs.Create(d.GetPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file := &builderpb.File{Name: name}
	buffered := bufio.NewWriterSize(&checksumWriter{ctx: ctx, limiter: limiter, destination: &pacedWriter{file: output}, file: file}, bufferBytes)
	if err = errors.Join(write(buffered), buffered.Flush()); err == nil {
		err = output.Sync()
	}
	if err = errors.Join(err, output.Close()); err != nil {
		_ = d.fs.Remove(d.GetPath(name))
		return nil, fmt.Errorf("write %s: %w", d.GetPath(name), err)
	}
	return file, nil
}

func (d *Directory) copyOut(ctx context.Context, limiter *throttle.Limiter, name string, destination io.Writer) (*builderpb.File, error) {
	input, err := d.fs.Open(d.GetPath(name))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file := &builderpb.File{Name: name}
	// The anonymous struct hides WriteTo, which would bypass the buffer.
	_, err = io.CopyBuffer(&checksumWriter{ctx: ctx, limiter: limiter, destination: destination, file: file}, struct{ io.Reader }{input}, make([]byte, bufferBytes))
	return file, durable.ClassifyReadError(err, ErrDamaged)
}

// DescribeFile returns the manifest entry of a file that the caller has just written and synced.
func (d *Directory) DescribeFile(ctx context.Context, name string) (*builderpb.File, error) {
	return d.copyOut(ctx, nil, name, io.Discard)
}

// ReadFile writes the content of a file to destination, and then verifies it against expected.
func (d *Directory) ReadFile(ctx context.Context, limiter *throttle.Limiter, expected *builderpb.File, destination io.Writer) error {
	actual, err := d.copyOut(ctx, limiter, expected.GetName(), destination)
	if err != nil {
		return err
	}
	return d.compareFiles(actual, expected)
}

func (d *Directory) compareFiles(actual, expected *builderpb.File) error {
	if actual.Size == expected.GetSize() && actual.Checksum == expected.GetChecksum() {
		return nil
	}
	return fmt.Errorf("%s has %d bytes with checksum %08x, expected %d with %08x: %w",
		d.GetPath(actual.Name), actual.Size, actual.Checksum, expected.GetSize(), expected.GetChecksum(), ErrDamaged)
}

// HasFile reports whether the file exists with the expected size. It reads no content.
func (d *Directory) HasFile(expected *builderpb.File) bool {
	info, err := d.fs.Stat(d.GetPath(expected.GetName()))
	return err == nil && uint64(info.Size()) == expected.GetSize()
}
