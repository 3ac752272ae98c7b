package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
)

// checkUnmodified fails if file was written since the inspection of e. The bytes read could then mix
// two of its versions.
func checkUnmodified(file *os.File, e entry) error {
	info, err := file.Stat()
	if err == nil && (info.Size() != e.size || !info.ModTime().Equal(e.modificationTime)) {
		return fmt.Errorf("%q changed while it was read: it has %d bytes and modification time %v, expected %d and %v",
			e.path, info.Size(), info.ModTime(), e.size, e.modificationTime)
	}
	return err
}

// DetectModification returns a reader of source that returns an error instead of io.EOF if source is a
// regular file that is written after this call, or a pipe whose writer was interrupted along with ctx.
func DetectModification(ctx context.Context, source io.Reader) io.Reader {
	file, isFile := source.(*os.File)
	if !isFile {
		return source
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return &checkedReader{ctx: ctx, file: file, inspected: entry{path: file.Name(), size: info.Size(), modificationTime: info.ModTime()}}
	}
	return pipeReader{ctx: ctx, pipe: file}
}

// rereadStepBytes is how much of a file is read again between two checks of the context.
const rereadStepBytes = 16 << 20

type checkedReader struct {
	ctx       context.Context
	file      *os.File
	inspected entry
	// hash covers the readBytes bytes that Read has returned.
	hash      maphash.Hash
	readBytes int64
	// endErr is the result of the checks at the end of the file.
	endErr error
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	if r.endErr != nil {
		return 0, r.endErr
	}
	byteCount, err := r.file.Read(buffer)
	_, _ = r.hash.Write(buffer[:byteCount])
	r.readBytes += int64(byteCount)
	if errors.Is(err, io.EOF) {
		r.endErr = cmp.Or(r.verifyContent(), err)
		err = r.endErr
	}
	return byteCount, err
}

// verifyContent reads the file a second time, because a write through a shared mapping, or within one
// tick of the file system's clock, leaves the modification time unchanged.
func (r *checkedReader) verifyContent() error {
	// A file of /proc has size 0, and other content at each read.
	if err := checkUnmodified(r.file, r.inspected); err != nil || r.inspected.size == 0 {
		return err
	}
	endOffset, err := r.file.Seek(0, io.SeekCurrent)
	expectedSum := r.hash.Sum64()
	r.hash.Reset()
	for offset := endOffset - r.readBytes; offset < endOffset && err == nil; offset += rereadStepBytes {
		_, err = io.Copy(&r.hash, io.LimitReader(io.NewSectionReader(r.file, offset, rereadStepBytes), endOffset-offset))
		err = cmp.Or(err, r.ctx.Err())
	}
	if err == nil && r.hash.Sum64() != expectedSum {
		return fmt.Errorf("%q changed while it was read: a second read returned other bytes", r.inspected.path)
	}
	return err
}
