package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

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
	file, err := s.OpenWithHints(name, storage.ReadHints{MayRepeat: s.rereadsLargeBodies})
	if err == nil {
		defer file.Close()
		_, err = io.CopyBuffer(observer, newVerifyingReader(file, info), make([]byte, copyBufferBytes))
	}
	if err != nil {
		return fmt.Errorf("%w (the body of key %q)", s.classifyReadError(name, err), info.Key)
	}
	return nil
}

// bodyStream writes a body of the cluster to destination, from offset on.
type bodyStream func(ctx context.Context, destination io.Writer, offset int64) error

// bodyTransfer copies the large body of info from stream.
type bodyTransfer struct {
	*updater
	info     *quire.ObjectInfo
	stream   bodyStream
	counters *progress.Counters
	// isAbsent is set if a listing has shown that the backup lacks the file.
	isAbsent bool
}

// saveBody keeps a remote file, and a local one that is intact.
func (t bodyTransfer) saveBody(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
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
		t.isAbsent = false
	}
	if t.isAbsent {
		return t.writeWholeBody(ctx, name)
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, pipe := io.Pipe()
	var streaming sync.WaitGroup
	streaming.Go(func() { _ = pipe.CloseWithError(t.stream(ctx, pipe, 0)) })
	err := t.Write(name, io.TeeReader(newVerifyingReader(body, t.info), t.counters.NewWriter(ctx)))
	if err != nil {
		cancel()
	}
	_ = body.Close()
	if streaming.Wait(); err != nil {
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
		var written progress.Counters
		err := t.stream(ctx, io.MultiWriter(destination, t.counters.NewWriter(ctx), written.NewWriter(ctx)), offset)
		t.transferredBytes.Add(written.DoneBytes.Load())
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
