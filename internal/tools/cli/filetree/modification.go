package filetree

import (
	"cmp"
	"errors"
	"fmt"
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

// DetectModification returns a reader of source. If source is a regular file that is written after
// this call, the reader returns an error instead of io.EOF.
func DetectModification(source io.Reader) io.Reader {
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return &checkedReader{file, entry{path: file.Name(), size: info.Size(), modificationTime: info.ModTime()}}
		}
	}
	return source
}

type checkedReader struct {
	file      *os.File
	inspected entry
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.file.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(checkUnmodified(r.file, r.inspected), err)
	}
	return byteCount, err
}
