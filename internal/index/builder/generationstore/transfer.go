package generationstore

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	transferPieceBytes = 1 << 20
	transferTimeout    = 10 * time.Second
)

func validateFileName(name string) error {
	if !fileNamePattern.MatchString(name) {
		return errcode.New(errcode.InvalidArgument, "name %.40q is not that of an index file", name)
	}
	return nil
}

func (s *Store) handleRead(ctx context.Context, request *builderpb.ReadFileRequest) (*builderpb.ReadFileResponse, error) {
	if err := validateFileName(request.Name); err != nil {
		return nil, err
	}
	input, err := s.env.FS.Open(s.GetDirectory(DecodeLocation(request.Location)).GetPath(request.Name))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	if request.Offset >= uint64(info.Size()) {
		return &builderpb.ReadFileResponse{}, nil
	}
	data := make([]byte, min(transferPieceBytes, uint64(info.Size())-request.Offset))
	if err := s.env.Background.Maintenance.WaitForBytes(ctx, len(data)); err != nil {
		return nil, err
	}
	byteCount, err := input.ReadAt(data, int64(request.Offset))
	// An unreadable file ends early, which the receiver reports as damage.
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	return &builderpb.ReadFileResponse{Data: data[:byteCount]}, nil
}

// CopyGeneration makes the directory hold the generation of source, and transfers only the files
// that it lacks. A file in trusted is checked by size, and any other by checksum.
//
// After an error the previous manifest is still in force, and the next call resumes. If
// allowsPartial, a segment that cannot be copied is no error: the generation then lacks its file.
// A timeout is always an error, since every further file would probably take as long.
func (d *Directory) CopyGeneration(ctx context.Context, source Source, trusted []*builderpb.File, allowsPartial bool) error {
	if err := d.EnsureExists(); err != nil {
		return err
	}
	files := ListFiles(source.Manifest)
	previous, _ := d.ReadManifest()
	d.RemoveOtherFiles(slices.Concat(files, ListFiles(previous)))
	hasChanged := !proto.Equal(previous, source.Manifest)
	for _, file := range files {
		if err := validateFileName(file.GetName()); err != nil {
			return err
		}
		isTrusted := slices.ContainsFunc(trusted, func(other *builderpb.File) bool { return other.Name == file.Name })
		if d.HasFile(file) && (isTrusted || d.verifyAndSyncFile(ctx, d.store.env.Background.Maintenance, file) == nil) {
			continue
		}
		hasChanged = true
		isOptional := allowsPartial && slices.Contains(source.Manifest.Segments, file)
		if err := d.copyFile(ctx, source, file); err != nil && (!isOptional || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)) {
			return err
		}
	}
	if !hasChanged {
		return nil
	}
	if err := d.WriteManifest(source.Manifest); err != nil {
		return err
	}
	d.RemoveOtherFiles(files)
	return nil
}

// CopyFiles copies those of files that the directory lacks from source, and adds them to no manifest.
func (d *Directory) CopyFiles(ctx context.Context, source Source, files []*builderpb.File) error {
	if err := d.EnsureExists(); err != nil {
		return err
	}
	for _, file := range files {
		err := validateFileName(file.GetName())
		if err == nil && !d.HasFile(file) {
			err = d.copyFile(ctx, source, file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyAndSyncFile accepts a file of an earlier process. Unless the manifest names it, its sync may have
// failed or never run.
func (d *Directory) verifyAndSyncFile(ctx context.Context, limiter *throttle.Limiter, file *builderpb.File) error {
	manifest, _ := d.ReadManifest()
	if !slices.ContainsFunc(ListFiles(manifest), func(synced *builderpb.File) bool { return synced.GetName() == file.Name }) {
		opened, err := d.fs.OpenReadWrite(d.GetPath(file.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(durable.RewriteRange(opened, 0, int64(file.Size)), opened.Sync(), opened.Close()); err != nil {
			return err
		}
	}
	return d.ReadFile(ctx, limiter, file, io.Discard)
}

// linkLocalCopy reports whether it could link an intact copy of file from another directory of the
// node, such as that of a partition which was split or moved. File names are unique in the cluster.
func (d *Directory) linkLocalCopy(ctx context.Context, file *builderpb.File) bool {
	for _, location := range d.store.ListLocations() {
		other := d.store.GetDirectory(location)
		if other.HasFile(file) && other.verifyAndSyncFile(ctx, nil, file) == nil && d.fs.Link(other.GetPath(file.Name), d.GetPath(file.Name)) == nil {
			return true
		}
	}
	return false
}

func (d *Directory) copyFile(ctx context.Context, source Source, expected *builderpb.File) error {
	env, path := d.store.env, d.GetPath(expected.Name)
	_ = d.fs.Remove(path)
	if source.Node == env.NodeID && d.fs.Link(d.store.GetDirectory(source.Location).GetPath(expected.Name), path) == nil || d.linkLocalCopy(ctx, expected) {
		return nil
	}
	actual, err := d.WriteFile(ctx, env.Background.Maintenance, expected.Name, func(output io.Writer) error {
		for offset := uint64(0); offset < expected.Size; {
			callContext, cancel := context.WithTimeout(ctx, transferTimeout)
			request := &builderpb.ReadFileRequest{Location: source.Location.Encode(), Name: expected.Name, Offset: offset}
			response, err := readMethod.Call(callContext, env.Peers.GetPeer(source.Node), request)
			cancel()
			if err != nil || len(response.Data) == 0 {
				return err
			}
			if _, err := output.Write(response.Data); err != nil {
				return err
			}
			offset += uint64(len(response.Data))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err = d.compareFiles(actual, expected); err != nil {
		_ = d.fs.Remove(path)
	}
	return err
}
