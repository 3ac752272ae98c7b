package quire

import (
	"io"
	"maps"
	"os"
	"reflect"
	"sync"
	"weak"
)

// consumedSources records the readers without Seek that a call with a checkpoint has read. A repeated call would take
// the remainder of such a reader for a changed body, and store it.
type consumedSources struct {
	mutex         sync.Mutex
	readersByPath map[string]weak.Pointer[byte]
}

// openSource refuses a body that an earlier call with checkpointPath may have advanced. The caller calls rewind after an error,
// so that a repeated call reads the same bytes.
func (c *Client) openSource(body io.Reader, checkpointPath string) (rewind func(), err error) {
	if body == nil {
		return nil, newError(CodeInvalidArgument, "body is nil")
	}
	if seeker, isSeeker := body.(io.Seeker); isSeeker {
		// The Seek of a pipe fails.
		if offset, err := seeker.Seek(0, io.SeekCurrent); err == nil && offset != 0 && checkpointPath != "" {
			return nil, newError(CodeInvalidArgument, "body is at offset %d, but an upload with a checkpoint reads it from the start; seek to 0, or pass an io.SectionReader", offset)
		} else if err == nil {
			return func() { _, _ = seeker.Seek(offset, io.SeekStart) }, nil
		}
	}
	if checkpointPath != "" && c.consumedSources.recordReader(body, checkpointPath) {
		if _, err := os.Stat(checkpointPath); err == nil {
			return nil, newError(CodeInvalidArgument, "body cannot seek, and an earlier call with checkpoint %q has read it; pass a new reader of the whole body", checkpointPath)
		}
	}
	return func() {}, nil
}

// recordReader reports whether body is also the previous reader of checkpointPath. Only a pointer has an identity.
func (s *consumedSources) recordReader(body io.Reader, checkpointPath string) (isRepeated bool) {
	value := reflect.ValueOf(body)
	if value.Kind() != reflect.Pointer {
		return false
	}
	reader := weak.Make((*byte)(value.UnsafePointer()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readersByPath == nil {
		s.readersByPath = map[string]weak.Pointer[byte]{}
	}
	maps.DeleteFunc(s.readersByPath, func(_ string, earlier weak.Pointer[byte]) bool { return earlier.Value() == nil })
	isRepeated = s.readersByPath[checkpointPath] == reader
	s.readersByPath[checkpointPath] = reader
	return isRepeated
}
