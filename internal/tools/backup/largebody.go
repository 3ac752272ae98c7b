package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// verifyingReader returns storage.ErrCorrupt instead of io.EOF, unless source had the body of info.
type verifyingReader struct {
	source    io.Reader
	info      *quire.ObjectInfo
	hash      hash.Hash
	byteCount int64
}

func newVerifyingReader(source io.Reader, info *quire.ObjectInfo) io.Reader {
	return &verifyingReader{source: source, info: info, hash: sha256.New()}
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hash.Write(buffer[:count])
	if r.byteCount += int64(count); err == io.EOF && digest(r.hash.Sum(nil)) != r.info.SHA256 { //nolint:errorlint // A wrapped io.EOF is a closed connection.
		err = fmt.Errorf("%w: %d bytes with SHA-256 %x, expected %d with %x", storage.ErrCorrupt, r.byteCount, r.hash.Sum(nil), r.info.Size, r.info.SHA256)
	}
	return count, err
}

// verifyBody checks that the named file is the body of info, and copies it to observer.
func (s store) verifyBody(name string, info *quire.ObjectInfo, observer io.Writer) error {
	file, err := s.Open(name)
	if err == nil {
		defer file.Close()
		_, err = io.CopyBuffer(observer, newVerifyingReader(file, info), make([]byte, copyBufferBytes))
	}
	if err != nil {
		return fmt.Errorf("%w (the body of key %q)", s.classifyReadError(name, err), info.Key)
	}
	return nil
}

// bodyTransfer copies the large body of info from a snapshot that has it.
type bodyTransfer struct {
	*updater
	snapshot *quire.Snapshot
	info     *quire.ObjectInfo
	counters *progress.Counters
}

// saveBody keeps a remote file, and a local one that is intact.
func (t bodyTransfer) saveBody(ctx context.Context, streamLimit *semaphore.Weighted) error {
	if err := streamLimit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer streamLimit.Release(1)
	name := formatFileName(bodiesName, t.info.SHA256)
	for {
		done := make(chan struct{})
		running, isRunning := t.bodyTransfers.LoadOrStore(name, done)
		if !isRunning {
			defer close(done)
			defer t.bodyTransfers.Delete(name)
			break
		}
		<-running.(chan struct{})
	}
	if isPresent, err := t.Exists(name); err != nil {
		return err
	} else if isPresent && t.IsRemote() {
		t.counters.AddDone(0, t.info.Size)
		return nil
	} else if isPresent {
		if err = t.verifyBody(name, t.info, t.counters.NewWriter(ctx)); !errors.Is(err, ErrDamaged) {
			return err
		}
		t.options.Warn(err.Error() + "; reading it again")
	}
	directory, canResume := t.Storage.(*storage.Directory)
	if !canResume {
		return t.writeWholeBody(ctx, name)
	}
	err := t.resumeBody(ctx, directory, name)
	if errors.Is(err, ErrDamaged) || errors.Is(err, storage.ErrCorrupt) {
		// A power loss may have left unwritten blocks in the partial file.
		if err = t.Remove(name + temporarySuffix); err == nil {
			err = t.resumeBody(ctx, directory, name)
		}
	}
	return err
}

func (t bodyTransfer) writeWholeBody(ctx context.Context, name string) error {
	body, err := t.snapshot.OpenRange(ctx, t.info.Key, 0, -1)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := t.Write(name, io.TeeReader(newVerifyingReader(body, t.info), t.counters.NewWriter(ctx))); err != nil {
		return err
	}
	if t.transferredBytes.Add(t.info.Size); t.IsRemote() {
		return nil
	}
	return t.verifyBody(name, t.info, new(progress.Counters).NewWriter(ctx))
}

// resumeBody appends the part of the body that the partial file lacks, and reads the file back.
func (t bodyTransfer) resumeBody(ctx context.Context, directory *storage.Directory, name string) error {
	partialName, err := directory.AppendPartial(name, func(destination io.Writer, offset int64) error {
		t.counters.AddDone(0, offset)
		body, err := t.snapshot.OpenRange(ctx, t.info.Key, offset, -1)
		if err != nil {
			return err
		}
		defer body.Close()
		writtenBytes, err := body.WriteTo(io.MultiWriter(destination, t.counters.NewWriter(ctx)))
		t.transferredBytes.Add(writtenBytes)
		return err
	})
	if err == nil {
		err = t.verifyBody(partialName, t.info, new(progress.Counters).NewWriter(ctx))
	}
	if err != nil {
		return err
	}
	return t.Rename(partialName, name)
}
