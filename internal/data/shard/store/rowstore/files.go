package rowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	fileSuffix = ".rows"
	// Each writebackBytes of a file start a writeback and wait for the previous one, so that no sync of a log queues behind a burst.
	writebackBytes = 256 << 10
	// Beyond unpacedBytes, a file grows by pacedBytesPerMs plus the size of the rows that arrive meanwhile. All replicas merge
	// at about the same time, and at full speed they would saturate the disks that commits wait for.
	unpacedBytes    = 8 << 20
	pacedBytesPerMs = 32 << 10
	// The writebacks of a file that is behind the arriving rows grow up to maxWritebackBytes, so that the latency of
	// the disk does not limit its rate.
	maxWritebackBytes = 16 << 20
)

var allRows = store.RowSelection{Range: keyspace.FullRange, Through: math.MaxUint64}

func formatFileName(number uint64) string { return fmt.Sprintf("%08d%s", number, fileSuffix) }

func (s *Store) getPath(number uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, formatFileName(number))
}

func (s *Store) listFileNumbers() (numbers []uint64, err error) {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, fileSuffix)
		if number, parseErr := strconv.ParseUint(digits, 10, 64); hasSuffix && parseErr == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// writeMemoryRun returns nil if inputs have no row.
func (s *Store) writeMemoryRun(_ context.Context, inputs []maskedRun) (*run, error) {
	encoder := builder{store: s, output: make([]byte, 0, sumBytes(inputs))}
	err := scanRuns(inputs, allRows, nil, func(row object.Entry) string {
		encoder.addRow(row)
		return ""
	})
	if encoder.finishSection(); err != nil || len(encoder.sections) == 0 {
		return nil, err
	}
	if cap(encoder.output) > 2*len(encoder.output) {
		encoder.output = slices.Clone(encoder.output)
	}
	return &run{data: encoder.output, sections: encoder.sections, byteCount: int64(len(encoder.output))}, nil
}

// writeFileRun returns a synced file, or nil if inputs have no row.
func (s *Store) writeFileRun(ctx context.Context, inputs []maskedRun) (output *run, err error) {
	output = &run{number: s.lastNumber.Add(1)}
	if output.file, err = s.config.FS.Create(s.getPath(output.number), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err = s.fillFile(ctx, output, inputs); err != nil || len(output.sections) == 0 {
		return nil, errors.Join(err, s.removeFile(output))
	}
	return output, nil
}

func (s *Store) fillFile(ctx context.Context, output *run, inputs []maskedRun) error {
	encoder := builder{store: s, isFile: true}
	startTime, startAddedBytes := time.Now(), s.addedBytes.Load()
	stepBytes := writebackBytes
	writeOutput := func() error {
		_, err := output.file.WriteAt(encoder.output, int64(encoder.writtenBytes))
		if encoder.writtenBytes, encoder.output = encoder.getOffset(), encoder.output[:0]; err == nil {
			_, err = output.file.SyncTo(int64(encoder.writtenBytes))
		}
		leadBytes := int64(encoder.writtenBytes) - (s.addedBytes.Load() - startAddedBytes)
		if isInMemory(inputs[0]) && s.GetMemoryBytes() > s.getMaxMemoryBytes()-s.options.FlushBytes/2 {
			// AddRows waits for this file, or will soon.
			leadBytes = -maxWritebackBytes
		}
		stepBytes = int(min(max(-leadBytes, writebackBytes), maxWritebackBytes))
		if delay := time.Duration((leadBytes-unpacedBytes)/pacedBytesPerMs)*time.Millisecond - time.Since(startTime); delay > 0 {
			lifetime.Sleep(ctx, delay)
		}
		return cmp.Or(err, ctx.Err())
	}
	var writeErr error
	err := scanRuns(inputs, allRows, nil, func(row object.Entry) string {
		if encoder.addRow(row) && len(encoder.output) >= stepBytes {
			if writeErr = writeOutput(); writeErr != nil {
				return keyspace.MaxBound
			}
		}
		return ""
	})
	if encoder.finishSection(); err != nil || writeErr != nil || len(encoder.sections) == 0 {
		return cmp.Or(err, writeErr)
	}
	output.sections, output.root = encoder.sections, encoder.appendBytes(encodeRoot(encoder.sections))
	output.byteCount = int64(encoder.getOffset())
	if err := writeOutput(); err != nil {
		return err
	}
	return output.file.SyncData()
}

// removeFile unlinks the file while it is open. Freeing a large one would otherwise count as a stall of the disk.
func (s *Store) removeFile(removed *run) error {
	return errors.Join(s.config.FS.Remove(s.getPath(removed.number)), removed.file.Close())
}

func (s *Store) removeUnusedFiles() (err error) {
	var unused []*run
	s.mutex.Lock()
	for opened := range s.files {
		if opened.referenceCount == 0 {
			unused = append(unused, opened)
			delete(s.files, opened)
		}
	}
	s.mutex.Unlock()
	for _, removed := range unused {
		err = errors.Join(err, s.removeFile(removed))
	}
	return err
}
