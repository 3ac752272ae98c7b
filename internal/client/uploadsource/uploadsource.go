// Package uploadsource keeps a repeated upload of the Go client from storing only the remainder of a reader
// that an earlier call has advanced.
package uploadsource

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/client/checkpointfile"
)

// maxSourceHeadBytes is how much of a repeated body is compared with that of the failed call.
const maxSourceHeadBytes = 64 << 10

// failedReads maps a readerIdentity, or the path of a checkpoint, to the failedRead of a body that could not be rewound.
// It is global, since the repeated call may use a new Client.
var failedReads sync.Map

// failedRead describes what a failed call has read, or an Upload whose commit may yet fail.
type failedRead struct {
	// isCommitted is that of the Upload, or nil after a failed call.
	isCommitted *atomic.Bool
	// isExhausted is set if the body has ended, so that its remainder is empty.
	isExhausted bool
	// headBytes and headDigest describe the start of the body. They are set only with a checkpoint.
	headBytes  int
	headDigest [sha256.Size]byte
}

type readerIdentity struct {
	readerType reflect.Type
	pointer    weak.Pointer[byte]
}

// Source is the body of one call. Its Read fails for the remainder of a body that an earlier call has read.
type Source struct {
	body           io.Reader
	checkpointPath string
	// seeker is nil unless body has reported initialOffset.
	seeker        io.Seeker
	initialOffset int64
	// emptyBodyErr, unless it is nil, replaces an io.EOF before the first byte.
	emptyBodyErr error
	// expectedHead is nil, or the start that the body has yet to match.
	expectedHead *failedRead
	// isPredecessorCommitted is nil, or the isCommitted of the last Upload that has read bytes of body.
	isPredecessorCommitted *atomic.Bool

	head              []byte
	hasData, hasEnded bool
}

// OpenSource refuses a body that an earlier call has advanced. After a success, the caller calls EndUpload.
func OpenSource(body io.Reader, checkpointPath string) (*Source, error) {
	if body == nil {
		return nil, errcode.New(errcode.InvalidArgument, "body is nil")
	}
	source := &Source{body: body, checkpointPath: checkpointPath}
	if seeker, isSeeker := body.(io.Seeker); isSeeker {
		// The Seek of a pipe fails.
		if offset, err := seeker.Seek(0, io.SeekCurrent); err == nil {
			source.seeker, source.initialOffset = seeker, offset
		}
	}
	if offset := source.initialOffset; offset != 0 && checkpointPath != "" {
		return nil, errcode.New(errcode.InvalidArgument, "body is at offset %d, but an upload with a checkpoint reads it from the start; seek to 0, or pass an io.SectionReader", offset)
	} else if offset != 0 {
		source.emptyBodyErr = fmt.Errorf("it is at its end, offset %d; seek to its start, or pass an io.SectionReader", offset)
	}
	if identity, pointer := identifyReader(body); pointer != nil {
		if earlier, isRepeated := failedReads.Load(identity); isRepeated && earlier.(failedRead).isCommitted != nil {
			source.isPredecessorCommitted = earlier.(failedRead).isCommitted
		} else if isRepeated {
			source.emptyBodyErr = errors.New("a failed call has read it, and could not rewind it; pass a new reader of the whole body")
			if !earlier.(failedRead).isExhausted {
				return nil, errcode.New(errcode.InvalidArgument, "cannot read the body: %v", source.emptyBodyErr)
			}
		}
	}
	if checkpointPath != "" && source.seeker == nil {
		source.loadCheckpointHistory()
	}
	return source, nil
}

// loadCheckpointHistory recognizes a new wrapper around the body of an earlier call with the same checkpoint.
func (s *Source) loadCheckpointHistory() {
	info, err := os.Stat(s.checkpointPath)
	if err != nil {
		failedReads.Delete(s.checkpointPath)
		return
	}
	earlier, hasFailed := failedReads.Load(s.checkpointPath)
	if hasFailed && !earlier.(failedRead).isExhausted {
		s.expectedHead = new(earlier.(failedRead))
	} else if hasFailed || info.Size() > int64(len(checkpointfile.Header)) {
		s.emptyBodyErr = s.newMismatchError()
	}
}

func (s *Source) newMismatchError() error {
	return fmt.Errorf("it cannot seek, and may be the remainder of the body of an earlier call with checkpoint %q; pass the whole body, or delete the checkpoint", s.checkpointPath)
}

// identifyReader returns a nil pointer if body has no identity. That of a struct such as io.NopCloser is its reader's.
func identifyReader(body io.Reader) (readerIdentity, *byte) {
	pointer := findReaderPointer(reflect.ValueOf(body))
	return readerIdentity{reflect.TypeOf(body), weak.Make(pointer)}, pointer
}

func findReaderPointer(value reflect.Value) *byte {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && value.Type().Elem().Size() > 0:
		return (*byte)(value.UnsafePointer())
	case kind == reflect.Interface:
		return findReaderPointer(value.Elem())
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			if field.Type().Implements(reflect.TypeFor[io.Reader]()) {
				return findReaderPointer(field)
			}
		}
	}
	return nil
}

func (s *Source) Read(buffer []byte) (int, error) {
	count, err := s.body.Read(buffer)
	s.hasData, s.hasEnded = s.hasData || count > 0, err == io.EOF
	if s.checkpointPath != "" {
		s.head = append(s.head, buffer[:min(count, maxSourceHeadBytes-len(s.head))]...)
	}
	if s.hasEnded && !s.hasData && s.emptyBodyErr != nil {
		return 0, s.emptyBodyErr
	}
	if expected := s.expectedHead; expected != nil && (s.hasEnded || len(s.head) >= expected.headBytes) {
		if sha256.Sum256(s.head[:min(len(s.head), expected.headBytes)]) != expected.headDigest {
			return 0, s.newMismatchError()
		}
		s.expectedHead = nil
	}
	return count, err
}

// EndUpload takes the error of the call. After one, it rewinds the body or records that it could not.
func (s *Source) EndUpload(err error) {
	if !s.hasData {
		return
	}
	if err == nil || s.rewindBody() {
		identity, _ := identifyReader(s.body)
		failedReads.Delete(identity)
		failedReads.Delete(s.checkpointPath)
		return
	}
	failure := failedRead{isExhausted: s.hasEnded, headBytes: len(s.head), headDigest: sha256.Sum256(s.head)}
	s.recordRead(failure)
	if s.checkpointPath != "" && s.expectedHead == nil {
		failedReads.Store(s.checkpointPath, failure)
		// The absence of the file discards the record, and the call may have failed before it created the file.
		if file, err := os.OpenFile(s.checkpointPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_ = file.Close()
		}
	}
}

func (s *Source) recordRead(read failedRead) {
	if identity, pointer := identifyReader(s.body); pointer != nil {
		if _, wasRecorded := failedReads.Swap(identity, read); !wasRecorded {
			runtime.AddCleanup(pointer, func(identity readerIdentity) { failedReads.Delete(identity) }, identity)
		}
	}
}

// EndUncommittedUpload replaces EndUpload after a successful Client.Upload. It links an empty upload to the previous one of
// the same reader, since only the commit can tell the next member of a tar.Reader from a repetition after a conflict.
func (s *Source) EndUncommittedUpload(hasExpectedSize bool) (isCommitted, isPredecessorCommitted *atomic.Bool) {
	switch {
	case s.seeker != nil:
		s.EndUpload(nil)
	case s.hasData:
		isCommitted = new(atomic.Bool)
		s.recordRead(failedRead{isCommitted: isCommitted})
		failedReads.Delete(s.checkpointPath)
	case !hasExpectedSize:
		isPredecessorCommitted = s.isPredecessorCommitted
	}
	return isCommitted, isPredecessorCommitted
}

// RefuseUncommittedRemainder is for a call that commits the body by itself.
func (s *Source) RefuseUncommittedRemainder() {
	if s.isPredecessorCommitted != nil && !s.isPredecessorCommitted.Load() {
		s.emptyBodyErr = errors.New("an Upload that is not committed has read it; put that Upload, or Put an empty body")
	}
}

func (s *Source) rewindBody() (isRewound bool) {
	if s.seeker == nil {
		return false
	}
	offset, err := s.seeker.Seek(s.initialOffset, io.SeekStart)
	return err == nil && offset == s.initialOffset
}
