package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	formatVersion = 1
	bufferBytes   = 256 << 10
	// decodeBatchBytes bounds the lines that are decoded in parallel.
	decodeBatchBytes = 4 << 20
)

// Writer writes a history and is its clock. It is safe for concurrent use.
type Writer struct {
	startTime time.Time
	lastTime  atomic.Int64

	mutex  sync.Mutex
	output *bufio.Writer
	err    error
}

// NewWriter starts a history on output.
func NewWriter(output io.Writer, header Header) *Writer {
	w := &Writer{startTime: time.Now(), output: bufio.NewWriterSize(output, bufferBytes)}
	header.FormatVersion = formatVersion
	w.writeLine(header)
	return w
}

// GetTime returns the monotonic time since NewWriter. Each result exceeds all earlier ones, so the
// results order events even while a simulated clock stands still.
func (w *Writer) GetTime() time.Duration {
	for {
		last := w.lastTime.Load()
		next := max(last+1, int64(time.Since(w.startTime)))
		if w.lastTime.CompareAndSwap(last, next) {
			return time.Duration(next)
		}
	}
}

// Append adds an operation. Operations may be added in any order. Flush reports any error.
func (w *Writer) Append(operation *Operation) { w.writeLine(operation) }

func (w *Writer) writeLine(value any) {
	line, err := json.Marshal(value)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.output.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Flush writes the buffered operations, and returns the first error of the Writer.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.output.Flush())
}

// scanFile calls visit for each operation of source, in file order.
func scanFile(source io.ReadSeeker, visit func(*Operation)) (Header, error) {
	if _, err := source.Seek(0, io.SeekStart); err != nil {
		return Header{}, err
	}
	reader := bufio.NewReaderSize(source, bufferBytes)
	header, err := readHeader(reader)
	if err != nil {
		return Header{}, err
	}
	for firstLine := 2; ; {
		lines, err := readLines(reader)
		if err != nil || len(lines) == 0 {
			return header, err
		}
		operations, err := decodeOperations(lines, firstLine)
		if err != nil {
			return header, err
		}
		for _, operation := range operations {
			visit(operation)
		}
		firstLine += len(lines)
	}
}

func readHeader(reader *bufio.Reader) (Header, error) {
	line, err := reader.ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return Header{}, err
	}
	var header Header
	if err := json.Unmarshal(line, &header); err != nil {
		return Header{}, fmt.Errorf("line 1 is not a history header: %w", err)
	}
	if header.FormatVersion != formatVersion {
		return Header{}, fmt.Errorf("line 1: quire_history_format is %d, expected %d", header.FormatVersion, formatVersion)
	}
	return header, nil
}

// readLines returns the next batch of lines, which is empty at the end of the file.
func readLines(reader *bufio.Reader) (lines [][]byte, err error) {
	for byteCount := 0; byteCount < decodeBatchBytes; {
		line, err := reader.ReadBytes('\n')
		if len(line) > 0 {
			lines, byteCount = append(lines, line), byteCount+len(line)
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return lines, nil
}

func decodeOperations(lines [][]byte, firstLine int) ([]*Operation, error) {
	operations, errs := make([]*Operation, len(lines)), make([]error, len(lines))
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(lines); index += workerCount {
				operations[index] = &Operation{line: firstLine + index}
				if err := decodeOperation(lines[index], operations[index]); err != nil {
					errs[index] = fmt.Errorf("line %d: %w", firstLine+index, err)
				}
			}
		})
	}
	workers.Wait()
	return operations, cmp.Or(errs...)
}

// decodeOperation refuses what it does not know, so that no part of a history is left unchecked.
func decodeOperation(line []byte, operation *Operation) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(operation); err != nil {
		return err
	}
	if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return errors.New("data follows the operation")
	}
	if operation.End < operation.Start {
		return fmt.Errorf("end_ns %d is below start_ns %d", operation.End, operation.Start)
	}
	for _, write := range operation.Writes {
		if write.Kind != WritePut && write.Kind != WriteDelete && write.Kind != WriteMove && write.Kind != WriteCopy {
			return fmt.Errorf("write kind %q is unknown", write.Kind)
		}
	}
	if outcome := operation.Outcome; outcome != nil && (outcome.Version == 0) == (outcome.Reason == "") {
		return fmt.Errorf("outcome has version %d and reason %q, expected exactly one of them", outcome.Version, outcome.Reason)
	}
	switch operation.Kind {
	case KindRead, KindFinalRead, KindUpload, KindRollback, KindEvent:
		return nil
	case KindSearch:
		return operation.Search.validateFields()
	case KindVersions, KindChanges:
		if past := operation.Past; past == nil || past.VersionAtTime != 0 && len(past.Writes) == 0 {
			return fmt.Errorf("%s has no past, or a version_at_time without writes", operation.Kind)
		}
		return nil
	case KindWatch:
		if operation.Watch == nil {
			return fmt.Errorf("%s has no watch", operation.Kind)
		}
		return nil
	case KindCommit, KindLookup, KindResolve:
		if operation.ID == "" {
			return fmt.Errorf("%s has no id", operation.Kind)
		}
		return nil
	default:
		return fmt.Errorf("operation kind %q is unknown", operation.Kind)
	}
}
