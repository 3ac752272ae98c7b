package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// run is a sorted set of rows, in a file or in memory.
type run struct {
	// file is nil for a run in memory.
	file   vfs.File
	number uint64
	root   extent
	// byteCount is the size of the file, or the memory that the run counts as.
	byteCount int64

	// sortOnce turns unsorted, unless that is nil, into data and sections.
	sortOnce sync.Once
	unsorted *rowBuffer
	data     []byte
	sections []section

	// Store.mutex guards referenceCount.
	referenceCount int
	// isRetired asks for a rewrite without the erased rows.
	isRetired atomic.Bool
	// damageTime is when a merge or the scrub last found damage, or nil.
	damageTime atomic.Pointer[time.Time]
}

func (r *run) isDamaged() bool {
	damageTime := r.damageTime.Load()
	return damageTime != nil && time.Since(*damageTime) < damageRetryDelay
}

// maskedRun is a run without the rows of each key at or below its version in erased.
type maskedRun struct {
	*run
	erased versionmap.Map
}

func (r *run) getSections() []section {
	r.sortOnce.Do(func() {
		if r.unsorted != nil {
			r.data, r.sections = r.unsorted.buildRun()
			r.unsorted = nil
		}
	})
	return r.sections
}

// findSections returns the sections that overlap keyRange.
func (r *run) findSections(keyRange keyspace.Range) []section {
	sections := r.getSections()
	sections = sections[sort.Search(len(sections), func(index int) bool { return sections[index].lastKey >= keyRange.Start }):]
	return sections[:sort.Search(len(sections), func(index int) bool { return sections[index].firstKey >= keyRange.End })]
}

func (r maskedRun) hasErasures() bool { return !r.erased.Equal(versionmap.Map{}) }

func (r maskedRun) estimateErasedBytes() (byteCount int64) {
	if r.hasErasures() {
		for index := range r.getSections() {
			byteCount += int64(r.sections[index].byteCount - r.sections[index].estimateLiveBytes(r.erased))
		}
	}
	return byteCount
}

// addErasure returns r with the part of through that may concern its rows.
func (r maskedRun) addErasure(through versionmap.Map) maskedRun {
	// The sections of a run in memory may not exist yet.
	if r.file != nil {
		var bounds summary
		for index := range r.sections {
			bounds.addBounds(&r.sections[index].summary)
		}
		keyRange := keyspace.Range{Start: r.sections[0].firstKey, End: keyspace.GetSuccessor(r.sections[len(r.sections)-1].lastKey)}
		if through.GetMax(keyRange) < bounds.minVersion {
			return r
		}
		through = through.Combine(versionmap.Map{}.Set(keyRange, bounds.maxVersion), func(version, limit keyspace.Version) keyspace.Version {
			if version < bounds.minVersion {
				return 0
			}
			return min(version, limit)
		})
	}
	return maskedRun{r.run, r.erased.Raise(through)}
}

// readError is a failed read of the bytes at source.
type readError struct {
	error
	run    *run
	source extent
}

func (e readError) Unwrap() error { return e.error }

// readBytes returns the verified bytes at source, which may be in *buffer. It fails once guard, which may be nil, is stalled.
func (r *run) readBytes(guard *disk.Guard, source extent, buffer *[]byte) (data []byte, err error) {
	if r.file == nil {
		return r.data[source.offset:][:source.length], nil
	}
	// An abandoned read keeps its buffer, and returns nil.
	target := slices.Grow((*buffer)[:0], int(source.length))[:source.length]
	*buffer, err = disk.RunRead(guard, func() ([]byte, error) {
		byteCount, err := r.file.ReadAt(target, int64(source.offset))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, durable.ClassifyReadError(err, store.ErrCorrupt)
		} else if byteCount < len(target) || codec.ComputeChecksum(target) != source.checksum {
			return nil, fmt.Errorf("%w: %d bytes fail their checksum", store.ErrCorrupt, source.length)
		}
		return target, nil
	})
	if err != nil {
		return nil, readError{fmt.Errorf("read %s at offset %d: %w", formatFileName(r.number), source.offset, err), r, source}
	}
	return *buffer, nil
}

// checkDecoding returns ErrCorrupt if reader, which reads bytes of r, has failed.
func (r *run) checkDecoding(reader *codec.Reader) error {
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %s: %w", store.ErrCorrupt, formatFileName(r.number), err)
	}
	return nil
}

func encodeRoot(sections []section) (buffer []byte) {
	for index := range sections {
		next := &sections[index]
		buffer = binary.AppendUvarint(appendExtent(appendSummary(buffer, &next.summary), next.timeline), next.byteCount)
	}
	return buffer
}

func (r *run) loadSections() error {
	encoded, err := r.readBytes(nil, r.root, new([]byte))
	reader := codec.NewReader(encoded)
	for len(reader.GetRemaining()) > 0 {
		r.sections = append(r.sections, section{summary: readSummary(&reader), timeline: readExtent(&reader), byteCount: reader.ReadUvarint()})
	}
	return errors.Join(err, r.checkDecoding(&reader))
}
